package sim

import (
	"testing"
	"time"
)

// S604: only a group's own replicas are believed on where it has halted, so each new disk must learn that from the others.
func TestAReplicaOnAnOldBuildFollowsThoughAllDisksHaveBeenReplacedSinceTheRollout(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.deployOn(0)
		s.rollOut()
		s.pass(5 * time.Second) // until nobody speaks of it any more
		g := s.groups[0]
		for i, m := range g.members {
			start := s.wipe(m)
			if m.installed.build = s.ordered; i == len(g.members)-1 {
				m.installed.build = g.founded
			}
			start()
			s.await(waitLimit, s.unreadyReplicas)
			s.pass(100 * time.Millisecond)
		}
	})
}
