package sim

import (
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

func withCopyCeiling(shape setup, bytesPerSecond int64) setup {
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CopyBytesPerSecond = bytesPerSecond
		return t
	}
	return shape
}

// expectMoved waits for as long as an order's moves take, and returns that time.
func (s *simulation) expectMoved(order *apiv1.OrderRequest) time.Duration {
	began, moves := s.Now(), s.give(order).Moves
	s.expect(len(moves) == len(order.Moves), "a move was refused")
	for _, m := range moves {
		s.await(10*time.Minute, func() string { return unless(s.stateOf(m.Id).Phase.Ended(), "a move has not ended") })
		s.expect(s.stateOf(m.Id).Phase == apiv1.Phase_PHASE_DONE, "a move was aborted: %s", s.stateOf(m.Id).AbortReason)
	}
	return s.Now() - began
}

// P801.
func TestACopyThatWaitsBehindOneFromAnotherGroupIsNotAborted(t *testing.T) {
	scenario(t, withCopyCeiling(calm(3, 3), 8<<10), func(s *simulation) {
		services := s.deployOn(0, 2)
		for _, c := range services {
			s.fill(c, 400<<10)
		}
		s.awaitCalls()
		s.expectMoved(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(services[0], 1), to(services[1], 1)}})
	})
}

// P901.
func TestAMoveIsNotAbortedWhileItsRatePaysForALargeValue(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.perform(s.newSession(mover), testservice.Task{Keys: 1000, Writes: 3, ValueBytes: 50 << 10})
		s.awaitCalls()
		took := s.expectMoved(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, 1)}, BytesPerSecond: 1 << 10})
		s.expect(took > time.Minute, "the move ignored its rate, and took %v", took)
	})
}

// P802.
func TestAnOrderedCopyGoesBeforeStagedOnes(t *testing.T) {
	scenario(t, withCopyCeiling(scaledDown(3, 3), 64<<10), func(s *simulation) {
		services, staging := s.deployOn(2, 0, 0, 0, 0, 0, 0), &apiv1.OrderRequest{Stage: true}
		s.fill(services[0], 400<<10)
		for _, c := range services[1:] {
			s.fill(c, 250<<10)
			staging.Moves = append(staging.Moves, to(c, 1))
		}
		s.awaitCalls()
		s.give(staging)
		s.pass(2 * time.Second)
		took := s.expectMoved(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(services[0], 1)}})
		s.expect(took < 12*time.Second, "a copy of 7 s took %v", took)
	})
}

// P802.
func TestManyStagedCopiesAreRefreshedLessOften(t *testing.T) {
	const rounds, replicas, seconds = 4, 3, 30
	shape := calm(2, replicas)
	shape.limits = func(l *limits.Set) { l.Transfer.StagedRounds.Set(rounds) }
	scenario(t, shape, func(s *simulation) {
		for _, c := range s.deployOn(slices.Repeat([]grid.GroupID{0}, 3*rounds)...) {
			s.stage(c, 1)
		}
		before := s.reached["event: staged copy refreshed"]
		s.pass(seconds * time.Second)
		each := float64(s.reached["event: staged copy refreshed"]-before) / replicas / seconds
		s.expect(each > rounds/2 && each < rounds+1, "a replica took %.1f rounds a second", each)
	})
}

// P1013.
func TestAPacedMoveIsAbortedWhenItsSourceIsDown(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.perform(s.newSession(mover), testservice.Task{Keys: 1000, Writes: 3, ValueBytes: 50 << 10})
		s.awaitCalls()
		id := s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, 1)}, BytesPerSecond: 1 << 10}).Moves[0].Id
		s.pass(10 * time.Second)
		s.killGroup(s.groups[0])
		s.pass(40 * time.Second)
		s.expect(s.stateOf(id).Phase == apiv1.Phase_PHASE_ABORTED, "the move is %v", s.stateOf(id).Phase)
		for _, m := range s.groups[0].members {
			m.start()
		}
	})
}
