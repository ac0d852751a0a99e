package sim

import (
	"testing"
	"time"
)

// Two replicas of seven can't reach the source. The others have their copies at once, but no leader lasts for 10 s.
func TestAMoveGoesOnWithoutALateReplicaThoughLeadersKeepChanging(t *testing.T) {
	story(t, calm(2, 7), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		mend := s.cutFromSource(except(g.members, g.leader())[:2]...)
		id := s.startMove(mover, 1)
		for range 6 {
			s.pass(4 * time.Second)
			leader := s.awaitLeader(g)
			leader.kill()
			s.pass(3 * time.Second)
			leader.start()
		}
		s.expectDone(id)
		mend()
	})
}
