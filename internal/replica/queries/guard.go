package queries

import (
	"sync"
	"time"

	"meridian/internal/platform/world"
)

// A Guard is the machine lane, with a lock around each of its functions. The desk takes that for one read at a time, and never
// while a handler runs. So an entry waits for a query no longer than one read takes.
type Guard struct {
	lane world.Lane
	// The desk is the only reader. It takes the read side so that a function of the lane that waits goes first.
	mu   sync.RWMutex
	next func() // or nil: see afterNext
}

// NewGuard must be given a lane that nobody else uses.
func NewGuard(lane world.Lane) *Guard { return &Guard{lane: lane} }

// Do implements world.Lane.
func (g *Guard) Do(f func()) { g.lane.Do(func() { g.run(f) }) }

// After implements world.Lane.
func (g *Guard) After(d time.Duration, f func()) { g.lane.After(d, func() { g.run(f) }) }

func (g *Guard) run(f func()) {
	g.mu.Lock()
	f()
	next := g.next
	g.next = nil
	g.mu.Unlock()
	if next != nil {
		next()
	}
}

func (g *Guard) enter() { g.mu.RLock() }
func (g *Guard) leave() { g.mu.RUnlock() }

// afterNext, between enter and leave, has f called once the lane has run another function.
func (g *Guard) afterNext(f func()) { g.next = f }
