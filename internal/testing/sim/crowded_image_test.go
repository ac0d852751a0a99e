package sim

import (
	"testing"
	"time"
)

// S1592: for a peer's catch-up the other follower cut a checkpoint that could never fit, and then no majority had space for a slice.
func TestTwoFullGroupsDrainThoughAReplicaOfEachWantsAState(t *testing.T) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		s.After(5*time.Second, func() {
			for _, g := range s.groups {
				s.wipe(except(g.members, g.leader())[0])()
			}
		})
		s.fillBetween(150)
		s.expectEvent("catch-up done")
	})
}
