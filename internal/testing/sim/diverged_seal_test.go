package sim

import (
	"testing"
	"time"

	"meridian/internal/testing/sim/testservice"
)

// S603: the leader logs the seal before it learns that it has diverged.
func TestALeaderThatDivergesAtTheFreezeDoesNotAbortTheMove(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[0]
		leader := g.leader()
		s.fill(mover, 100<<10)
		s.awaitCalls()
		defer s.keepCalling(mover, 200*time.Microsecond, testservice.Task{})()
		id := s.startMove(mover, 1)
		s.atPhase(phaseChecked, s.groups[1], time.Second, func(*sighting) {
			s.diverge(leader)
			s.repairAfter(100*time.Millisecond, s.cutOff(except(g.members, leader)[0])) // so that it isn't outvoted at once
		})
		m := s.endOf(id)
		leader.disarm()
		s.needs(s.reached["replica diverged"] == 1)
		s.expect(m.AbortReason == "", "the move was aborted: %s", m.AbortReason)
	})
}
