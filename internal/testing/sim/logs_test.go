package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// P823.
func TestADeposedLeaderKeepsItsServicesLogs(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		former := g.leader()
		former.replica.WantCheckpoint(former.executed)
		s.await(5*time.Second, func() string { return unless(former.replica.Health().Checkpoint > 1, "it has no checkpoint") })
		mend := s.sever(func(from, to grid.NodeID) bool {
			return from.Group == to.Group && (from == former.id) != (to == former.id)
		})
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		mend()
		s.expectEvent("rolled back")
		s.pass(time.Second)
		page := former.ask(&control.Question{Kind: &control.Question_Log{Log: &control.LogQuestion{Service: 1, Epoch: 1}}}).GetLog()
		s.expect(page != nil && page.OpenedAt == 0, "its log begins at a restart: %v", page)
	})
}
