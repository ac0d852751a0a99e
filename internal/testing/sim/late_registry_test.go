package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// S561: a registry that is many seconds behind answers each group once in so long. Its answer let a freeze begin, and the seal waited for the next.
func TestNoServiceIsFrozenOnTheWordOfARegistryThatIsFarBehind(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		id, allowFreeze := s.checkWithout(mover, s.follower(s.groups[1])) // waiting for that one lets the last answer grow old
		answeredAt, registry, source := s.Now()-time.Second, s.registry.leader().id, s.groups[0].leader().id
		s.sever(func(from, to grid.NodeID) bool {
			if from == registry && to == source && s.Now() > answeredAt+8*time.Second {
				answeredAt = s.Now()
			}
			return from.Group == grid.Registry && to.Group == 0 && s.Now() > answeredAt+2*time.Millisecond
		})
		allowFreeze()
		for range 50 {
			s.expectServed(mover, testservice.Task{Writes: 1}, 100*time.Millisecond)
			s.pass(500 * time.Millisecond)
		}
		s.MendAll()
		s.expectDone(id)
	})
}
