package host

import (
	"errors"
	"slices"

	"meridian/internal/grid"
	"meridian/internal/sandbox"
	"meridian/internal/wire"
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
func (h *Host) Record() { h.mode, h.transcript = recording, h.transcript[:0] }

// Read has the next entry's handlers read from a transcript, which must stay as it is until Transcribed.
func (h *Host) Read(transcript []byte) { h.mode, h.reading = reading, wire.Read(transcript) }

// Transcribed ends an entry that was recorded or read. What it returns is valid until the next.
func (h *Host) Transcribed() (transcript []byte, err error) {
	if h.mode == reading && (h.reading.More() || h.reading.Err() != nil) {
		err = ErrTranscript
	}
	transcript = h.transcript
	h.mode, h.reading = running, wire.Reader{}
	if cap(transcript) > 4<<20 {
		h.transcript = nil
	}
	return transcript, err
}

func (t *handler) runProgram() (used int64, err error) {
	s, h := t.service, t.service.host
	if h.mode == reading {
		return t.read(&h.reading)
	}
	start := len(h.transcript)
	if s.program == nil {
		s.program, err = h.program(s.module)
	}
	if err == nil {
		t.recording = h.mode == recording
		used, err = s.program.Run(t, &t.message, sandbox.MaxFuel)
		t.recording = false
	}
	switch {
	case h.mode != recording:
	case err != nil:
		h.transcript = wire.Bytes(wire.Uint(append(h.transcript[:start], opFailed), used), err.Error())
	default:
		h.transcript = t.appendEffects(h.transcript, used)
	}
	return used, err
}

func appendWrite(b, key, value []byte, present, existed bool) []byte {
	switch {
	case !present:
		return wire.Bytes(append(b, opUnset), key)
	case existed:
		return wire.Bytes(wire.Bytes(append(b, opSet), key), value)
	}
	return wire.Bytes(wire.Bytes(append(b, opInsert), key), value)
}

// appendEffects adds all but the writes, which were written down as they were made.
func (t *handler) appendEffects(b []byte, used int64) []byte {
	for i := range t.calls {
		c := &t.calls[i]
		b = wire.Bytes(wire.Uint(wire.Uint(append(b, opCall), c.callee), int(c.bytes)), c.note)
		b = wire.Bytes(wire.Bytes(wire.Uint(b, int(c.handler)), c.method), c.body)
	}
	for _, r := range t.replies {
		b = wire.Bytes(wire.Uint(append(b, opReplyTo), r.ticket), r.body)
	}
	for _, staged := range t.timers {
		if staged.cancel {
			b = wire.Bytes(append(b, opCancelTimer), staged.name)
		} else {
			b = wire.Bytes(wire.Bytes(wire.Uint(wire.Bytes(append(b, opSetTimer), staged.name), staged.at), staged.method), staged.body)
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
			t.calls = append(t.calls, stagedCall{p, r.Bytes(), r.Bytes()})
			if !t.service.host.knows(p.callee) || p.handler < 0 || int(p.handler) > len(p.note) {
				r.Fail()
			}
		case opReplyTo:
			t.replies = append(t.replies, stagedReply{ticketID(r.Uint()), r.Bytes()})
		case opSetTimer:
			name := timerName(r.Bytes())
			t.timers = append(t.timers, stagedTimer{name: name, timer: timer{grid.Time(r.Uint()), slices.Clone(r.Bytes()), slices.Clone(r.Bytes())}})
		case opCancelTimer:
			t.timers = append(t.timers, stagedTimer{name: timerName(r.Bytes()), cancel: true})
		case opFailed:
			return max(0, int64(r.Uint())), sandbox.Reject(r.Bytes())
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
	switch t.undo = append(t.undo, undo{key: key}); op {
	case opInsert:
		s.host.env.Store.Insert(s.space, key, r.Bytes())
	case opSet:
		s.host.env.Store.Set(s.space, key, r.Bytes())
	default:
		s.host.env.Store.Unset(s.space, key)
	}
}
