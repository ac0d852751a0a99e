package arrival

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// These say who holds the copy of a moving service. The simulation judges a group by them.

// AddVerifiedCopies adds to a map the moves whose copies this replica has verified, until they are settled, with their spaces.
// It reports whether any was new. The function lists the spaces of the group's services.
func (e *End) AddVerifiedCopies(known map[grid.MoveID]store.SpaceID, identical func() []store.SpaceID) (added bool) {
	before := len(known)
	for move, a := range e.arrivals {
		if a.copy.state == copyVerified && !a.inLog && known[move] == 0 {
			known[move] = a.Space
		}
	}
	for move := range e.settling {
		if known[move] != 0 {
			continue
		}
		known[move] = keyspace.Arrived(move)
		for _, sp := range identical() {
			if keyspace.ArrivedBy(sp, move) {
				known[move] = sp
			}
		}
	}
	return len(known) > before
}

// ExpectsCopies reports whether the group still keeps a record of some move's held messages.
func (e *End) ExpectsCopies() bool { return len(e.heldCopies) > 0 }

// TakenOver returns, in order, the moves whose services the last entry has taken over.
func (e *End) TakenOver() (moves []grid.MoveID) {
	for _, move := range movestate.InOrder(e.settling) {
		if e.settling[move].index == e.env.Index {
			moves = append(moves, move)
		}
	}
	return moves
}
