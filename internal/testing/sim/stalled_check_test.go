package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// The leader loses its links to two of five just after it has logged that a majority has the copy. One of the others can't reach the source.
func TestALeaderThatHearsTooFewVerifiersGivesWay(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		leader := g.leader()
		followers := except(g.members, leader)
		s.cutFromOtherGroups(followers[0])
		s.pass(time.Second)
		s.watch.ambushes = append(s.watch.ambushes, &ambush{phaseCopied, func(*sighting) bool {
			s.sever(func(from, to grid.NodeID) bool {
				return from == leader.id && among(followers[2:], to) || to == leader.id && among(followers[2:], from)
			})
			return true
		}})
		s.move(mover, g.id)
	})
}
