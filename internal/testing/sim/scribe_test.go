package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// A follower that is catching up is never made scribe, so it hears from the same one for as long as the load lasts.
func TestAFollowerDoesNotWaitForATranscriptThatItHadNoRoomFor(t *testing.T) {
	shape, noRoom := calm(1, 3), false
	shape.limits = func(l *limits.Set) {
		if noRoom {
			l.Replica.MaxTranscriptBytes.Set(1)
		}
	}
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.ScribeAbove = 0
		return t
	}
	scenario(t, shape, func(s *simulation) {
		stop := s.keepCalling(s.deployOn(0)[0], 5*time.Millisecond, testservice.Task{Writes: 1})
		s.expectEvent("read a transcript")
		follower := s.follower(s.groups[0])
		restart := s.killOne(follower)
		s.pass(time.Second)
		noRoom = true
		restart()
		s.await(2*time.Second, s.unreadyReplicas)
		stop()
	})
}

// Each pair of a group of five diverges in one entry, while a scribe is named. So these are the leader with the scribe,
// either of them with another follower, and two other followers.
func TestAnyTwoReplicasThatDivergeInOneEntryAreOutvoted(t *testing.T) {
	t.Parallel()
	shape := calm(1, 5)
	shape.limits = func(l *limits.Set) { l.Replica.ScribeTerm.Set(2 * time.Second) }
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.ScribeAbove = 0
		return t
	}
	for second := range 5 {
		for first := range second {
			t.Run(fmt.Sprint(first, " and ", second), func(t *testing.T) {
				scenario(t, shape, func(s *simulation) {
					keeper, g := s.deployOn(0)[0], s.groups[0]
					stop := s.keepCalling(keeper, 5*time.Millisecond, testservice.Task{Writes: 1})
					s.expectEvent("read a transcript")
					stop()
					s.awaitCalls()
					s.pass(100 * time.Millisecond) // until all have applied those calls

					a, b := g.members[first], g.members[second]
					a.stray.armed, b.stray.armed = true, true
					if a != g.leader() && b != g.leader() && !a.mayBeScribeOf(a.applied) && !b.mayBeScribeOf(b.applied) {
						// They run a handler only if no transcript comes.
						s.repairAfter(200*time.Millisecond, s.sever(func(from, to grid.NodeID) bool {
							return (to == a.id || to == b.id) && from != g.leader().id
						}))
					}
					s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
					s.await(waitLimit, func() string { return unless(!a.stray.armed && !b.stray.armed, "one has not diverged") })
					s.expect(a.stray.since == b.stray.since, "they have diverged in different entries")
					stop = s.keepCalling(keeper, 5*time.Millisecond, testservice.Task{Writes: 1})
					s.await(waitLimit, s.unreadyReplicas)
					stop()
					s.expect(s.reached["event: diverged"] == 2, "%d replicas were outvoted", s.reached["event: diverged"])
				})
			})
		}
	}
}

// The follower gets the entry late, so any transcript is there before it. The check of every trace finds it if it reads the scribe's.
func TestAScribeThatGoesWrongAloneMisleadsNoFollower(t *testing.T) {
	shape := calm(1, 7)
	shape.limits = func(l *limits.Set) { l.Replica.ScribeTerm.Set(2 * time.Second) }
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.ScribeAbove = 0
		return t
	}
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		stop := s.keepCalling(c, 5*time.Millisecond, testservice.Task{Writes: 1})
		s.expectEvent("read a transcript")
		stop()
		s.awaitCalls()
		s.pass(100 * time.Millisecond) // until all have applied those calls

		leader := g.leader()
		followers := except(g.members, leader)
		i := slices.IndexFunc(followers, func(m *member) bool { return m.mayBeScribeOf(m.applied) })
		s.expect(i >= 0, "the group has no scribe")
		late := followers[(i+len(followers)-1)%len(followers)] // the last that would be summoned
		mend := s.sever(func(from, to grid.NodeID) bool { return from == leader.id && to == late.id })
		followers[i].stray = stray{armed: true}
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		s.pass(50 * time.Millisecond)
		mend()
		s.outvote(c)
		s.expect(s.reached["replica diverged"] == 1, "%d replicas have diverged", s.reached["replica diverged"])
	})
}
