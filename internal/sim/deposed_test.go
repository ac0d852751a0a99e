package sim

import (
	"errors"
	"testing"
	"time"

	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/router"
	"meridian/internal/sim/witness"
)

// strand cuts a group's leader and the second gateway off from all else, and has both sleep until wake is called. They
// then still take that replica for the leader.
func (s *simulation) strand(g *group) (wake, mend func()) {
	old, gateway := g.leader(), s.gateways[1]
	near := func(n grid.NodeID) bool { return n == old.id || n == grid.NodeID{Group: grid.Gateways, Index: 1} }
	mend = s.sever(func(a, b grid.NodeID) bool { return near(a) != near(b) })
	old.life.Pause()
	gateway.life.Pause()
	return func() {
		old.life.Resume()
		gateway.life.Resume()
	}, mend
}

func TestADeposedLeaderBeginsNoExport(t *testing.T) {
	story(t, calm(1, 3), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		s.outcomeOf(s.ask(keeper, witness.Task{Writes: 1}))
		old := g.leader()
		wake, mend := s.strand(g)
		s.outcomeOf(s.ask(keeper, witness.Task{Writes: 1}))
		wake()
		var report *control.Report
		question := &control.Question{Kind: &control.Question_Export{Export: &control.ExportQuestion{Service: 1}}}
		old.replica.Ask(question, func(r *control.Report) { report = r })
		s.await(patience, func() string { return unless(report != nil, "the question has no answer") })
		s.expect(report.Export == nil, "a deposed leader has begun an export")
		mend()
	})
}

func TestADeposedLeaderOfTheRegistryDeniesNoAddress(t *testing.T) {
	story(t, calm(1, 3), func(s *simulation) {
		s.deployOn(0)
		s.pass(time.Second)
		wake, mend := s.strand(s.registry)
		created := s.deployOn(0)[0]
		wake()
		var failure error
		s.gateways[1].router.Resolve(created.address, 3*time.Second, func(_ *control.Row, err error) { failure = err })
		s.await(patience, func() string { return unless(failure != nil, "the lookup has not ended") })
		s.expect(errors.Is(failure, router.ErrTimeout), "the lookup of a deployed address ended with: %v", failure)
		mend()
	})
}
