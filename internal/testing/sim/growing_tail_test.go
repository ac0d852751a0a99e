package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/testing/sim/testservice"
)

// A witness appends to its diary. Each page of a round comes from the source's newest checkpoint, so a round that is
// slower than the diary grows never comes to its last key.
func TestAMoveEndsThoughItsServiceAppendsFasterThanItIsCopied(t *testing.T) {
	t.Parallel()
	const bytes, bytesPerSecond = 60 << 10, 512 // which takes two minutes
	for name, gap := range map[string]time.Duration{"it appends slowly": 2 * time.Second, "it appends fast": 50 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				mover := s.deployOn(0)[0]
				s.fill(mover, bytes)
				s.awaitCalls()
				stop := s.keepCalling(mover, gap, testservice.Task{})
				id := s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, 1)}, BytesPerSecond: bytesPerSecond}).Moves[0].Id
				s.pass(10 * time.Minute)
				m := s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{id}})[0]
				s.expect(m.Phase.Ended(), "the move is %s, with %d of %d KiB copied; slowed: %t", m.Phase.Word(), m.Copied>>10, m.Bytes>>10, m.Slowed)
				stop()
			})
		})
	}
}
