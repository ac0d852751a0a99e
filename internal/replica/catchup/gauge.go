package catchup

import (
	"time"

	"meridian/internal/platform/limits"
)

const (
	// A follower that has just caught up is likely to be slower than its group. If the leader is lost, calls may wait for all of
	// its lag, so it is then allowed only a part of the usual.
	chronicPart = 8
	// A catch-up leaves a lag about as long as it took. So it is worth repeating only for a multiple of that, and after as long a rest.
	worthwhile = 2
)

// A Gauge decides when a follower asks for a newer state.
type Gauge struct {
	Limits *limits.CatchUp

	measuredAt time.Duration
	applied    uint64
	perEntry   time.Duration // in the last window, or 0 if it has run none

	endedAt   time.Duration // the last catch-up, or 0
	took      time.Duration // the last that worked
	failures  int           // in a row
	restUntil time.Duration
}

// Follow is called at each tick, with how far the follower has applied the log and how far that is committed. It returns how long
// the rest would take at its present speed, and the lag from which it should catch up, or 0 if it shouldn't ask.
//
// A follower that applies nothing doesn't ask: it is waiting for a copy, a module or its disk, and a new state would wait too.
func (g *Gauge) Follow(now time.Duration, applied, commit uint64) (backlog, lag time.Duration) {
	switch passed := now - g.measuredAt; {
	case applied >= commit || applied < g.applied || g.applied == 0:
		g.measuredAt, g.applied, g.perEntry = now, applied, 0
		return 0, 0
	case !g.Limits.Window.Reached(passed):
	case applied == g.applied:
		g.measuredAt, g.perEntry = now, 0
	default:
		g.measuredAt, g.applied, g.perEntry = now, applied, passed/time.Duration(applied-g.applied)
	}
	backlog, lag = time.Duration(commit-applied)*g.perEntry, g.Limits.Lag.Get()
	if g.took != 0 && !g.Limits.Memory.Reached(now-g.endedAt) {
		lag = max(lag/chronicPart, worthwhile*g.took)
	}
	// A group that has time to spare is replayed in less than the lag. The peer checks that itself.
	if now < g.restUntil || backlog < lag/worthwhile {
		return backlog, 0
	}
	g.Limits.Lag.Use()
	return backlog, lag
}

// Ended says that the machine runs again after a catch-up that began at some time.
func (g *Gauge) Ended(now, began time.Duration, installed bool) {
	g.applied, g.endedAt = 0, now
	if installed {
		g.took, g.failures = max(1, now-began), 0
		g.restUntil = now + worthwhile*g.took
		return
	}
	// Each failure costs a replay from the checkpoint.
	rest := g.Limits.Patience.Get()
	for range g.failures {
		rest = min(2*rest, g.Limits.Memory.Get())
	}
	g.took, g.failures, g.restUntil = 0, g.failures+1, now+max(rest, worthwhile*(now-began))
}
