package sim

import (
	"testing"
	"time"

	"meridian/internal/testing/sim/simdisk"
)

// S120: a replica measures its credit on the lane that applies entries. Both followers' disks fill while one of them applies nothing.
func TestAGroupDoesNotGrowOnTheOldCreditOfAReplicaThatIsHeldUp(t *testing.T) {
	scenario(t, cramped(1, 3), func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		followers := except(g.members, g.leader())
		s.pass(2 * time.Second)
		resume := s.slowApplying(followers[0])
		for _, m := range followers {
			m.fill(0, 32)
		}
		stop := s.keepCalling(services[0], 30*time.Millisecond, hoard)
		s.pass(4 * time.Second)
		stop()
		resume()
		s.pass(10 * time.Second)
		s.expectToCheckpointAndRead(services[0], services[1], &group{members: []*member{g.leader()}})
		for _, m := range g.members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}
