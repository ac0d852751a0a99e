package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// Clients call a service in group 0, which calls one in group 1 far more often than that can bear.
func TestCallsThatLeadToAnOverloadedGroupAreRefusedAndOthersAreNot(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Replica.MaxWork.Set(l.Host.DefaultWork.Get()) }
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 1, 1)
		door, hot, neighbour := services[0], services[1], services[2]
		s.Weather.Delay = 5 * time.Millisecond // fuel takes no time here, but it takes entries
		var others []*call
		for began := s.Now(); s.reached["event: call toward an overloaded group"] < 50; s.pass(2 * time.Millisecond) {
			s.expect(s.Now()-began < 2*time.Second, "hardly any call has been refused")
			s.perform(s.newSession(door), testservice.Task{Path: []string{hot.address}, Fan: 4, CalleeWork: 4 * time.Millisecond, Ending: testservice.AfterCalls})
			others = append(others, s.perform(s.newSession(door), testservice.Task{Path: []string{neighbour.address}, Fan: 1, Ending: testservice.AfterCalls}))
		}
		overloaded := func() (groups []grid.GroupID) {
			for _, g := range s.gateways {
				groups = slices.AppendSeq(groups, maps.Keys(g.router.Overloaded()))
			}
			return slices.Compact(groups)
		}
		s.expect(slices.Equal(overloaded(), []grid.GroupID{1}), "the overloaded groups are %v", overloaded())
		for _, c := range others {
			s.expect(s.outcomeOf(c).status == grid.Replied && c.attempts == 1, "a call that leads elsewhere took %d attempts", c.attempts)
		}
		s.await(waitLimit, func() string { return unless(len(overloaded()) == 0, "the overload has not ended") })
	})
}
