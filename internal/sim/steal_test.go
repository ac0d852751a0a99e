package sim

import (
	"testing"
	"time"

	"meridian/internal/sim/witness"
)

func TestALeaderThatIsDeniedCPUTimeHandsOverOnlyToOneThatIsNot(t *testing.T) {
	story(t, calm(1, 5), func(s *simulation) {
		defer s.keepCalling(s.deployOn(0)[0], 20*time.Millisecond, witness.Task{Keys: 10, Writes: 1})()
		g := s.groups[0]
		first := g.leader()
		for _, m := range g.members {
			m.cpu.denied = 0.9
		}
		s.pass(20 * time.Second)
		s.expect(g.leader() == first, "it handed over, though all its followers are denied as much")
		spared := g.members[(first.id.Index+2)%5]
		spared.cpu.denied = 0
		s.await(patience, func() string { return unless(g.leader() == spared, "the replica with a whole machine doesn't lead") })
	})
}
