package carriers

import (
	"slices"

	"meridian/internal/protocol/grid"
)

// A Roster holds a leader's carriers.
type Roster []uint16

// For returns the carrier of the frames for a group.
func (r Roster) For(group grid.GroupID, self uint16) uint16 {
	if len(r) == 0 {
		return self
	}
	return r[int(group)%len(r)]
}

// Review fills so many places from the followers that could carry, of which the best come first. A carrier keeps its place
// while it is among them, since its peers' frames go directly for a moment after a change. To improve replaces one that is not
// among the best and one more. It reports whether anything has changed.
func (r *Roster) Review(followers []uint16, places int, improve bool) (changed bool) {
	if places = min(places, len(followers)); places != len(*r) {
		*r = slices.Clone(followers[:places])
		return true
	}
	for i, carrier := range *r {
		if rank := slices.Index(followers, carrier); rank < 0 || improve && !changed && rank > places {
			(*r)[i] = followers[slices.IndexFunc(followers, func(f uint16) bool { return !slices.Contains(*r, f) })]
			changed = true
		}
	}
	return changed
}
