package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// A mirror must wait neither for a checkpoint of its source, nor for the copies of all moves that began with it.
func TestSmallMovesNeedNoCheckpointAndFewAreMirroredAtOnce(t *testing.T) {
	const services, stateBytes, running = 24, 100 << 10, 4
	shape := calm(3, 3)
	shape.limits = func(l *limits.Set) { l.Registry.RunningBytes.Set(running * stateBytes) }
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CacheBytes, t.CheckpointBytes, t.SegmentBytes, t.CheckpointAge = 256<<20, 256<<20, 1<<20, time.Hour
		return t
	}
	scenario(t, shape, func(s *simulation) {
		order := new(apiv1.OrderRequest)
		for i, c := range s.deployOn(make([]grid.GroupID, services)...) {
			s.fill(c, stateBytes)
			s.awaitCalls()
			defer s.keepCalling(c, 200*time.Millisecond, testservice.Task{Writes: 1})()
			order.Moves = append(order.Moves, to(c, grid.GroupID(1+i%2)))
		}
		checkpoints := s.reached["event: checkpoint"]
		moves := s.give(order).Moves
		s.await(waitLimit, func() string {
			copying := (s.reached["event: source mirroring"] - s.reached["event: source following"]) / 3
			s.expect(copying <= running+1, "%d mirrors wait for their copies at once", copying)
			return unless(s.reached["event: source left"] == 3*services, "some services have yet to leave")
		})
		s.expect(s.reached["event: checkpoint"]-checkpoints <= 3, "%d checkpoints were written, and only the registry's may be", s.reached["event: checkpoint"]-checkpoints)
		for _, m := range moves {
			s.expectDone(m.Id)
		}
	})
}
