package machine

import (
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// A group has two times, and both come from its log.
//
//   - Steady time, Env.Now, measures durations. Leaders advance it by their monotonic clocks, so it never goes
//     back, never runs faster than real time, and no wall clock affects it. It stands still while the whole group
//     is down. Its origin is arbitrary, so it means nothing to another group or to a person.
//   - Wall time, Env.Wall, is the median of the replicas' wall clocks, but makes no large jump that the gateways'
//     clocks don't confirm (replica/clocks/wall.go). It may still be wrong, and may jump either way.
//     It is for comparing with times from outside, and for showing.
//
// An entry's stamp is steady time. The leader adds the wall time as a fact whenever the two have moved apart.

// wallTime is the wall time as an offset from steady time.
type wallTime struct {
	offset time.Duration
	lowest [2]time.Duration // the lowest offsets of this period of SettlingTime, and of the one before
	since  grid.Time        // the start of this period; 0 until a leader has logged the wall time
}

// advance takes an entry's steady time, and its observations, which may be nil.
func (w *wallTime) advance(now grid.Time, observations *control.Observations, period *limits.Duration) {
	if w.since != 0 && period.Reached(now.Sub(w.since)) {
		w.lowest, w.since = [2]time.Duration{w.offset, w.lowest[0]}, now
	}
	if observations == nil || observations.Wall == nil {
		return
	}
	if w.offset = grid.Time(*observations.Wall).Sub(now); w.since == 0 {
		w.lowest, w.since = [2]time.Duration{w.offset, w.offset}, now
	}
	w.lowest[0] = min(w.lowest[0], w.offset)
}

func (w *wallTime) append(b []byte) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, w.offset), w.lowest[0]), w.lowest[1]), w.since)
}

func readWallTime(r *wire.Reader) wallTime {
	return wallTime{time.Duration(r.Uint()), [2]time.Duration{time.Duration(r.Uint()), time.Duration(r.Uint())}, grid.Time(r.Uint())}
}

// WallOffset returns the wall time less steady time, or 0 if no leader has logged the wall time yet.
func (m *Machine) WallOffset() time.Duration { return m.env.wall.offset }

// Wall returns the wall time of the entry being applied.
func (e *Env) Wall() grid.Time { return e.Now.Add(e.wall.offset) }

// SettledWall returns the wall time without its recent forward jumps, so it errs on the early side. It is for
// decisions that can't be undone when a clock is put right, such as forgetting something for its age.
func (e *Env) SettledWall() grid.Time { return e.Now.Add(min(e.wall.lowest[0], e.wall.lowest[1])) }

// SteadyAt returns the steady time at which the wall time will be t, if it doesn't jump before.
func (e *Env) SteadyAt(t grid.Time) grid.Time {
	if t == grid.Never {
		return t
	}
	return e.Now.Add(min(t.Sub(e.Wall()), grid.MaxSpan))
}
