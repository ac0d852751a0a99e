package sim

import (
	"testing"
	"time"

	"meridian/internal/grid"
	"meridian/internal/knownbug"
)

// The leader has lost its links to two of five, and one of the others is full. Any other leader would have four disks with space.
func TestALeaderThatHearsTooFewRoomyDisksGivesWay(t *testing.T) {
	if knownbug.Open(t, "S176", `aborted: the disks of group 1`) {
		return
	}
	story(t, calm(2, 5), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		leader := g.leader()
		followers := except(g.members, leader)
		s.sever(func(from, to grid.NodeID) bool { return from == leader.id && among(followers[2:], to) })
		s.leaveSpace(followers[:1], 0, 32)
		s.pass(30 * time.Second)
		s.move(mover, g.id)
	})
}
