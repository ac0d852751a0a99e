package host

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// These say who holds the copy of a moving service. The simulation judges a group by them.

// AddVerifiedCopies adds to a map the moves whose copies this replica has verified, until they are settled, with their spaces.
// It reports whether any was new.
func (h *Host) AddVerifiedCopies(known map[grid.MoveID]store.SpaceID) (added bool) {
	before := len(known)
	for move, a := range h.arrivals {
		if a.copy.state == copyVerified && !a.inLog && known[move] == 0 {
			known[move] = a.service.space
		}
	}
	for move := range h.settling {
		if known[move] != 0 {
			continue
		}
		known[move] = arrivedSpace(move)
		for _, sp := range h.IdenticalSpaces() {
			if arrivedBy(sp, move) {
				known[move] = sp
			}
		}
	}
	return len(known) > before
}

// ExpectsCopies reports whether the group still keeps a record of some move's held messages.
func (h *Host) ExpectsCopies() bool { return len(h.heldCopies) > 0 }

// TakenOver returns, in order, the moves whose services the last entry has taken over.
func (h *Host) TakenOver() (moves []grid.MoveID) {
	for _, move := range inOrder(h.settling) {
		if h.settling[move].index == h.env.Index {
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
