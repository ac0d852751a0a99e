package sim

import (
	"errors"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// strand cuts a group's leader and the second gateway off from all else, and pauses both. When they are resumed, they
// still take that replica for the leader.
func (s *simulation) strand(g *group) (old *member, mend func()) {
	old, gateway := g.leader(), s.gateways[1]
	near := func(n grid.NodeID) bool { return n == old.id || n == gateway.id }
	old.life.Pause()
	gateway.life.Pause()
	return old, s.sever(func(a, b grid.NodeID) bool { return near(a) != near(b) })
}

func TestADeposedLeaderBeginsNoExport(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		old, mend := s.strand(g)
		s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		s.gateways[1].life.Resume()
		old.life.Resume()
		var report *control.Report
		question := &control.Question{Kind: &control.Question_Export{Export: &control.ExportQuestion{Service: 1}}}
		old.replica.Ask(question, func(r *control.Report) { report = r })
		s.await(waitLimit, func() string { return unless(report != nil, "the question has no answer") })
		s.expect(report.Export == nil, "a deposed leader has begun an export")
		mend()
	})
}

// The leader wakes at various moments of the lookup, so that at some the question is waiting for it.
func TestADeposedLeaderOfTheRegistryDeniesNoAddress(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 450 * time.Millisecond} {
		t.Run(delay.String(), func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				s.deployOn(0)
				s.gateways[1].router.Meet(grid.Registry)
				s.pass(time.Second)
				old, mend := s.strand(s.registry)
				both := s.gateways
				s.gateways = both[:1] // the operator picks any
				created := s.deployOn(0)[0]
				s.gateways = both
				s.gateways[1].life.Resume()
				s.After(delay, old.life.Resume)
				var failure error
				s.gateways[1].router.Resolve(created.address, 3*time.Second, func(_ *control.Row, err error) { failure = err })
				s.await(waitLimit, func() string { return unless(failure != nil, "the lookup has not ended") })
				s.expect(errors.Is(failure, router.ErrTimeout), "the lookup of a deployed address ended with: %v", failure)
				mend()
			})
		})
	}
}
