package store

import (
	"bytes"

	"github.com/tidwall/btree"
)

const (
	// A scan that takes this many steps to find its first pair remembers the gap.
	worthwhileGap = 16
	// maxGapBytes bounds the memory that one part's gaps take. Each counts for its two keys and gapOverhead.
	maxGapBytes = 4 << 20
	gapOverhead = 128
)

// gaps remembers ranges that scans have found to hold nothing but deleted keys. Those pile up until a compaction
// removes them. With gaps, each is stepped over once, and not by every scan. Forgetting a gap is always safe.
type gaps struct {
	spaces map[SpaceID]*spaceGaps
	bytes  int
}

// spaceGaps are one space's gaps, in order. No two overlap.
type spaceGaps struct {
	tree  *btree.BTreeG[gap]
	bytes int
}

// A gap runs from one key up to but excluding another, or to the end of the space if to is nil.
type gap struct{ from, to []byte }

func (g gap) size() int { return len(g.from) + len(g.to) + gapOverhead }

// below reports whether a key comes before an end, which is nil for the end of the space.
func below(key, end []byte) bool { return end == nil || bytes.Compare(key, end) < 0 }

// around returns the gap that a key is in.
func (s *spaceGaps) around(key []byte) (found gap, ok bool) {
	s.tree.Descend(gap{from: key}, func(g gap) bool {
		found, ok = g, below(key, g.to)
		return false
	})
	return found, ok
}

// next returns the gap that a key is in, or else the first after it.
func (s *spaceGaps) next(key []byte) (found gap, ok bool) {
	if s == nil {
		return gap{}, false
	}
	if found, ok = s.around(key); !ok {
		s.tree.Ascend(gap{from: key}, func(g gap) bool {
			found, ok = g, true
			return false
		})
	}
	return found, ok
}

// add records that a range is empty, and joins it to the gaps that it overlaps.
func (gs *gaps) add(sp SpaceID, from, to []byte) {
	s := gs.spaces[sp]
	if s == nil {
		if gs.spaces == nil {
			gs.spaces = map[SpaceID]*spaceGaps{}
		}
		less := func(a, b gap) bool { return bytes.Compare(a.from, b.from) < 0 }
		s = &spaceGaps{tree: btree.NewBTreeGOptions(less, btree.Options{NoLocks: true})}
		gs.spaces[sp] = s
	}
	joined := gap{bytes.Clone(from), bytes.Clone(to)}
	for g, ok := s.next(from); ok && below(g.from, to); g, ok = s.next(from) {
		gs.remove(s, g)
		joined.from = minKey(joined.from, g.from)
		if to != nil && below(to, g.to) {
			joined.to = g.to
		}
	}
	gs.insert(s, joined)
	gs.trim()
}

// fill splits any gap at a key that has been given a value.
func (gs *gaps) fill(sp SpaceID, key []byte) {
	s := gs.spaces[sp]
	if s == nil {
		return
	}
	if g, ok := s.around(key); ok {
		after := append(append(make([]byte, 0, len(key)+1), key...), 0)
		gs.remove(s, g)
		gs.insert(s, gap{g.from, after[:len(key)]})
		gs.insert(s, gap{after, g.to})
		gs.trim()
	}
}

func (gs *gaps) insert(s *spaceGaps, g gap) {
	if below(g.from, g.to) {
		s.tree.Set(g)
		s.bytes, gs.bytes = s.bytes+g.size(), gs.bytes+g.size()
	}
}

func (gs *gaps) remove(s *spaceGaps, g gap) {
	s.tree.Delete(g)
	s.bytes, gs.bytes = s.bytes-g.size(), gs.bytes-g.size()
}

// trim forgets the gaps of the spaces that have more than an equal share of half the bound, once that is passed.
func (gs *gaps) trim() {
	if gs.bytes <= maxGapBytes {
		return
	}
	share := maxGapBytes / 2 / len(gs.spaces)
	for sp, s := range gs.spaces {
		if s.bytes > share || s.bytes == 0 {
			gs.forget(sp)
		}
	}
}

func (gs *gaps) forget(sp SpaceID) {
	if s := gs.spaces[sp]; s != nil {
		gs.bytes -= s.bytes
		delete(gs.spaces, sp)
	}
}
