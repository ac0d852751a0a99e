package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// S1201. The only replica with a whole machine can't reach another group. It gets one try, and hands the lead on.
func TestSlowLeadersDoNotKeepHandingOverToOneThatIsCutOff(t *testing.T) {
	scenario(t, calm(2, 7), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		defer s.keepCalling(services[1], 200*time.Millisecond, relayAndWait(services[0], 1))()
		s.pass(40 * time.Second) // until the first election is forgotten
		fast := s.follower(g)
		defer s.sever(func(from, to grid.NodeID) bool { return from.Group == 0 && to == fast.id })()
		for _, m := range except(g.members, fast) {
			m.hardware = throttled
		}
		s.pass(50 * time.Second)
		s.expect(s.handOvers() == 2 && g.leader() != fast, "the lead was handed over %d times", s.handOvers())
	})
}
