package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/testing/sim/testservice"
)

// What the replicas have done so far is news to each new leader, but it is no progress.
func TestAStuckMoveIsAbortedThoughItsDestinationKeepsChangingLeaders(t *testing.T) {
	t.Parallel()
	for name, stick := range map[string]func(s *simulation, mover *service) (id uint64, mend func()){
		"while it is copied": func(s *simulation, mover *service) (uint64, func()) {
			id := s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, 1)}, BytesPerSecond: 8 << 10}).Moves[0].Id
			s.awaitPhase(id, phaseCopying)
			s.pass(10 * time.Second)
			return id, s.cutLinks(0, 1)
		},
		"while it is verified": func(s *simulation, mover *service) (id uint64, mend func()) {
			earlier := s.deployOn(0)[0] // so that the replicas have read something back
			s.hoard(earlier, 4)
			s.move(earlier, 1)
			defer s.keepCalling(mover, 50*time.Millisecond, testservice.Task{Keys: 2, Writes: 2, ValueBytes: 4 << 10})() // so that the copies need writes that don't come
			s.when(phaseCopied, func(*sighting) { mend = s.cutLinks(0, 1) })
			id = s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, 1)}, BytesPerSecond: 32 << 10}).Moves[0].Id
			s.awaitPhase(id, phaseCopied)
			return id, mend
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				mover := s.deployOn(0)[0]
				s.fill(mover, 400<<10)
				s.awaitCalls()
				id, mend := stick(s, mover)
				for range 8 {
					resume := s.cutOff(s.groups[1].leader())
					s.pass(3 * time.Second)
					resume()
					s.pass(3 * time.Second)
				}
				mend()
				s.expectAborted(id)
			})
		})
	}
}
