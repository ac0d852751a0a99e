package control

import (
	"cmp"
	"slices"
)

// maxLongWaits bounds the services that a probe, a report or a group's status names for their waits.
const maxLongWaits = 3

// Longest returns the few longest waits, longest first, and only the longest of each service. It reorders its argument.
func Longest(waits []*LongWait) (longest []*LongWait) {
	slices.SortFunc(waits, func(a, b *LongWait) int {
		return cmp.Or(cmp.Compare(b.Nanos, a.Nanos), cmp.Compare(a.Address, b.Address))
	})
	for _, w := range waits {
		if len(longest) < maxLongWaits && !slices.ContainsFunc(longest, func(l *LongWait) bool { return l.Address == w.Address }) {
			longest = append(longest, w)
		}
	}
	return longest
}
