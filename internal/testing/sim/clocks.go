package sim

import (
	"slices"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
)

// clockRecovery is how long a wrong clock may cost time after it has been put right.
const clockRecovery = time.Minute

// jumpClock steps a replica's clock, and a share of those of the gateways and of its group or the whole grid. They
// all go by the same amount, or each by its own.
func (s *simulation) jumpClock(m *member) func() {
	clocks := clocksOf(pick(s.Rand, nil, m.group.members, s.members())...)
	for _, g := range s.gateways {
		clocks = append(clocks, &g.hardware)
	}
	share, alike := pick(s.Rand, 0.3, 0.6, 1), s.Chance(0.7)
	clocks = append(slices.DeleteFunc(clocks, func(*simworld.Hardware) bool { return !s.Chance(share) }), &m.hardware)
	var step time.Duration
	for _, clock := range clocks {
		if step == 0 || !alike {
			step = pick[time.Duration](s.Rand, -1, 1) * pick(s.Rand, s.Between(100*time.Millisecond, time.Hour), s.Between(time.Hour, 12*time.Hour))
		}
		s.setClocks(step, clock)
	}
	return func() { s.setClocks(0, clocks...) }
}

// hastenClocks puts most or all of a group's clocks far ahead, and no gateway's.
func (s *simulation) hastenClocks(m *member) func() {
	clocks := clocksOf(m.group.members...)
	s.Rand.Shuffle(len(clocks), func(i, j int) { clocks[i], clocks[j] = clocks[j], clocks[i] })
	clocks = clocks[:pick(s.Rand, grid.Majority(len(clocks)), len(clocks))]
	s.setClocks(s.Between(time.Hour, 48*time.Hour), clocks...)
	return func() { s.setClocks(0, clocks...) }
}

func clocksOf(members ...*member) (clocks []*simworld.Hardware) {
	for _, m := range members {
		clocks = append(clocks, &m.hardware)
	}
	return clocks
}

// setClocks puts wall clocks this far ahead of the true time.
func (s *simulation) setClocks(skew time.Duration, clocks ...*simworld.Hardware) {
	if s.steppedAt == 0 {
		s.steppedAt = s.TrueTime()
	}
	for _, clock := range clocks {
		clock.Skew = skew
	}
	for _, g := range s.gateways {
		s.mayLead = max(s.mayLead, g.hardware.Skew)
	}
	s.gatewayStepped = s.gatewayStepped || slices.ContainsFunc(s.gateways, func(g *gateway) bool { return g.hardware.Skew != 0 })
	if s.gatewayStepped {
		s.mayLead += time.Duration(len(clocks)) * limits.Default().Clock.MaxCorrection.Get()
	}
}

// Saw implements testservice.Observer. However wrong the replicas' clocks are, no handler's time may be further ahead
// than a gateway's clock has been, but for the small steps that a group takes on its replicas' word while gateways are wrong.
func (m *member) Saw(service string, now int64) {
	s := m.s
	if s.lastLead = grid.Time(now).Sub(s.TrueTime()); s.lastLead > s.mayLead+time.Second && m.running() {
		s.fail("%s on replica %v was given a time that is %v ahead", service, m.id, s.lastLead)
	}
}

// wrongTimeMayHaveSettled reports whether a group may have had a wrong time for long enough to expire calls by it.
func (s *simulation) wrongTimeMayHaveSettled() bool {
	return s.steppedAt != 0 && s.TrueTime().Sub(s.steppedAt) >= s.shared.Machine.SettlingTime.Get()
}

// checkClockRecovery is called when the clocks have just been put right. It makes a fresh call to every service,
// which must have its outcome within clockRecovery. The audit sees to it that the outcome is not Expired.
func (s *simulation) checkClockRecovery() {
	for _, c := range s.services {
		if s.steppedAt == 0 || c.doomed {
			continue
		}
		fresh := s.perform(s.newSession(c), testservice.Task{})
		s.After(clockRecovery, func() {
			if fresh.outcome == nil {
				s.fail("no progress: %v after all clocks were put right, a fresh call to %s has no outcome\n%s", clockRecovery, c.address, s.describe())
			}
		})
	}
}
