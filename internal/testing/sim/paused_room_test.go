package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
)

// A group has room for one large move. Nobody has paused the second, so it must end, one way or the other.
func TestAPausedMoveDoesNotKeepAnotherWaitingForEver(t *testing.T) {
	shape := calm(3, 3)
	shape.limits = func(l *limits.Set) { // so that 300 KiB is large
		l.Registry.SmallMoveBytes.Set(1 << 10)
		l.Registry.RoomBytes.Set(2 << 10)
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 0)
		for _, c := range services {
			s.fill(c, 300<<10)
		}
		s.awaitCalls()
		first := s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(services[0], 1)}, BytesPerSecond: 16 << 10}).Moves[0].Id
		s.awaitPhase(first, phaseCopying)
		s.setPaused(first, true)
		second := s.startMove(services[1], 2)
		s.pass(10 * time.Minute)
		m := s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{second}})[0]
		s.expect(m.Phase.Ended(), "after ten minutes a move that nobody has paused is %v, and waits for %s", m.Phase.Word(), m.WaitingFor)
	})
}
