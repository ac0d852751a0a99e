package host

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// These say who holds the copy of a moving service. The simulation judges a group by them.

// VerifiedCopies yields the moves whose copies this replica has verified, until they are settled, with their spaces.
func (h *Host) VerifiedCopies(yield func(grid.MoveID, store.SpaceID) bool) {
	for move, a := range h.arrivals {
		if a.copy.state == copyVerified && !yield(move, a.service.space) {
			return
		}
	}
	for move := range h.settling {
		space := arrivedSpace(move)
		for _, sp := range h.IdenticalSpaces() {
			if arrivedBy(sp, move) {
				space = sp
			}
		}
		if !yield(move, space) {
			return
		}
	}
}

// ExpectsCopies reports whether the group still keeps a record of some move's held messages.
func (h *Host) ExpectsCopies() bool { return len(h.heldCopies) > 0 }

// TakenOver returns, in order, the moves whose services the last entry has taken over.
func (h *Host) TakenOver() (moves []grid.MoveID) {
	for _, move := range inOrder(h.settling) {
		if h.settling[move] == h.env.Index {
			moves = append(moves, move)
		}
	}
	return moves
}

// Offered returns, in order, the moves whose copies can be fetched from this group.
func (h *Host) Offered() []grid.MoveID {
	if len(h.departures)+len(h.oldCopies) == 0 {
		return nil
	}
	return inOrder(h.offers())
}
