package host

import (
	"encoding/binary"
	"errors"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/storage/store"
)

// A handler is a pure function, and all replicas call it with the same arguments. So one replica can write
// down what each of an entry's handlers did, and another that is in the same state can read that instead
// of running them. It then runs no guest code, and reads nothing from its store. A transcript is only ever
// a shortcut: it isn't in the log, and a replica without one runs the handlers and gets the same state.

// ErrTranscript means that a transcript didn't fit this replica's state, which must have diverged.
var ErrTranscript = errors.New("its state had diverged from the scribe's")

type mode uint8

const (
	running mode = iota
	recording
	reading
)

// What a handler did is a list of these. It ends with opDone, or is just opFailed.
const (
	opInsert = iota
	opSet
	opUnset
	opCall
	opReplyTo
	opSetTimer
	opCancelTimer
	opDone
	opFailed
)

// Record has the next entry's handlers written down.
func (h *Host) Record() { h.mode = recording }

// Read has the next entry's handlers read from a transcript, which must stay as it is until Transcribed.
func (h *Host) Read(transcript []byte) {
	r := wire.Read(transcript)
	for _, w := range h.shards {
		w.reading = wire.Read(r.Bytes())
	}
	if h.mode = reading; r.More() || r.Err() != nil {
		h.desk().reading.Fail()
	}
}

// Transcribed ends an entry that was recorded or read. What it returns is valid until the next.
func (h *Host) Transcribed() (transcript []byte, err error) {
	size := 0
	for _, w := range h.shards {
		size += len(w.transcript) + binary.MaxVarintLen32
	}
	transcript = slices.Grow(h.transcript[:0], size)
	for _, w := range h.shards {
		if w.reading.More() || w.reading.Err() != nil {
			err = ErrTranscript
		}
		transcript = wire.Bytes(transcript, w.transcript)
		w.reading, w.transcript = wire.Reader{}, emptied(w.transcript)
	}
	h.mode, h.transcript = running, emptied(transcript)
	return transcript, err
}

func (t *handler) runProgram() (used int64, err error) {
	w, mode := t.service.shard, t.service.shard.host.mode
	if mode == reading {
		return t.read(&w.reading)
	}
	start, allowed := len(w.transcript), t.service.allowedFuel()
	program, err := w.program(&t.service.module)
	if err == nil {
		t.recording = mode == recording
		used, err = program.Run(t, &t.message, allowed)
		if t.recording = false; err != sandbox.ErrTooDeep { // which takes all the fuel, however far the handler got here
			used += int64(t.replaced) * undoByteWork
		}
	}
	if err == nil {
		err = t.checkBytes()
	}
	switch t.verdict = t.judge(err, allowed); {
	case mode != recording:
	case err != nil:
		w.transcript = wire.Bytes(wire.Uint(wire.Uint(append(w.transcript[:start], opFailed), t.verdict), used), err.Error())
		if t.verdict == noRoom {
			w.transcript = t.needs.append(w.transcript)
		}
	default:
		w.transcript = t.appendEffects(w.transcript, used)
	}
	return used, err
}

func appendWrite(b, key, value []byte, present, existed bool, oldSize int) []byte {
	switch {
	case !present:
		return wire.Uint(wire.Bytes(append(b, opUnset), key), oldSize)
	case existed:
		return wire.Bytes(wire.Bytes(append(b, opSet), key), value)
	}
	return wire.Bytes(wire.Bytes(append(b, opInsert), key), value)
}

// appendEffects adds all but the writes, which were written down as they were made.
func (t *handler) appendEffects(b []byte, used int64) []byte {
	b = t.growForCalls(b)
	for i := range t.calls {
		c := &t.calls[i]
		b = wire.Bytes(wire.Uint(wire.Uint(append(b, opCall), c.callee), int(c.bytes)), c.note)
		b = wire.Bytes(wire.Bytes(wire.Uint(wire.Uint(b, int(c.handler)), c.deadline), c.method), c.body)
	}
	for _, r := range t.replies {
		b = wire.Bytes(wire.Uint(append(b, opReplyTo), r.ticket), r.body)
	}
	for _, staged := range t.timers {
		if staged.cancel {
			b = wire.Bytes(append(b, opCancelTimer), staged.name.text)
		} else {
			b = wire.Uint(wire.Bytes(append(b, opSetTimer), staged.name.text), staged.name.ticket)
			b = wire.Bytes(wire.Bytes(wire.Uint(b, staged.at), staged.method), staged.body)
		}
	}
	b = wire.Bytes(wire.Uint(wire.Uint(append(b, opDone), used), t.ticket), t.reply)
	if len(t.undo) > 0 {
		b = wire.Int(wire.Int(wire.Fixed(b, t.grown.Digest), t.grown.Bytes), t.grown.Keys)
	}
	return b
}

// read stages what the next handler of a transcript did, as if it had just run.
func (t *handler) read(r *wire.Reader) (used int64, err error) {
	for r.More() {
		switch op := r.Uint(); op {
		case opInsert, opSet, opUnset:
			t.readWrite(r, op)
		case opCall:
			p := pendingCall{callee: grid.ServiceID(r.Uint()), bytes: int32(r.Uint()), note: slices.Clone(r.Bytes()), handler: int32(r.Uint())}
			t.calls = append(t.calls, stagedCall{p, grid.Time(r.Uint()), r.Bytes(), r.Bytes()})
			if !t.service.shard.host.knows(p.callee) || p.handler < 0 || int(p.handler) > len(p.note) {
				r.Fail()
			}
		case opReplyTo:
			t.replies = append(t.replies, stagedReply{ticketID(r.Uint()), r.Bytes()})
		case opSetTimer:
			name := timerName{string(r.Bytes()), ticketID(r.Uint())}
			t.timers = append(t.timers, stagedTimer{name: name, timer: timer{at: grid.Time(r.Uint()), method: slices.Clone(r.Bytes()), body: slices.Clone(r.Bytes())}})
		case opCancelTimer:
			t.timers = append(t.timers, stagedTimer{name: timerName{text: string(r.Bytes())}, cancel: true})
		case opFailed:
			if t.verdict = min(verdict(r.Uint()), cutShort); t.verdict == cutShort && t.service.allowedFuel() == sandbox.MaxFuel {
				t.verdict = stopped
				r.Fail()
			}
			if used, err = max(0, int64(r.Uint())), sandbox.Reject(r.Bytes()); t.verdict == noRoom {
				if t.needs = t.service.shard.host.readRoom(r); t.asker == nil || t.needs.toward == 0 {
					t.verdict = stopped
					r.Fail()
				}
			}
			return used, err
		case opDone:
			used, t.ticket, t.reply = max(0, int64(r.Uint())), ticketID(r.Uint()), r.Bytes()
			if len(t.undo) > 0 {
				t.grown.Digest, t.grown.Bytes, t.grown.Keys = r.Fixed(), r.Int(), r.Int()
			}
			if r.Err() == nil && (t.ticket == 0 || t.asker != nil) {
				return used, nil
			}
			r.Fail()
		default:
			r.Fail()
		}
	}
	r.Fail()
	return 0, ErrTranscript // the entry fails, so what the rollback makes of the store doesn't matter
}

func (t *handler) readWrite(r *wire.Reader, op uint64) {
	s, key := t.service, r.Bytes()
	if len(key) == 0 || key[0] != tagData {
		r.Fail()
		return
	}
	t.undo = append(t.undo, undo{key: key})
	w, write := s.shard, lateWrite{op: op}
	if op == opUnset {
		write.oldSize = int(min(r.Uint(), sandbox.MaxValue))
	} else {
		write.value = r.Bytes()
	}
	t.stored, t.largest = t.stored+len(key)+len(write.value), max(t.largest, len(write.value))
	if m := s.mirrored(); m != nil {
		m.record(key, write.value, op != opUnset)
	}
	if w.lateKeys, w.late = append(w.lateKeys, store.Key{Space: s.space, Name: key}), append(w.late, write); len(w.late) == store.FetchKeys {
		w.flushWrites()
	}
}

// A lateWrite is one from a transcript. No handler will read it, so it can wait to be made with others.
type lateWrite struct {
	op      uint64
	value   []byte
	oldSize int
}

func (w *shard) flushWrites() {
	w.store.Fetch(w.lateKeys)
	for i, key := range w.lateKeys {
		switch write := w.late[i]; write.op {
		case opInsert:
			w.store.Insert(key.Space, key.Name, write.value)
		case opSet:
			w.store.Set(key.Space, key.Name, write.value)
		default:
			w.store.Remove(key.Space, key.Name, write.oldSize)
		}
	}
	w.lateKeys, w.late = w.lateKeys[:0], w.late[:0]
}
