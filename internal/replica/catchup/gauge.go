package catchup

import (
	"time"

	"meridian/internal/platform/limits"
)

const (
	// A follower that has caught up lately, and is not gaining, is slower than its group or has no time to spare. If the leader is lost,
	// calls may wait for all of its lag. So it is allowed only a part of the usual.
	chronicPart = 8
	// It gains if it has made up this part of its distance within half of the usual lag.
	gainPart = 8
	// A catch-up leaves a lag up to as long as it took. So it is worth repeating only for a multiple of that, and after as long a rest.
	worthwhile = 2
)

// A Gauge decides when a follower asks for a newer state.
type Gauge struct {
	Limits *limits.CatchUp

	measuredAt time.Duration
	applied    uint64
	perEntry   time.Duration // in the last window, or 0 if it has since run none for as long
	window     time.Duration // how long that was

	gainedAt time.Duration
	farthest uint64 // that it has been behind since
	chronic  bool   // when it last asked

	endedAt     time.Duration // the last catch-up, if that worked, or 0
	took        time.Duration // that one, if it made up for a chronic lag. Otherwise the next will be shorter
	failures    int           // in a row
	interrupted bool          // since the last that worked
	restUntil   time.Duration
}

// Follow is called at each tick, with how far the follower has applied the log and how far that is committed. It returns how long
// the rest would take at its present speed, and the lag from which it should catch up, or 0 if it shouldn't ask.
//
// A follower that applies nothing doesn't ask: it is waiting for a copy, a module or its disk, and a new state would wait too.
// One that goes from one such wait to the next does.
func (g *Gauge) Follow(now time.Duration, applied, commit uint64) (backlog, lag time.Duration) {
	g.measure(now, applied, commit)
	behind, lag := commit-min(applied, commit), g.Limits.Lag.Get()
	backlog = time.Duration(behind) * g.perEntry
	if g.farthest = max(g.farthest, behind); behind < g.farthest-g.farthest/gainPart || backlog < lag/chronicPart/worthwhile {
		g.gainedAt, g.farthest = now, behind
	}
	chronic := g.endedAt != 0 && !g.Limits.Memory.Reached(now-g.endedAt) && now-g.gainedAt >= lag/2
	if chronic {
		lag = max(lag/chronicPart, worthwhile*g.took)
	}
	// A group that has time to spare is replayed in less than the lag. The peer checks that itself.
	if now < g.restUntil || backlog == 0 || backlog < lag/worthwhile {
		return backlog, 0
	}
	g.Limits.Lag.Use()
	g.chronic = chronic
	return backlog, max(1, lag)
}

func (g *Gauge) measure(now time.Duration, applied, commit uint64) {
	switch passed := now - g.measuredAt; {
	case applied >= commit || applied < g.applied || g.applied == 0:
		g.measuredAt, g.applied, g.perEntry = now, applied, 0
	case !g.Limits.Window.Reached(passed):
	case applied == g.applied:
		if passed > min(worthwhile*g.window, g.Limits.Patience.Get()) {
			g.perEntry = 0
		}
	default:
		g.measuredAt, g.applied, g.perEntry, g.window = now, applied, passed/time.Duration(applied-g.applied), passed
	}
}

// Pause comes before Follow while the follower's log has yet to reach its state. That time says nothing of a replay's speed.
func (g *Gauge) Pause() { g.applied = 0 }

// Failed reports whether the last catch-up has, and lately.
func (g *Gauge) Failed(now time.Duration) bool { return g.failures > 0 && now < g.restUntil }

// Interrupted is Ended for one that has lost its sender. Unless the last did too, that is no reason to wait before asking another.
func (g *Gauge) Interrupted(now, began time.Duration) {
	if g.interrupted {
		g.Ended(now, began, false)
	}
	g.applied, g.interrupted = 0, true
}

// Ended says that the machine runs again after a catch-up that began at some time.
func (g *Gauge) Ended(now, began time.Duration, installed bool) {
	g.applied, g.endedAt, g.took, g.restUntil = 0, 0, 0, now+worthwhile*(now-began)
	if installed {
		if g.endedAt, g.failures, g.interrupted = now, 0, false; g.chronic {
			g.took = now - began
		}
		return
	}
	// Each failure costs a replay from the checkpoint.
	rest := g.Limits.Patience.Get()
	for range g.failures {
		rest = min(2*rest, g.Limits.Memory.Get())
	}
	g.failures, g.restUntil = g.failures+1, max(g.restUntil, now+rest)
}
