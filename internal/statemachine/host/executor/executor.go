// Package executor runs one handler as a transaction.
//
// Its one door is [Executor.Execute]. A handler's writes wait in a queue (queue.go) or go straight to the store, and
// are undone if it fails. All else that it does is only staged in its [Effects], for the host to carry out. The executor knows
// nothing of routes or of a service's records: it asks the service's [Rules] whether each effect may be staged.
package executor

import (
	"errors"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/storage/store"
)

// Rules decide what the running handler may do. Each is asked before its effect is staged, and an error refuses that.
type Rules interface {
	// Write is told by how many bytes the service's data will have grown since the handler began.
	Write(key, value []byte, present bool, grown int64) error
	// Room returns how many bytes may be written with no call of Write.
	Room() int64
	// Call fills in the callee and its instance, and turns the deadline into wall time.
	Call(address []byte, c *Call) error
	Reply(body []byte) error
	Defer() (tickets.ID, error)
	ReplyTo(id tickets.ID, body []byte) error
	SetTimer(name timers.Name, t timers.Timer) error
	CancelTimer(name timers.Name)
	// Origin is that of topics.Lives.
	Origin() uint64
	// Published is told of each event.
	Published(topic []byte)
	// End is asked when the handler has returned without an error.
	End() error
	// Log is given what the handler has printed, if anything.
	sandbox.Logger
}

// State is what a handler runs against.
type State struct {
	Program   sandbox.Program
	Space     store.SpaceID
	Owner     Owner
	Rules     Rules
	Fuel      int64 // below sandbox.MaxFuel, the run is a trial
	FirstRead *FirstRead
}

// A Verdict says how a handler ended.
type Verdict uint8

const (
	Decided  Verdict = iota // it succeeded, or turned its message down
	Stopped                 // it trapped, ran into a limit, or gave up when it was refused room
	DiskFull                // it was stopped for full disks
	NoRoom                  // it is a call's, and is to run again as if it never had, once its reply has room
	CutShort                // it outlasted its trial or has to wait, and is to run again as if it never had
)

// Undone reports whether the handler is to run again, as if it never had.
func (v Verdict) Undone() bool { return v >= NoRoom }

// An Undoable program is told when its latest run is undone. So a test's program can know which of its runs count.
type Undoable interface{ Undone() }

// A DiskError is a refusal for want of disk space.
type DiskError string

func (e DiskError) Error() string { return string(e) }

// ErrTooMuch stops a handler that exceeds MaxEffects or MaxEffectBytes.
var ErrTooMuch = errors.New("the handler wrote or sent too much")

// ErrRunLater from the Rules has the handler cut short.
var ErrRunLater = errors.New("the handler is to run later")

// Effects are what one handler has done. If Err is set, none of it counts.
type Effects struct {
	Err     error
	Verdict Verdict
	Fuel    int64

	Writes  int
	Grown   store.Sum // what those that are not queued have added to the service's data
	Stored  int       // their bytes
	Largest int       // of their values

	Calls   []Call
	Sent    calls.Tally // of those
	Replies []Reply     // to earlier calls
	Timers  []Timer
	Reply   []byte
	Ticket  tickets.ID // if the reply is put off
	Bytes   int        // of all that, toward MaxEffectBytes
}

// A Call is one that a handler has made.
type Call struct {
	calls.Pending
	Deadline     grid.Time // or 0
	Method, Body []byte
	Instance     []byte // the callee's key, if that is a partition
}

// A Reply is one that had been put off.
type Reply struct {
	Ticket tickets.ID
	Body   []byte
}

// A Timer is one that a handler has set or cancelled.
type Timer struct {
	Name timers.Name
	timers.Timer
	Cancel bool
}

// An Executor runs handlers one after another, and reuses their memory.
type Executor struct{ t transaction }

// Init prepares an executor for one part of a store.
func (x *Executor) Init(s *store.Store, l *limits.Host, topics *limits.Topics) {
	x.t = transaction{store: s, limits: l, topicLimits: topics}
}

// Staged returns the effects of the handler that is running, so far.
func (x *Executor) Staged() *Effects { return &x.t.effects }

// Execute runs a message's handler. Its effects are valid until the next run.
func (x *Executor) Execute(m *sandbox.Message, s State) *Effects {
	t, e := &x.t, &x.t.effects
	if e.Bytes > keptBytes {
		*t = transaction{store: t.store, limits: t.limits, topicLimits: t.topicLimits, queue: t.queue}
	}
	t.space, t.rules, t.now, t.refusedRoom = s.Space, s.Rules, grid.Time(m.Now), false
	t.owner, t.largest, t.room, t.direct, e.Writes = s.Owner, m.Largest, s.Rules.Room(), false, 0
	if t.firstRead = nil; m.Kind == sandbox.KindCall {
		t.firstRead = s.FirstRead
	}
	t.arena, t.undo, t.replaced = t.arena[:0], t.undo[:0], 0
	e.Grown, e.Stored, e.Largest, e.Sent, e.Reply, e.Ticket, e.Bytes = store.Sum{}, 0, 0, calls.Tally{}, nil, 0, 0
	e.Calls, e.Replies, e.Timers = e.Calls[:0], e.Replies[:0], e.Timers[:0]

	e.Fuel, e.Err = s.Program.Run(t, m, s.Fuel)
	if e.Err != sandbox.ErrTooDeep { // which takes all the fuel, however far the handler got here
		e.Fuel += int64(t.replaced) * budgets.UndoByteWork
	}
	succeeded := e.Err == nil
	if succeeded {
		e.Err = s.Rules.End()
	}
	if e.Verdict = Decided; e.Err == nil {
		t.queue.keep()
	} else {
		t.queue.takeBack()
		e.Verdict = t.judge(e.Err, m.Kind, s.Fuel)
		for _, u := range slices.Backward(t.undo) {
			t.store.Revert(t.space, u.key, u.old)
		}
		if p, ok := s.Program.(Undoable); ok && (succeeded || e.Verdict.Undone()) {
			p.Undone()
		}
	}
	return e
}

func (t *transaction) judge(err error, kind sandbox.Kind, allowed int64) Verdict {
	switch {
	case errors.Is(err, ErrRunLater), allowed < sandbox.MaxFuel && (err == sandbox.ErrOutOfFuel || err == sandbox.ErrTooDeep):
		return CutShort
	case errors.Is(err, budgets.ErrNoRoomToReply) && kind == sandbox.KindCall:
		return NoRoom
	case errors.As(err, new(DiskError)):
		return DiskFull
	case errors.As(err, new(sandbox.Reject)) && !t.refusedRoom:
		return Decided
	}
	return Stopped
}
