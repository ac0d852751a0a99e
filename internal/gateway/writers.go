package gateway

import (
	"sync"
	"time"

	"meridian/internal/gateway/fanout"
	"meridian/internal/statemachine/host/fifo"
)

const (
	// turnTime is how long a listener may keep its turn. A write that the connection has room for takes a hundredth of that.
	turnTime = 2 * time.Millisecond
	// slowTime is for how long one whose write has outlasted its turn takes none.
	slowTime = 10 * time.Second
)

// writers lets only a few listeners write at a time, and their accounts take turns. One event would otherwise wake thousands of
// goroutines at once, and every call through the gateway, and every other tenant's event, would wait behind them all.
// A listener whose client is slow mostly waits and uses no core, so it writes out of turn. journal/pushes.md has the figures.
type writers struct {
	mu        sync.Mutex
	free      int                     // turns. It is 0 while any listener waits
	lines     fifo.Queue[*writerLine] // in the order of their turns
	byAccount map[*account]*writerLine
}

type writerLine struct {
	account *account
	waiting fifo.Queue[*writer]
}

// A writer is a listener's part in that.
type writer struct {
	*listener
	deliveries chan fanout.Delivery // has room for one

	// Under the lock.
	due       fanout.Delivery // while it waits
	hasTurn   bool
	overdue   *time.Timer
	slowUntil time.Time
}

// newWriters leaves a quarter of the cores, and at least one if there are two, to all else.
func newWriters(cores int) *writers {
	return &writers{free: max(1, cores*3/4), byAccount: map[*account]*writerLine{}}
}

func (ws *writers) add(l *listener) *writer {
	w := &writer{listener: l, deliveries: make(chan fanout.Delivery, 1)}
	w.overdue = time.AfterFunc(time.Hour, func() { ws.endTurn(w) })
	w.overdue.Stop()
	return w
}

// deliver passes on a delivery in the writer's turn. The writer must have taken the one before.
func (ws *writers) deliver(w *writer, d fanout.Delivery) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	switch w.due = d; {
	case !w.slowUntil.IsZero() && time.Now().Before(w.slowUntil):
		w.wake()
	case ws.free > 0:
		ws.free--
		w.beginTurn()
	default:
		line := ws.byAccount[w.bearer.account]
		if line == nil {
			line = &writerLine{account: w.bearer.account}
			ws.byAccount[line.account] = line
			ws.lines.Push(line)
		}
		line.waiting.Push(w)
	}
}

func (w *writer) wake() {
	w.deliveries <- w.due
	w.due = fanout.Delivery{}
}

func (w *writer) beginTurn() {
	w.hasTurn = true
	w.overdue.Reset(turnTime)
	w.wake()
}

// endTurn follows a write, or else comes at the end of turnTime.
func (ws *writers) endTurn(w *writer) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if !w.hasTurn {
		return
	}
	if w.hasTurn = false; !w.overdue.Stop() && w.writing.Load() > 0 {
		w.slowUntil = time.Now().Add(slowTime)
	}
	for ws.lines.Len() > 0 {
		line := ws.lines.Pop()
		next := line.waiting.Pop()
		if line.waiting.Len() > 0 {
			ws.lines.Push(line)
		} else {
			delete(ws.byAccount, line.account)
		}
		if next.ctx.Err() == nil {
			next.beginTurn()
			return
		}
	}
	ws.free++
}
