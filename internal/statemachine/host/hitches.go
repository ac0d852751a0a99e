package host

import (
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// A hitch is a span in which a service could not run, or waited for one that couldn't, and that is too short for its callers to
// find. To them it looks like a long link. So the service finds it by its own pulse, and names it whenever it is asked after.
//
// A hitch loses a moment each time that it is passed on, so no circle keeps it up. And a moment counts before each that is
// excused, so a forgotten reply ends however many callees have hitches.
type hitch struct{ from, to grid.Time }

// hitches are in the service's clock.
type hitches struct {
	askedUntil    grid.Time // it has a pulse until then, even with no ticket
	latestHitches []hitch   // in order
}

// keptHitches is how many may come between two questions, and all be heard of.
const keptHitches = 4

// noteHitch keeps what is new of a span, but for its first moment, and reports whether that is anything.
func (s *service) noteHitch(from, to grid.Time) bool {
	n := len(s.latestHitches)
	if n > 0 {
		from = max(from, s.latestHitches[n-1].to)
	}
	if from = from.Add(s.shard.limits.ReplyGap.Get() / momentsPerGap); from < to {
		s.latestHitches = append(slices.Delete(s.latestHitches, 0, max(0, n+1-keptHitches)), hitch{from, to})
	}
	return from < to
}

// askedAfter keeps the service's pulse going, and returns how long ago its latest hitches began and ended, or nil.
func (s *service) askedAfter() (ages []byte) {
	now, recent := s.shard.env.Now.Add(s.shift), s.shard.host.standstill()
	if s.nextPulse() == grid.Never && !s.deleted {
		s.updateTimes() // the time since its last step was no hitch
		s.enlist()
	}
	s.askedUntil = now.Add(recent)
	for _, h := range s.latestHitches {
		if now.Sub(h.to) < recent {
			ages = wire.Uint(wire.Uint(ages, now.Sub(h.from)), now.Sub(h.to))
		}
	}
	return ages
}

// excuseHitches takes that answer. A longer span is an outage, which the service has found for itself.
func (s *service) excuseHitches(ages []byte) {
	now, gap := s.shard.env.Now.Add(s.shift), s.shard.limits.ReplyGap.Get()
	ago := func(age uint64) grid.Time { return now.Add(-time.Duration(min(age, uint64(grid.MaxSpan)))) }
	for r := wire.Read(ages); r.More(); {
		from, to := ago(r.Uint()), ago(r.Uint())
		if from = max(from, to.Add(-gapsBefore*gap)); s.noteHitch(from, to) {
			s.shard.env.Note("callee had a hitch")
			if from = max(from, s.countedTo).Add(gap / momentsPerGap); from < to {
				s.excuse(from, to)
			}
		}
	}
}

func (h *hitches) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(b, h.askedUntil), len(h.latestHitches))
	for _, one := range h.latestHitches {
		b = wire.Uint(wire.Uint(b, one.from), one.to)
	}
	return b
}

func readHitches(r *wire.Reader) (h hitches) {
	h.askedUntil = grid.Time(r.Uint())
	for range r.Count() {
		h.latestHitches = append(h.latestHitches, hitch{grid.Time(r.Uint()), grid.Time(r.Uint())})
	}
	return h
}
