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
	// longestTakeover is how long after its source a destination may hear of a commit, for Waits to join the two.
	longestTakeover = 2 * time.Minute
)

// The work that can be HeldUp.
const (
	Timer   = "timer"
	Message = "message"
)

// slowCalls holds the slowest call to each service in the current period, and its latest timer.
type slowCalls struct {
	until   grid.Time
	slowest map[slowKey]Span
}

type slowKey struct {
	kind    Kind
	service grid.ServiceID
}

// Call takes a wait of a call to a service, which ended some time ago. The caller is 0 for a client.
func (r *Recorder) Call(caller, callee grid.ServiceID, wait, ago time.Duration) {
	if r != nil && wait >= SlowWait && callee != 0 {
		r.keepIfSlowest(Span{Kind: SlowCall, Service: callee, Number: uint64(caller)}, wait, ago)
	}
}

// LateTimer takes a timer for which a deferred reply was waiting, and which has just run.
func (r *Recorder) LateTimer(service grid.ServiceID, late time.Duration) {
	if r != nil && late >= SlowWait {
		r.keepIfSlowest(Span{Kind: HeldUp, Service: service, Note: Timer}, late, 0)
	}
}

func (r *Recorder) keepIfSlowest(s Span, wait, ago time.Duration) {
	now := r.clock()
	s.Start, s.End = now.Add(-ago-wait), now.Add(-ago)
	r.mu.Lock()
	defer r.mu.Unlock()
	if now >= r.slow.until {
		r.keepSlowCalls()
		r.slow.until = now.Add(slowPeriod)
	}
	if key := (slowKey{s.Kind, s.Service}); wait > r.slow.slowest[key].Length() {
		r.slow.slowest[key] = s
	}
}

// Waits turns all nodes' answers about slow calls into the waits that lasted until a time or later. Work that a freeze has held
// goes on when the destination takes over, which may be long before or after the source hears of the commit.
func Waits(answers []Span, from grid.Time) (waits []Span) {
	tookOver := map[uint64]grid.Time{}
	for _, s := range answers {
		if s.Kind == TookOver {
			tookOver[s.Entry] = s.End
		}
	}
	for _, s := range answers {
		if s.Kind == HeldUp && tookOver[s.Entry] > s.Start {
			s.End = tookOver[s.Entry]
		}
		if isWait := s.Kind == SlowCall || s.Kind == HeldUp && s.Length() >= SlowWait; isWait && s.End >= from {
			waits = append(waits, s)
		}
	}
	return waits
}

// keepSlowCalls moves the current period's calls to their ring. The lock must be held.
func (r *Recorder) keepSlowCalls() {
	for _, s := range r.slow.slowest {
		r.rings[slowCallRing].add(s, ringBytes[slowCallRing])
	}
	clear(r.slow.slowest)
}
