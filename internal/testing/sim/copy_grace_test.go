package sim

import (
	"fmt"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// Two or three replicas of seven can't reach the source. The others have their copies at once, but no leader lasts for 10 s.
func TestAMoveGoesOnWithoutALateReplicaThoughLeadersKeepChanging(t *testing.T) {
	for _, late := range []int{2, 3} {
		t.Run(fmt.Sprint(late, " late"), func(t *testing.T) {
			scenario(t, calm(2, 7), func(s *simulation) {
				mover, g := s.deployOn(0)[0], s.groups[1]
				s.fill(mover, 100<<10)
				s.awaitCalls()
				mend := s.cutFromSource(except(g.members, g.leader())[:late]...)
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
		})
	}
}

// S410: a copy by rounds has two steps, and a replica that can't reach the source was waited for at both. The group can't spare three.
func TestAMoveWaitsOnlyOnceForAReplicaThatFetchesNothing(t *testing.T) {
	shape := calm(2, 7)
	shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(8 << 10) }
	scenario(t, shape, func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		mend := s.cutFromSource(except(g.members, g.leader())[:3]...)
		began, grace := s.Now(), s.newLimits().Replica.CopyGrace.Get()
		id := s.startMove(mover, 1)
		s.awaitPhase(id, phaseCommitted)
		took := s.Now() - began
		s.expect(grace <= took && took < grace*3/2, "the move took %v, with a grace of %v", took, grace)
		s.expectDone(id)
		mend()
	})
}

func TestAMoveDoesNotWaitForReplicasThatItsGroupCanSpare(t *testing.T) {
	shape := calm(2, 7)
	shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(8 << 10) }
	scenario(t, shape, func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		followers := except(g.members, g.leader())
		mend, began := s.cutFromSource(followers[:2]...), s.Now()
		s.move(mover, 1)
		s.say("the move took %v", s.Now()-began)
		s.expect(s.Now()-began < time.Second, "the move took %v", s.Now()-began)
		resume := s.pause(followers[2]) // which is the slack
		s.expectServed(mover, testservice.Task{Writes: 1}, 100*time.Millisecond)
		resume()
		mend()
	})
}

func TestALargeCopyDoesNotWaitLongForItsDestinationsLeaderAlone(t *testing.T) {
	shape := calm(2, 7)
	shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(8 << 10) }
	scenario(t, shape, func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		mend, began := s.cutFromSource(g.leader()), s.Now()
		s.move(mover, 1)
		s.expect(s.Now()-began < 2*s.newLimits().Replica.LeaderGrace.Get(), "the move took %v", s.Now()-began)
		s.expectServed(mover, testservice.Task{Writes: 1}, 100*time.Millisecond)
		mend()
	})
}

// Each of two sources is out of the reach of two replicas, for longer than either move takes.
func TestTwoMovesDoNotLeaveAMajorityBehindBetweenThem(t *testing.T) {
	scenario(t, calm(3, 7), func(s *simulation) {
		services, g := s.deployOn(0, 2, 1), s.groups[1]
		resident, followers, order := services[2], except(g.members, g.leader()), new(apiv1.OrderRequest)
		for i := range 2 {
			s.fill(services[i], 100<<10)
			order.Moves = append(order.Moves, to(services[i], g.id))
		}
		s.awaitCalls()
		for i, source := range []grid.GroupID{0, 2} {
			s.After(3*time.Second, s.sever(func(from, to grid.NodeID) bool { return among(followers[2*i:][:2], from) && to.Group == source }))
		}
		before := len(s.clients.outcomes)
		stop := s.keepCalling(resident, 20*time.Millisecond, testservice.Task{})
		s.give(order)
		s.awaitMoves(waitLimit)
		stop()
		s.awaitCalls()
		s.expect(s.longestWait(resident, before) < 100*time.Millisecond, "a bystander waited %v", s.longestWait(resident, before))
	})
}
