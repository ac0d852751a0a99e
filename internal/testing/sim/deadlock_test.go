package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// A minority returns from a cut, and is told to fetch a state. The leader dies before the others have heard of its
// last commit, and they are too few to commit anything. The state that is needed was once as of that commit. It is now
// as of the stable index, so the scenario passes even if no follower tells its leader of a commit.
func TestACommitThatOnlyReplicasWithoutAStateKnowIsShared(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed+1), func(t *testing.T) { loseLeaderOfStatelessMinority(t, seed+1) })
	}
}

func loseLeaderOfStatelessMinority(t *testing.T, seed uint64) {
	shape := calm(1, 7)
	shape.tuning = shortLog
	scenarioWithSeed(t, seed, shape, func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		leader := g.leader()
		followers := except(g.members, leader)
		laggards, current := followers[:3], followers[3:]
		among := func(members []*member, id grid.NodeID) bool {
			return slices.ContainsFunc(members, func(m *member) bool { return m.id == id })
		}
		mend := s.sever(func(from, to grid.NodeID) bool { return among(laggards, from) || among(laggards, to) })
		for range 200 {
			s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		}
		s.pass(3 * time.Second) // for the log to be truncated

		// The followers that are current take one more entry, and hear nothing from the leader after it.
		deaf := false
		before := leader.applied
		s.Tap = func(grid.NodeID, grid.NodeID, []byte) {
			deaf = deaf || leader.replica != nil && leader.replica.Holdings().Commit > before
		}
		mendDeafness := s.sever(func(from, to grid.NodeID) bool { return deaf && from == leader.id && among(current, to) })
		s.ask(keeper, testservice.Task{Writes: 1})
		for leader.applied == before {
			s.pass(100 * time.Microsecond)
		}
		mend()
		for s.reached["event: catch-up begun"] < len(laggards) {
			s.pass(100 * time.Microsecond)
		}
		for _, m := range current {
			s.expect(m.applied < leader.applied, "%v has heard of the last commit", m.id)
		}
		leader.cutPower()
		mendDeafness()

		late := s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		s.expect(late.waited < 5*time.Second, "the call waited %v", late.waited)
	})
}
