package sim

import (
	"testing"
	"time"

	"meridian/internal/grid"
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

// A leader that lacks a copy hands over to one that has it. The two rules passed the lead back and forth, and each new
// leader reported progress, so a move that could not be verified was never aborted.
func TestALeaderThatIsDeniedCPUTimeDoesNotHandOverToOneThatLacksACopy(t *testing.T) {
	story(t, calm(2, 5), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 200<<10)
		s.awaitCalls()
		spared := except(g.members, g.leader())[0]
		defer s.sever(func(from, to grid.NodeID) bool { return from.Group == 0 && to == spared.id })()
		var mend func()
		s.when(phaseCopying, func(*sighting) { s.After(time.Second, func() { mend = s.cutLinks(grid.Registry, 0) }) })
		s.awaitPhase(s.startMove(mover, 1), phaseChecked)
		for _, m := range except(g.members, spared) {
			m.cpu.denied = 0.9
		}
		s.pass(15 * time.Second)
		s.expect(s.reached["event: leadership handed over"] == 0, "the lead was handed over %d times", s.reached["event: leadership handed over"])
		mend()
	})
}
