package queries

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/platform/world"
)

// A Guard is the machine lane, with a lock around each of its functions. The desk takes that for one read at a time, and never
// while a handler runs. So a query that loops holds up no entry.
//
// A lane that is never idle would leave the desk one read after each function. So once the desk has waited for the lock, the lane's
// next function waits a share of that time, unless the desk runs out of work.
type Guard struct {
	lane world.Lane
	// The desk is the only reader. It takes the read side so that a function of the lane that waits goes first.
	mu   sync.RWMutex
	next func() // or nil: see afterNext

	elapsed    func() time.Duration
	waitedFrom atomic.Int64  // the time at which the desk last found the lock taken, or 0
	graceUntil time.Duration // belongs to the lane
	working    atomic.Bool   // the desk has a turn
}

// waitPerGrace is how long the desk waits for each unit of time that the lane then leaves it.
const waitPerGrace = 8

// longestGrace is for a function that was held up, as by a pause.
const longestGrace = 2 * time.Millisecond

// NewGuard must be given a lane that nobody else uses.
func NewGuard(lane world.Lane, elapsed func() time.Duration) *Guard {
	return &Guard{lane: lane, elapsed: elapsed}
}

// Do implements world.Lane.
func (g *Guard) Do(f func()) { g.lane.Do(func() { g.run(f) }) }

// After implements world.Lane.
func (g *Guard) After(d time.Duration, f func()) { g.lane.After(d, func() { g.run(f) }) }

func (g *Guard) run(f func()) {
	for g.graceUntil != 0 && g.working.Load() && g.elapsed() < g.graceUntil {
		runtime.Gosched() // it is too short for a timer
	}
	g.mu.Lock()
	f()
	next := g.next
	if g.next, g.graceUntil = nil, 0; g.waitedFrom.Load() != 0 {
		now := g.elapsed()
		g.graceUntil = now + min((now-time.Duration(g.waitedFrom.Swap(0)))/waitPerGrace, longestGrace)
	}
	g.mu.Unlock()
	if next != nil {
		next()
	}
}

func (g *Guard) enter() {
	if !g.mu.TryRLock() {
		g.waitedFrom.Store(int64(g.elapsed()))
		g.mu.RLock()
		g.waitedFrom.Store(0) // if the function had just ended, it has not taken that
	}
}

func (g *Guard) leave() { g.mu.RUnlock() }

// afterNext, between enter and leave, has f called once the lane has run another function.
func (g *Guard) afterNext(f func()) { g.next = f }
