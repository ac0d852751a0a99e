package sim

import (
	"testing"
	"time"

	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// Every checkpoint on a full disk takes from the reserve, though the state stays tiny.
func TestAFullGroupAnswersReadsAndGivesAServiceAwayAfterManyCheckpoints(t *testing.T) {
	shape := calm(2, 3)
	shape.drawn.values = map[string]int64{"Replica.ReserveBytes": crampedReserve}
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointAge = 50 * time.Millisecond
		return t
	}
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.compactLate()
		defer s.leaveSpace(g.members, 0, 32)()
		stop := s.keepCalling(c, 20*time.Millisecond, testservice.Task{})
		s.await(2*waitLimit, func() string {
			return unless(s.reached["full disk compacted"] >= 2*len(g.members), "the checkpoints have not used up the reserves")
		})
		stop()
		s.expectReads(g, nil)
		s.moveSurely(c, 1)
	})
}
