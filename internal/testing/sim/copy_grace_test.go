package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
)

// Two replicas of seven can't reach the source. The others have their copies at once, but no leader lasts for 10 s.
func TestAMoveGoesOnWithoutALateReplicaThoughLeadersKeepChanging(t *testing.T) {
	scenario(t, calm(2, 7), func(s *simulation) {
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

// S410: a copy by rounds has two steps, and a replica that can't reach the source was waited for at both.
func TestAMoveWaitsOnlyOnceForAReplicaThatFetchesNothing(t *testing.T) {
	shape := calm(2, 7)
	shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(8 << 10) }
	scenario(t, shape, func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		mend := s.cutFromSource(except(g.members, g.leader())[0])
		began, grace := s.Now(), s.newLimits().Replica.CopyGrace.Get()
		id := s.startMove(mover, 1)
		s.awaitPhase(id, phaseCommitted)
		took := s.Now() - began
		s.expect(grace <= took && took < grace*3/2, "the move took %v, with a grace of %v", took, grace)
		s.expectDone(id)
		mend()
	})
}
