package replica

import (
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

// A small move's copy can't be slowed for the sake of calls, since its mirror runs meanwhile. So it is their number that follows the
// callers' waits: a leader tells the registry, through its log, by how much to divide its group's room for them. See journal/short-mirrors.md.

// A slowdown belongs to a leader.
type slowdown struct {
	percent    uint32 // of the time that moves would take at full speed, beyond that
	steppedAt  time.Duration
	overloaded bool // before the moves began, so they are not the cause, and may be the cure
	due        bool // for the next entry
}

// slowdownStep is the part of itself by which the moves' speed falls in an interval. It rises half as fast.
const slowdownStep = 4

// step is called at each tick.
func (s *slowdown) step(l *limits.Transfer, now time.Duration, strain control.Strain, moving bool) {
	if !moving {
		*s = slowdown{steppedAt: now, overloaded: strain == control.Strain_OVERLOADED}
		return
	}
	if !l.RateInterval.Reached(now - s.steppedAt) {
		return
	}
	before, whole := s.percent, int(100+s.percent)
	if s.overloaded = s.overloaded && strain != control.Strain_CALM; strain == control.Strain_CALM || s.overloaded {
		whole = max(100, whole*2*slowdownStep/(2*slowdownStep+1))
	} else {
		whole = min(whole*slowdownStep/(slowdownStep-1), 100*l.MaxSlowdown.Use())
	}
	s.percent, s.steppedAt = uint32(whole-100), now
	s.due = s.due || before != 0 || s.percent != 0 // the registry forgets what isn't repeated
}
