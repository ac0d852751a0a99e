package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// Streams run from leader to leader. Only that one link is cut, so each leader is still answered by the other's followers.
func TestOneCutLinkBetweenTwoLeadersDoesNotPartTheirGroups(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 7} {
		for name, cut := range map[string]struct{ there, back bool }{"both ways": {true, true}, "there": {true, false}, "back": {false, true}} {
			t.Run(fmt.Sprint(replicas, " replicas, ", name), func(t *testing.T) {
				scenario(t, calm(2, replicas), func(s *simulation) {
					services := s.deployOn(0, 1)
					task := relayAndWait(services[1], 1)
					s.outcomeOf(s.ask(services[0], task))
					s.pass(3 * time.Second)

					a, b := s.groups[0].leader().id, s.groups[1].leader().id
					s.Cut(func(from, to grid.NodeID) bool {
						return cut.there && from == a && to == b || cut.back && from == b && to == a
					})
					o := s.outcomeOf(s.ask(services[0], task))
					s.expect(o.waited < 3*time.Second, "the call waited %v", o.waited)

					elections := s.reached["event: elected"]
					for range 20 {
						s.outcomeOf(s.ask(services[0], task))
						s.pass(500 * time.Millisecond)
					}
					s.expect(s.reached["event: elected"] <= elections+1, "the leaders keep changing")
				})
			})
		}
	}
}

// The callee's leader hears all that the caller's group sends, so that group never seems silent to it.
func TestALeaderThatAnotherGroupCannotHearGivesWay(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		task := relayAndWait(services[1], 1)
		s.outcomeOf(s.ask(services[0], task))
		s.pass(3 * time.Second)

		mute, other := s.groups[1].leader().id, s.groups[0].leader().id
		s.Cut(func(from, to grid.NodeID) bool { return from == mute && to.Group == other.Group })
		o := s.outcomeOf(s.ask(services[0], task))
		s.expect(o.waited < 3*time.Second, "the call waited %v", o.waited)
		s.expect(s.groups[0].leader().id == other, "the leader whose links were sound gave way")
	})
}

// The first of the followers has a full disk, so it hands the lead straight back.
func TestALeaderThatCannotReachAnotherGroupDoesNotAlwaysGiveWayToTheSameFollower(t *testing.T) {
	scenario(t, cramped(2, 5), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		stranded, full := g.members[0], g.members[1]
		s.await(waitLimit, func() string {
			if leader := g.leader(); leader != nil && leader != stranded {
				leader.replica.HandOver(func() {})
				s.pass(time.Second)
			}
			return unless(g.leader() == stranded, "the first replica doesn't lead")
		})
		s.untilOver(s.leaveSpace([]*member{full}, 0, 1))
		s.pass(2 * time.Second)
		s.Cut(func(from, to grid.NodeID) bool {
			return from == stranded.id && to.Group == 0 || to == stranded.id && from.Group == 0
		})
		s.outcomeOf(s.ask(services[0], relayAndWait(services[1], 1)))
	})
}

// No follower of either group reaches the other's leader, so both leaders have to give way.
func TestLeadersGiveWayThoughNoFollowerReachesTheOtherLeader(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		task := relayAndWait(services[1], 1)
		s.outcomeOf(s.ask(services[0], task))
		s.pass(3 * time.Second)

		a, b := s.groups[0].leader().id, s.groups[1].leader().id
		s.Cut(func(from, to grid.NodeID) bool { return from == a && to.Group == 1 || from == b && to.Group == 0 })
		o := s.outcomeOf(s.ask(services[0], task))
		s.expect(o.waited < 6*time.Second, "the call waited %v", o.waited)
	})
}

// The only replica with a whole machine reaches just the leader and one with no space. It commits nothing, and gives the lead back.
func TestALeaderThatIsDeniedCPUTimeDoesNotKeepHandingOverToOneThatCommitsNothing(t *testing.T) {
	scenario(t, cramped(1, 5), func(s *simulation) {
		defer s.keepCalling(s.deployOn(0)[0], 50*time.Millisecond, testservice.Task{})()
		g := s.groups[0]
		followers := except(g.members, g.leader())
		spared, full, far := followers[0], followers[1], followers[2:]
		s.untilOver(s.takeAllSpace(full))
		s.Cut(func(from, to grid.NodeID) bool {
			return from == spared.id && among(far, to) || to == spared.id && among(far, from)
		})
		s.pass(10 * time.Second)
		for _, m := range except(g.members, spared) {
			m.hardware = throttled
		}
		s.pass(40 * time.Second)
		n := s.reached["event: leader that commits nothing gave way"]
		s.expect(n == 1, "the lead was given back %d times", n)
	})
}
