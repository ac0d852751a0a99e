package departure

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/movestate"
)

// A move's work in the logs begins with its mirror. The source reads a small service then, and all the rest follows from that: the
// destination's entry that stores it, its seal, its row, its takeover, and the garbage of all those. No call can run meanwhile, at either end.
//
// So one rule spreads that work. Each start is followed by a pause, in proportion to its work and to the square of the load of the busier of its
// two groups: with more load, more calls meet that work, and their queue takes longer to drain.
// A large order's services go through the logs only when the pause has ended and no call is waiting. Calls then meet one of them at a time,
// and a group with few calls is drained at full speed.
// A service that would call for a long pause is copied instead. See journal/a-large-orders-stall.md.

// startBytes is the work of starting any mirror, as a number of bytes that take as long to read and send.
const startBytes = 16 << 10

// startMirrors starts those that wait, as far as this entry has time and their streams have room. It returns when it wants the next entry.
// It is told whether this one leaves calls waiting. A group that was overloaded before its moves makes no pauses, since they may be the cure.
func (e *End) startMirrors(backlogged, overloaded bool) (wake grid.Time) {
	var sent headway
	wake, entryWork := grid.Never, int64(0)
	for _, d := range e.mirroring {
		if d.State != movestate.Near {
			continue
		}
		if sent == nil {
			sent = e.headway()
		}
		if e.limits.StartBytes.Reached(entryWork) {
			return e.env.Now.Add(e.limits.DrainInterval.Use())
		}
		if !overloaded && e.awaitsCalls(d, backlogged) {
			wake = min(wake, max(e.pausedUntil, e.env.Now))
			continue
		}
		if e.goesInLog(d) && e.crowds(d, sent) {
			wake = min(wake, e.env.Now.Add(e.limits.WaveInterval.Use())) // an acknowledgement brings an entry sooner
			continue
		}
		work := e.startMirror(d)
		e.pause(e.pauseFor(d, work))
		entryWork += work
		sent[d.Destination] += d.unacked
	}
	return wake
}

// awaitsCalls reports whether a move has to let calls go first. A copy's bulk has only idle time anyway.
func (e *End) awaitsCalls(d *Departure, backlogged bool) bool {
	return d.givesWay && (backlogged || e.env.Now < e.pausedUntil) && !e.limits.LongestPause.Reached(e.env.Now.Sub(d.since)) && e.goesInLog(d)
}

// pauseFor returns the pause that some of a move's work calls for.
func (e *End) pauseFor(d *Departure, work int64) time.Duration {
	busy := int64(e.limits.BusyPermille.Get())
	load := int64(e.limits.BusyPermille.Clamp(int(max(e.load.Permille(), d.destinationLoad))))
	return time.Duration(work*1000/e.limits.BusyBytesPerMs.Use()*load*load/(busy*busy)) * time.Microsecond
}

// pause counts from the entry before this one, so that the time between entries doesn't lower the rate.
func (e *End) pause(d time.Duration) {
	e.pausedUntil = min(max(e.pausedUntil, e.env.Before).Add(d), e.env.Now.Add(e.limits.LongestPause.Get()))
}
