package timeline

import (
	"time"

	"meridian/internal/protocol/grid"
)

const (
	// SlowWait is the wait from which a call counts as slow.
	SlowWait = 15 * time.Millisecond
	// slowPeriod is the time in which only the slowest call to each service is kept.
	slowPeriod = time.Second
)

// slowCalls holds the slowest call to each service in the current period.
type slowCalls struct {
	until   grid.Time
	slowest map[grid.ServiceID]Span
}

// Call takes a call to a service that has just had its outcome. The caller is 0 for a client.
func (r *Recorder) Call(caller, callee grid.ServiceID, wait time.Duration) {
	if r == nil || wait < SlowWait || callee == 0 {
		return
	}
	now := r.clock()
	r.mu.Lock()
	defer r.mu.Unlock()
	if now >= r.slow.until {
		r.keepSlowCalls()
		r.slow.until = now.Add(slowPeriod)
	}
	if wait > r.slow.slowest[callee].Length() {
		r.slow.slowest[callee] = Span{Kind: SlowCall, Start: now.Add(-wait), End: now, Service: callee, Number: uint64(caller)}
	}
}

// keepSlowCalls moves the current period's calls to their ring. The lock must be held.
func (r *Recorder) keepSlowCalls() {
	for _, s := range r.slow.slowest {
		r.rings[slowCallRing].add(s, ringBytes[slowCallRing])
	}
	clear(r.slow.slowest)
}
