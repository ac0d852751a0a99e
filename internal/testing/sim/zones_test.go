package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestLeadersLeaveALostZoneAndComeBackToIt(t *testing.T) {
	shape := calm(2, 7)
	shape.zoning = zoning{3, "a"}
	scenario(t, shape, func(s *simulation) {
		strayLeader := func() string {
			for _, g := range s.allGroups() {
				if m := g.leader(); m == nil || !shape.preferred(m.id) {
					return fmt.Sprint("group ", g.id, " is not led from the preferred zone")
				}
			}
			return ""
		}
		services := s.deployOn(0, 1)
		s.fill(services[0], 500_000)
		s.awaitCalls()
		s.await(waitLimit, strayLeader)
		move := s.startMove(services[0], 1)
		mend := s.sever(func(from, to grid.NodeID) bool {
			lost := func(id grid.NodeID) bool { return id.Group != grid.Gateways && shape.preferred(id) }
			return lost(from) != lost(to)
		})
		for end := s.Now() + 10*time.Second; s.Now() < end; s.pass(50 * time.Millisecond) {
			began := s.Now()
			s.outcomeOf(s.ask(services[1], relay(services[0], 1)))
			s.expect(s.Now()-began < 2*time.Second, "a call has waited %v", s.Now()-began)
		}
		s.expectDone(move)
		mend()
		s.await(waitLimit, strayLeader)
	})
}
