package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// Each pair of a group of five diverges in one entry.
func TestAnyTwoReplicasThatDivergeInOneEntryAreOutvoted(t *testing.T) {
	t.Parallel()
	shape := calm(1, 5)
	for second := range 5 {
		for first := range second {
			t.Run(fmt.Sprint(first, " and ", second), func(t *testing.T) {
				scenario(t, shape, func(s *simulation) {
					keeper, g := s.deployOn(0)[0], s.groups[0]
					stop := s.keepCalling(keeper, 5*time.Millisecond, testservice.Task{Writes: 1})
					s.pass(time.Second)
					stop()
					s.awaitCalls()
					s.pass(100 * time.Millisecond) // until all have applied those calls

					a, b := g.members[first], g.members[second]
					a.stray.armed, b.stray.armed = true, true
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

// One follower gets the entry late, after another has gone wrong in it.
func TestAFollowerThatGoesWrongAloneMisleadsNoOther(t *testing.T) {
	shape := calm(1, 7)
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		stop := s.keepCalling(c, 5*time.Millisecond, testservice.Task{Writes: 1})
		s.pass(time.Second)
		stop()
		s.awaitCalls()
		s.pass(100 * time.Millisecond) // until all have applied those calls

		leader := g.leader()
		followers := except(g.members, leader)
		late := followers[1]
		mend := s.sever(func(from, to grid.NodeID) bool { return from == leader.id && to == late.id })
		followers[0].stray = stray{armed: true}
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		s.pass(50 * time.Millisecond)
		mend()
		s.outvote(c)
		s.expect(s.reached["replica diverged"] == 1, "%d replicas have diverged", s.reached["replica diverged"])
	})
}
