package sim

import (
	"testing"

	"meridian/internal/testing/sim/testservice"
)

// S460. Full disks hold up the work that a deferred reply waits for. Its record must not fill the service meanwhile.
func TestAServiceThatIsFullOfOutcomesAnswersAReadOnFullDisks(t *testing.T) {
	shape := calm(1, 3)
	shape.drawn.values = map[string]int64{"Host.MaxSavedBytes": 1, "Replica.ReserveBytes": 32 << 20}
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		waiting := s.ask(c, testservice.Task{Ending: testservice.Never})
		s.await(waitLimit, func() string { return unless(s.handled[callID{waiting.session.name, 1}], "the call has not run") })
		defer s.leaveSpace(g.members, 0, 32)()
		s.expectReads(g, nil)
	})
}
