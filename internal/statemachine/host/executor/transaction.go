package executor

import (
	"fmt"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/statemachine/host/topics"
	"meridian/internal/storage/store"
)

// A transaction is the sandbox.Host of one run.
type transaction struct {
	store   *store.Store
	limits  *limits.Host
	space   store.SpaceID
	rules   Rules
	owner   Owner
	room    int64 // see Rules
	largest int   // of the values that the service has stored
	now     grid.Time
	effects Effects

	queue       queue
	direct      bool       // the handler's writes go to the store at once
	firstRead   *FirstRead // until a call has read a key
	undo        []undo
	replaced    int  // bytes of the old values that it has replaced
	refusedRoom bool // the handler has been given sandbox.ErrNoRoom

	arena          []byte // holds the latest of the slices in effects and undo
	notes          []byte // see note
	key, end, pair []byte // scratch

	topic       topics.Topic
	topicLimits *limits.Topics
}

type undo struct {
	key []byte
	old store.Old
}

const (
	// keptBytes is the size up to which buffers are kept for the next run.
	keptBytes = 1 << 20
	// noteBlockBytes is no more than a call is charged anyway, since one call that stays unanswered keeps a whole block.
	noteBlockBytes = 256
)

// keep copies b out of the guest's memory, until the next run.
func (t *transaction) keep(b []byte) []byte {
	t.effects.Bytes += len(b)
	if len(b) > cap(t.arena)-len(t.arena) { // what has been kept stays where it is
		t.arena = make([]byte, 0, max(len(b), min(2*cap(t.arena), keptBytes)))
	}
	start := len(t.arena)
	t.arena = append(t.arena, b...)
	return t.arena[start:len(t.arena):len(t.arena)]
}

// note joins what a call leaves for its outcome's handler. That outlives the run, so small ones share an allocation.
func (t *transaction) note(handler, context []byte) []byte {
	if size := len(handler) + len(context); size > noteBlockBytes/2 {
		return slices.Concat(handler, context)
	} else if size > cap(t.notes) {
		t.notes = make([]byte, 0, noteBlockBytes)
	}
	note := append(append(t.notes, handler...), context...)
	t.notes = note[len(note):]
	return slices.Clip(note)
}

func (t *transaction) dataKey(key []byte) []byte {
	t.key = append(append(t.key[:0], record.TagData), key...)
	return t.key
}

func (t *transaction) Get(key []byte) ([]byte, bool) {
	if key = t.dataKey(key); t.firstRead != nil {
		t.firstRead.note(key)
		t.firstRead = nil
	}
	if i := t.queue.find(t.space, key); i >= 0 {
		return t.queue.writes[i].value, true
	}
	return t.store.Get(t.space, key)
}

func (t *transaction) Put(key, value []byte) error { return t.change(t.dataKey(key), value, true) }
func (t *transaction) Delete(key []byte) error     { return t.change(t.dataKey(key), nil, false) }

func (t *transaction) change(key, value []byte, present bool) error {
	if present && t.enqueue(key, value) {
		return nil
	}
	t.goDirect()
	e, old := &t.effects, t.store.Old(t.space, key)
	if old.Sum.Keys == 0 && !present {
		return nil
	}
	oldSize, grown := max(0, int(old.Sum.Bytes)-len(key)), e.Grown.Minus(old.Sum)
	var sum store.Sum
	if t.replaced += oldSize; present {
		sum = store.SumOf(key, value)
		grown = grown.Plus(sum)
	}
	if e.Bytes += len(value); t.limits.MaxEffectBytes.Exceeded(e.Bytes) {
		return ErrTooMuch
	}
	if err := t.rules.Write(key, value, present, grown.Bytes); err != nil {
		return err
	}
	e.Grown, e.Stored, e.Largest = grown, e.Stored+len(key)+len(value), max(e.Largest, len(value))
	e.Writes, e.Bytes = e.Writes+1, e.Bytes+len(key)+oldSize
	if t.remember(key, old); present {
		t.store.SetSummed(t.space, key, value, sum)
	} else {
		t.store.Remove(t.space, key, oldSize)
	}
	return nil
}

// remember keeps what a write replaces. It counts no bytes, for it must make no difference what this replica's cache holds.
func (t *transaction) remember(key []byte, old store.Old) {
	counted := t.effects.Bytes
	old.Value = t.keep(old.Value)
	t.undo, t.effects.Bytes = append(t.undo, undo{t.keep(key), old}), counted
}

func (t *transaction) Next(from, to []byte) (key, value []byte, ok bool) {
	t.goDirect()
	if t.end = append(t.end[:0], record.TagData+1); len(to) > 0 {
		t.end = append(append(t.end[:0], record.TagData), to...)
	}
	if slices.Compare(t.dataKey(from), t.end) >= 0 {
		return nil, nil, false
	}
	t.store.Scan(t.space, t.key, t.end, func(k, v []byte) bool {
		t.pair = append(append(t.pair[:0], k[1:]...), v...)
		key, value, ok = t.pair[:len(k)-1], t.pair[len(k)-1:], true
		return false
	})
	return key, value, ok
}

// refused notes a refusal that the handler is told of. If it then gives up, it has decided nothing.
func (t *transaction) refused(err error) error {
	t.refusedRoom = t.refusedRoom || err == sandbox.ErrNoRoom
	return err
}

func (t *transaction) Call(address, method, body, onOutcome, context []byte, deadline int64) error {
	e, n := &t.effects, len(t.effects.Calls)
	e.Calls = slices.Grow(e.Calls, 1)
	c := &e.Calls[:n+1][n] // in its place, but not yet among the effects
	*c = Call{Deadline: grid.Time(deadline), Method: method, Body: body}
	c.Bytes, c.Handler = int32(len(method)+len(body)+len(onOutcome)+len(context)), int32(len(onOutcome))
	if err := t.rules.Call(address, c); err != nil {
		*c = Call{} // it points into the guest
		return t.refused(err)
	}
	if c.Method, c.Body = t.keep(method), t.keep(body); len(onOutcome) > 0 {
		c.Note = t.note(onOutcome, context)
	}
	if len(c.Instance) > 0 {
		c.Instance = t.keep(c.Instance)
	}
	e.Calls = e.Calls[:n+1]
	e.Sent.Add(&c.Pending, +1)
	return nil
}

func (t *transaction) Reply(body []byte) error {
	err := t.rules.Reply(body)
	if err == nil {
		t.effects.Reply = t.keep(body)
	}
	return err
}

func (t *transaction) Log(o *sandbox.Output) { t.rules.Log(o) }

func (t *transaction) Defer() (uint64, error) {
	id, err := t.rules.Defer()
	if err == nil {
		t.effects.Ticket = id
	}
	return uint64(id), err
}

// ErrFarTimeout stops a handler that puts a reply off for too long.
var ErrFarTimeout = fmt.Errorf("a deferred reply's timeout is at most %v ahead", grid.MaxReplyTimeout)

func (t *transaction) DeferUntil(at int64, method, body []byte) (uint64, error) {
	if grid.Time(at) > t.now.Add(grid.MaxReplyTimeout) {
		return 0, ErrFarTimeout
	}
	ticket, err := t.Defer()
	if err != nil {
		return 0, err
	}
	return ticket, t.setTimer(timers.Name{Ticket: tickets.ID(ticket)}, at, method, body)
}

func (t *transaction) ReplyTo(ticket uint64, body []byte) error {
	e, id := &t.effects, tickets.ID(ticket)
	if slices.ContainsFunc(e.Replies, func(r Reply) bool { return r.Ticket == id }) {
		return sandbox.ErrNoTicket
	}
	if err := t.rules.ReplyTo(id, body); err != nil {
		return t.refused(err)
	}
	e.Replies = append(e.Replies, Reply{id, t.keep(body)})
	return nil
}

func (t *transaction) SetTimer(name []byte, at int64, method, body []byte) error {
	return t.setTimer(timers.Name{Text: string(name)}, at, method, body)
}

func (t *transaction) setTimer(name timers.Name, at int64, method, body []byte) error {
	timer := timers.Timer{At: grid.Time(at), Method: method, Body: body}
	if timer.At <= t.now { // it fires in a later entry, so one that sets itself again can't use up this one
		timer.NotBefore = t.now + 1
	}
	if err := t.rules.SetTimer(name, timer); err != nil {
		return err
	}
	both := slices.Concat(method, body)
	timer.Method, timer.Body = both[:len(method)], both[len(method):]
	return t.stageTimer(Timer{Name: name, Timer: timer})
}

func (t *transaction) CancelTimer(name []byte) error {
	cancelled := timers.Name{Text: string(name)}
	t.rules.CancelTimer(cancelled)
	return t.stageTimer(Timer{Name: cancelled, Cancel: true})
}

func (t *transaction) stageTimer(staged Timer) error {
	if t.limits.MaxEffects.Reached(len(t.effects.Timers)) {
		return ErrTooMuch
	}
	t.effects.Timers = append(t.effects.Timers, staged)
	return nil
}
