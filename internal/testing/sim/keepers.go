package sim

import (
	"math/rand/v2"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
)

// FirstKeepersSeed is the first of the seeds, of every kind, in which groups have keepers: see package roles.
const FirstKeepersSeed = 2 * FirstMixedSeed

// drawKeepers comes before the sizes are mixed. One group in a few stays as it is by default, so that services move between the two kinds.
func (s *simulation) drawKeepers() {
	if s.seed < FirstKeepersSeed || s.setup.runners != nil {
		return
	}
	r, tuning := rand.New(rand.NewPCG(s.seed, 1)), s.setup.tuning
	s.setup.sizes, s.setup.runners = pick(r, []int{7}, []int{7}, []int{5}, []int{7, 5}), pick(r, []int{3}, []int{3}, []int{3, 0}, []int{3, 5, 4})
	s.setup.tuning = func() replica.Tuning {
		t := tuning()
		t.KeepersAbove = 0 // a run is too light for more
		return t
	}
	// With the default, a group that a service has moved to would have five runners for most of a run.
	if _, drawn := s.setup.drawn.values["CatchUp.Lag"]; !drawn && s.setup.drawn.values != nil && r.IntN(3) > 0 {
		s.setup.drawn.values["CatchUp.Lag"] = int64(shortLag + 100*time.Millisecond)
	}
}

func (s *setup) runnersOf(id grid.GroupID) int {
	if s.runners == nil || id == grid.Registry || s.runners[int(id)%len(s.runners)] >= s.sizeOf(id) {
		return 0
	}
	return s.runners[int(id)%len(s.runners)]
}

// outvotes reports whether the group would still believe nothing wrong, if one more replica went wrong like those that have.
func (g *group) outvotes(runners int) bool {
	wrong := 1
	for _, m := range g.members {
		if !m.agrees() {
			wrong++
		}
	}
	return runners == 0 || wrong < grid.Witnesses(len(g.members), runners)
}

// followKeeper aims faults at the changes of role, and at the runners of a group that has keepers.
func (m *member) followKeeper(event string) {
	s := m.s
	changes := event == "keeper begun" || event == "keeper promoted"
	if !changes && event != "keeper's delta installed" || s.seed < FirstKeepersSeed || !s.Chance(0.03) {
		return
	}
	victim := pick(s.Rand, m, m.group.leader(), pick(s.Rand, m.group.members...))
	inject := pick(s.Rand, s.cutPowerInWrite, s.cutPowerOfOne, s.killOne, s.killOne, s.rewind, s.cutOff)
	s.After(pick(s.Rand, 0, s.Between(100*time.Microsecond, 100*time.Millisecond)), func() {
		if !s.hostile || victim == nil {
			return
		}
		if undo := inject(victim); undo != nil {
			s.say("FAULT at %v, after its group's %s", victim.id, event)
			s.count("fault among keepers")
			s.repairAfter(s.faultLength(), undo)
		}
	})
}
