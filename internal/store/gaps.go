package store

import (
	"bytes"
	"slices"
)

const (
	// A scan that steps over this many deleted keys remembers the gap.
	worthwhileGap = 16
	gapsPerSpace  = 4
	gappedSpaces  = 4096
)

// gaps remembers ranges that scans have found to hold nothing but deleted keys. A queue is read
// from its front, where those pile up until a compaction happens by; without this, emptying one
// takes quadratic time. Forgetting a gap is always safe.
type gaps map[SpaceID][]gap

// A gap runs from one key up to but excluding another, or to the end of the space if to is nil.
type gap struct{ from, to []byte }

func (g *gap) contains(key []byte) bool {
	return bytes.Compare(g.from, key) <= 0 && (g.to == nil || bytes.Compare(key, g.to) < 0)
}

// around returns the newest gap that a key is in, or nil.
func (gs gaps) around(sp SpaceID, key []byte) *gap {
	list := gs[sp]
	for i := range slices.Backward(list) {
		if list[i].contains(key) {
			return &list[i]
		}
	}
	return nil
}

// add records that a range is empty.
func (gs gaps) add(sp SpaceID, from, to []byte) {
	if len(gs) >= gappedSpaces {
		clear(gs)
	}
	list := gs[sp]
	if len(list) == gapsPerSpace {
		list = slices.Delete(list, 0, 1)
	}
	gs[sp] = append(list, gap{bytes.Clone(from), bytes.Clone(to)})
}

// fill ends any gap at a key that has been given a value.
func (gs gaps) fill(sp SpaceID, key []byte) {
	list := gs[sp]
	for i := range list {
		if list[i].contains(key) {
			list[i].to = append([]byte{}, key...)
		}
	}
}
