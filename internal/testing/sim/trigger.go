package sim

import (
	"slices"
	"time"
)

// A trigger waits for an event on one of a group's replicas, such as an election or the start of a catch-up.
// The moments just after those last a millisecond, so faults at random times hardly ever meet them.
type trigger struct {
	group *group
	fire  func() bool // reports whether the trigger is spent
}

// atSomeEvent calls fire just after an event in the group, or if none is chosen within d, at the end of that.
// If fire returns false before then, it waits for another event.
func (s *simulation) atSomeEvent(g *group, d time.Duration, fire func() bool) {
	t := &trigger{g, fire}
	s.triggers = append(s.triggers, t)
	s.After(d-1, func() {
		s.pull(t)
		s.triggers = slices.DeleteFunc(s.triggers, func(other *trigger) bool { return other == t })
	})
}

// offerEvent lets the group's triggers choose an event. The rarer it has been in the run, the likelier they do.
func (s *simulation) offerEvent(g *group, timesSeen int) {
	for _, t := range s.triggers {
		if t.group == g && s.Chance(2/float64(3+timesSeen)) {
			// The replica is in the middle of a function, so the fault comes just after it, or a moment later.
			s.After(pick(s.Rand, 0, s.Between(100*time.Microsecond, 20*time.Millisecond)), func() { s.pull(t) })
		}
	}
}

func (s *simulation) pull(t *trigger) {
	if i := slices.Index(s.triggers, t); i >= 0 && t.fire() {
		s.triggers = slices.Delete(s.triggers, i, i+1)
	}
}

// layTrigger sets a fault to wait for an event, from some moment within d.
func (s *simulation) layTrigger(d time.Duration) {
	g, f := pick(s.Rand, s.allGroups()...), pick(s.Rand, replicaFaults()...)
	if s.setup.losses && s.Chance(0.5) {
		f = loss
	}
	from := time.Duration(s.Rand.Int64N(int64(d)))
	s.After(from, func() {
		s.atSomeEvent(g, d-from, func() bool { return !s.hostile || s.strike(f, g, s.faultLength()) })
	})
}
