package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// The leader has lost its links to two of five, and one of the others is full. Any other leader would have four disks with space.
func TestALeaderThatHearsTooFewRoomyDisksGivesWay(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		leader := g.leader()
		followers := except(g.members, leader)
		s.sever(func(from, to grid.NodeID) bool { return from == leader.id && among(followers[2:], to) })
		s.leaveSpace(followers[:1], 0, 32)
		s.pass(30 * time.Second)
		s.move(mover, g.id)
	})
}

// Followers that still hear their leader ask for no votes, so nobody hears of them unasked. In a group of three only the full
// one can lead. The disk fills first, so the leader gives way while it holds its entries, and nothing is refused.
func TestALeaderGivesWayForSpaceHoweverItsLinksAreCut(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5, 7} {
		for _, way := range []string{"from", "to", "from and to"} {
			t.Run(fmt.Sprintf("%d replicas, %s it", replicas, way), func(t *testing.T) {
				scenario(t, calm(2, replicas), func(s *simulation) {
					mover, g := s.deployOn(0)[0], s.groups[1]
					leader := g.leader()
					followers := except(g.members, leader)
					s.leaveSpace(followers[:1], 0, 32)
					s.pass(3 * time.Second)
					far, before := followers[replicas/2:], s.reached["event: leadership handed over"]
					s.sever(func(from, to grid.NodeID) bool {
						return way != "to" && from == leader.id && among(far, to) || way != "from" && to == leader.id && among(far, from)
					})
					s.pass(time.Second)
					s.move(mover, g.id)
					s.pass(20 * time.Second)
					times := s.reached["event: leadership handed over"] - before
					s.expect(times == 1, "the lead was handed over %d times", times)
				})
			})
		}
	}
}

// No follower would do better, and each new leader would hold up calls while it waited for the silent.
func TestALeaderKeepsTheLeadIfTheDisksThatItDoesNotHearAreNoHelp(t *testing.T) {
	t.Parallel()
	for _, others := range []string{"dead", "full"} {
		t.Run(others, func(t *testing.T) {
			scenario(t, calm(1, 5), func(s *simulation) {
				service, g := s.deployOn(0)[0], s.groups[0]
				leader := g.leader()
				followers := except(g.members, leader)
				defer s.leaveSpace(followers[:1], 0, 32)()
				if others == "dead" {
					followers[2].kill()
					followers[3].kill()
				} else {
					defer s.leaveSpace(followers[2:], 0, 32)()
					s.sever(func(from, to grid.NodeID) bool { return from == leader.id && among(followers[2:], to) })
				}
				s.pass(10 * time.Second)
				for range 30 {
					o := s.outcomeOf(s.ask(service, testservice.Task{}))
					s.expect(o.waited < time.Second, "a call has waited %v", o.waited)
					s.pass(time.Second)
					s.expect(g.leader() == leader, "it gave way")
				}
			})
		})
	}
}

// The only follower that the leader hears has too little of its reserve left to lead.
func TestALeaderThatHearsOnlyVeryFullDisksGivesWay(t *testing.T) {
	if knownbug.Open(t, "S176", `aborted: the disks of group 1`) {
		return
	}
	scenario(t, calm(2, 3), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		leader := g.leader()
		followers := except(g.members, leader)
		s.sever(func(from, to grid.NodeID) bool { return from == leader.id && to == followers[1].id })
		s.leaveSpace(followers[:1], 0, 12)
		s.pass(30 * time.Second)
		s.move(mover, g.id)
	})
}
