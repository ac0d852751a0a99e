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
	At     LogEnd // the leader's entry with which it was given, by which seats are ordered
	Holder Incarnation
}

// Admits reports whether an incarnation may count.
func (s Seat) Admits(i Incarnation) bool { return s == Seat{} || s.Holder == i }

// Next returns the seat that a leader gives to another incarnation with an entry. It is later than s, even if the log has been rolled back.
func (s Seat) Next(entry LogEnd, holder Incarnation) Seat {
	if entry.Compare(s.At) <= 0 {
		entry = LogEnd{s.At.Term, s.At.Index + 1}
	}
	return Seat{entry, holder}
}

// A Roster has the latest seat that is known for each replica of a group. replica/consensus/roster.go has the rules.
type Roster [MaxReplicas]Seat

// Merge takes the later seats of another roster.
func (r *Roster) Merge(other *Roster) {
	for i, s := range other {
		if own := r[i]; s != own && cmp.Or(s.At.Compare(own.At), cmp.Compare(s.Holder, own.Holder)) > 0 {
			r[i] = s
		}
	}
}

// MaxRosterBytes is about the most that Append adds.
const MaxRosterBytes = 1 + 16*MaxReplicas

// Append encodes r.
func (r *Roster) Append(b []byte) []byte {
	seats := r[:]
	for len(seats) > 0 && seats[len(seats)-1] == (Seat{}) {
		seats = seats[:len(seats)-1]
	}
	b = wire.Uint(b, len(seats))
	for _, s := range seats {
		b = wire.Fixed(wire.Uint(wire.Uint(b, s.At.Term), s.At.Index), uint64(s.Holder))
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
		roster[i] = Seat{LogEnd{r.Uint(), r.Uint()}, Incarnation(r.Fixed())}
	}
	return roster
}
