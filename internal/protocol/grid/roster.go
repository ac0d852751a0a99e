package grid

import (
	"cmp"

	"meridian/internal/protocol/wire"
)

// An Incarnation is the random name of a replica for as long as it forgets nothing. A start that can't prove
// that its log is current takes a new one, so two copies of one folder never have the same.
type Incarnation uint64

// A Seat says which incarnation plays one replica of a group. Only a leader gives one. It is zero if none is known.
type Seat struct {
	Term, Number uint64 // a later seat has a higher term, or the same and a higher number
	Holder       Incarnation
}

// Admits reports whether an incarnation may count.
func (s Seat) Admits(i Incarnation) bool { return s == Seat{} || s.Holder == i }

// Next returns the seat that the leader of a term gives to another incarnation.
func (s Seat) Next(term uint64, holder Incarnation) Seat {
	return Seat{max(term, s.Term), s.Number + 1, holder}
}

// A Roster has the latest seat that is known for each replica of a group. replica/consensus/roster.go has the rules.
type Roster [MaxReplicas]Seat

// Merge takes the later seats of another roster.
func (r *Roster) Merge(other *Roster) {
	for i, s := range other {
		if own := r[i]; s != own && cmp.Or(cmp.Compare(s.Term, own.Term), cmp.Compare(s.Number, own.Number), cmp.Compare(s.Holder, own.Holder)) > 0 {
			r[i] = s
		}
	}
}

// MaxRosterBytes is about the most that Append adds.
const MaxRosterBytes = 1 + 14*MaxReplicas

// Append encodes r.
func (r *Roster) Append(b []byte) []byte {
	seats := r[:]
	for len(seats) > 0 && seats[len(seats)-1] == (Seat{}) {
		seats = seats[:len(seats)-1]
	}
	b = wire.Uint(b, len(seats))
	for _, s := range seats {
		b = wire.Fixed(wire.Uint(wire.Uint(b, s.Term), s.Number), uint64(s.Holder))
	}
	return b
}

// ReadRoster reads what Append has written.
func ReadRoster(r *wire.Reader) (roster Roster) {
	seats := r.Uint()
	if seats > MaxReplicas {
		r.Fail()
		return roster
	}
	for i := range seats {
		roster[i] = Seat{r.Uint(), r.Uint(), Incarnation(r.Fixed())}
	}
	return roster
}
