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
	// waitersPerWorker must wait before another goroutine is started. Waking a thread takes the hub as long as a write.
	waitersPerWorker = 16
)

// writers passes events to listeners on a few goroutines, and the listeners' accounts take turns. If each listener wrote for itself, one
// event would wake thousands of goroutines, and every call through the gateway, and every other tenant's event, would wait behind them all.
// A listener whose client is slow mostly waits and uses no core, so it writes out of turn. journal/pushes.md has the figures.
type writers struct {
	mu        sync.Mutex
	cores     int
	workers   int                     // goroutines in work, at most one for each of those cores
	waiting   int                     // in all lines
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
	send func(fanout.Delivery) // writes one, and asks for the next

	// Under the lock.
	due       fanout.Delivery // while it waits
	slowUntil time.Time
}

// newWriters leaves a quarter of the cores, and at least one if there are two, to all else.
func newWriters(cores int) *writers {
	return &writers{cores: max(1, cores*3/4), byAccount: map[*account]*writerLine{}}
}

// deliver sends a delivery in the writer's turn, and doesn't wait for that. The one before must have been sent.
func (ws *writers) deliver(w *writer, d fanout.Delivery) {
	ws.mu.Lock()
	if !w.slowUntil.IsZero() && time.Now().Before(w.slowUntil) {
		ws.mu.Unlock()
		go w.send(d)
		return
	}
	line := ws.byAccount[w.bearer.account]
	if line == nil {
		line = &writerLine{account: w.bearer.account}
		ws.byAccount[line.account] = line
		ws.lines.Push(line)
	}
	w.due = d
	line.waiting.Push(w)
	ws.waiting++
	start := ws.workers < ws.cores && ws.waiting > ws.workers*waitersPerWorker
	if start {
		ws.workers++
	}
	ws.mu.Unlock()
	if start {
		go ws.work()
	}
}

// work gives turns until nobody waits. If one outlasts turnTime, the timer's goroutine takes over, and this one ends with that write.
func (ws *writers) work() {
	var current *writer // under the lock
	overdue := time.AfterFunc(time.Hour, func() {
		ws.mu.Lock()
		if current.writing.Load() != nil { // or else it was this goroutine that had to wait
			current.slowUntil = time.Now().Add(slowTime)
		}
		ws.mu.Unlock()
		ws.work()
	})
	for overdue.Stop() {
		ws.mu.Lock()
		if ws.waiting == 0 {
			ws.workers--
			ws.mu.Unlock()
			return
		}
		current = ws.next()
		d := current.due
		current.due = fanout.Delivery{}
		ws.mu.Unlock()
		overdue.Reset(turnTime)
		current.send(d)
	}
}

// next takes the writer whose turn it is. It needs the lock, and one that waits.
func (ws *writers) next() *writer {
	line := ws.lines.Pop()
	w := line.waiting.Pop()
	if ws.waiting--; line.waiting.Len() > 0 {
		ws.lines.Push(line)
	} else {
		delete(ws.byAccount, line.account)
	}
	return w
}
