package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
)

// S1003. The two gateways have timed the outage, so no replica has to agree.
func TestAGroupFindsTheTimeAfterAnOutageThoughAllItsClocksAreBehind(t *testing.T) {
	expectOnTimeAfterAnHoursOutage(t, calm(1, 3), time.Hour/2, func(s *simulation) []*simworld.Hardware { return clocksOf(s.groups[0].members...) })
}

// The group sees the same after an outage of half an hour, if the other clocks are ahead.
func TestSlowReplicasDoNotHoldAGroupBackAfterAnOutageThatNoGatewayHasTimed(t *testing.T) {
	if knownbug.Open(t, "S1003", `1 calls have no outcome`) {
		return
	}
	expectOnTimeAfterAnHoursOutage(t, calm(1, 3), time.Hour/2, func(s *simulation) []*simworld.Hardware {
		for _, g := range s.gateways {
			s.restartGateway(g, false)
		}
		return clocksOf(s.groups[0].members[:2]...)
	})
}

// The grid's only gateway has timed the outage, but there is no second witness.
func TestSlowReplicasDoNotHoldAGroupBackAfterAnOutageThatOneGatewayHasTimed(t *testing.T) {
	if knownbug.Open(t, "S1641", `1 calls have no outcome`) {
		return
	}
	shape := calm(1, 3)
	shape.gateways = 1
	expectOnTimeAfterAnHoursOutage(t, shape, time.Hour/2, func(s *simulation) []*simworld.Hardware { return clocksOf(s.groups[0].members...) })
}

// One gateway is cut off while the group's time is put right. It comes back with the wrong time, on its clock and as the group's.
func TestAGatewayDoesNotBringBackATimeThatItsGroupHasLeft(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.setClocks(time.Hour, s.firstClocks(3)...)
		s.pass(believed)
		away := grid.NodeID{Group: grid.Gateways, Index: 1}
		mend := s.sever(func(from, to grid.NodeID) bool { return from == away || to == away })
		s.setClocks(0, append(clocksOf(g.members[:2]...), &s.gateways[0].hardware)...)
		s.pass(believed)
		s.expect(s.leadOf(g).Abs() < time.Second, "the group has not been put right")
		mend()
		s.pass(believed)
		s.expect(s.leadOf(g).Abs() < time.Second, "the group is %v ahead again", s.leadOf(g))
		s.setClocks(0, s.firstClocks(3)...)
		s.pass(believed)
		s.outcomeOf(s.ask(c, testservice.Task{}))
	})
}

// leadOf returns how far a group's time is ahead.
func (s *simulation) leadOf(g *group) time.Duration {
	health := g.leader().ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth()
	return grid.Time(health.GetGroupTime()).Sub(s.TrueTime())
}
