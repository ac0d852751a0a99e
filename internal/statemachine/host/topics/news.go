package topics

import (
	"slices"
	"sort"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/events"
)

// News has the headlines of a group's latest entries, from which gateways learn which topics to read. It is a replica's own, is
// not saved, and has no effect on any result. A headline too many costs only a read.
type News struct {
	items []item // in order
	from  uint64 // all that the entries after this have made are among those
}

type item struct {
	index    uint64
	headline events.Headline
}

// Begin names the entry whose state has been loaded.
func (n *News) Begin(index uint64) { *n = News{from: index} }

// Add notes a headline of the entry that is being applied.
func (n *News) Add(index uint64, h events.Headline) {
	if last := len(n.items) - 1; last < 0 || n.items[last] != (item{index, h}) {
		n.items = append(n.items, item{index, h})
	}
}

// Trim forgets the oldest, between entries.
func (n *News) Trim(most *limits.Count) {
	if most.Exceeded(len(n.items)) {
		excess := len(n.items) - most.Get()
		n.from, n.items = n.items[excess-1].index, n.items[excess:]
	}
}

// Has reports whether there is anything to say of the entries after one.
func (n *News) Has(after uint64) bool {
	return after < n.from || len(n.items) > 0 && n.items[len(n.items)-1].index > after
}

// After returns the headlines of the entries after one, each once, or false if some are forgotten.
func (n *News) After(index uint64) (headlines []uint64, complete bool) {
	if index < n.from {
		return nil, false
	}
	for _, it := range n.items[sort.Search(len(n.items), func(i int) bool { return n.items[i].index > index }):] {
		headlines = append(headlines, uint64(it.headline))
	}
	slices.Sort(headlines)
	return slices.Compact(headlines), true
}
