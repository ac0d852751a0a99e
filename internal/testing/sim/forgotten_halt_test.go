package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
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

// After a rollout, two replicas lose their disks in turn, and each asks its group about rollouts in a frame that is lost.
// Then the third comes back empty, on the old program.
func TestAReplicaOfTheOldBuildSwitchesThoughItsPeersHaveForgottenTheHalt(t *testing.T) {
	if knownbug.Open(t, "S5290", `it is still on the old build`) {
		return
	}
	scenario(t, calm(2, 3), func(s *simulation) {
		g := s.groups[0]
		last := g.members[2]
		s.underLoad(time.Minute, s.rollOut)
		s.pass(3 * time.Second) // for the gossip to end
		cut := s.Cut(func(_, _ grid.NodeID) bool { return true })
		cut.Only = grid.FrameUpgrade
		for _, m := range except(g.members, last) {
			s.wipe(m)
			m.installed.build = s.ordered
			m.start()
			s.await(waitLimit, s.unreadyReplicas)
			s.pass(3 * time.Second)
		}
		s.Mend(cut)
		s.pass(10 * time.Second)
		s.wipe(last)
		last.installed.build = build{}
		last.start()
		s.pass(time.Minute)
		s.expect(last.installed.build == s.ordered, "it is still on the old build, and knows: %v", last.agent.Latest())
	})
}
