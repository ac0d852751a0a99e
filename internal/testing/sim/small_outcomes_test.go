package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// The caller has moved, and its old owner dies with five outcomes that it has yet to forward. Their copies are small, so the callee
// has them in the caller's record, and each later call must leave them there.
func TestSmallOutcomesOutliveTheGroupThatWasForwardingThem(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(2, 0)
		caller, callee := services[0], services[1]
		calleeHears := s.cutLinks(grid.Registry, 0)
		s.move(caller, 1)
		defer s.cutLinks(2, 1)()
		s.outcomeOf(s.ask(caller, relay(callee, 5)))
		s.expectEvent("forwarded")
		s.pass(time.Second) // until the callee's group has been told that it needn't send them again
		s.killGroup(s.groups[2])
		calleeHears()
		s.groups = s.groups[:s.retireDead().id]
		s.readDiaries()
		heard := s.heard(caller, grid.Replied, "") + s.heard(caller, grid.Rejected, testservice.AsAsked) // the callee rejects one call in 16
		s.expect(heard == 5, "%d of the callee's 5 outcomes have arrived", heard)
		s.expect(s.reached["event: outcome sent again from its copy"] >= 5, "the callee has not sent its copies")
	})
}
