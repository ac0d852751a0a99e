package sim

import (
	"testing"
	"time"

	"meridian/internal/testing/sim/testservice"
)

// S601: a move stayed committed for three minutes, for a replica that was chasing its group and had no space for a state.
func TestNoMoveWaitsForAChasingReplicaWhoseDiskIsFull(t *testing.T) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		follower := except(g.members, g.leader())[0]
		defer s.keepCalling(services[1], 20*time.Millisecond, testservice.Task{})()
		for i := range 2 {
			s.await(waitLimit, s.unreadyReplicas)
			s.diverge(follower)
			s.await(waitLimit, func() string {
				return unless(s.reached["event: catch-up begun"] > i, "the follower is not being rebuilt")
			})
		}
		defer s.takeAllSpace(follower)()
		s.pass(5 * time.Second)
		s.moveSurely(services[0], g.id)
		s.expect(!follower.replica.Health().Ready, "the follower has got its state")
	})
}
