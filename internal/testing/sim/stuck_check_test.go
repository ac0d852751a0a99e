package sim

import (
	"fmt"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
)

// One replica of the destination can't fetch its copy, and another dies, so no majority will have one, or verify one.
// The group elects a leader more often than the registry loses patience, which is no progress of the move.
func TestAStuckMoveEndsThoughItsDestinationKeepsElectingLeaders(t *testing.T) {
	t.Parallel()
	for _, verifying := range []bool{false, true} {
		t.Run(fmt.Sprint("verifying: ", verifying), func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				mover, g := s.deployOn(0)[0], s.groups[1]
				s.fill(mover, 100<<10)
				s.awaitCalls()
				holder, followers := g.leader(), except(g.members, g.leader())
				id := s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, g.id)}, BytesPerSecond: 32 << 10}).Moves[0].Id
				s.pass(2 * time.Second)
				if s.cutFromSource(followers[0]); verifying {
					s.watch.promptly = phaseCopied
					s.when(phaseCopied, func(*sighting) { followers[1].kill() })
					s.awaitPhase(id, phaseCopied)
				} else {
					followers[1].kill()
				}
				for range 8 {
					s.pass(8 * time.Second)
					mend := s.cutOff(holder)
					s.pass(2 * time.Second)
					mend()
				}
				m := s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{id}})[0]
				s.expect(m.Phase.Ended(), "the move is %s, and waits for %s", m.Phase.Word(), m.WaitingFor)
			})
		})
	}
}
