package store

import (
	"bytes"
	"errors"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meridian/internal/storage/diskspace"
)

// A Range is the keys of a space from one up to but excluding another.
type Range struct{ From, To []byte }

func (r Range) has(key []byte) bool {
	return bytes.Compare(r.From, key) <= 0 && bytes.Compare(key, r.To) < 0
}

func (r Range) in(sp SpaceID) pebble.KeyRange {
	return pebble.KeyRange{Start: appendDataKey(nil, sp, r.From), End: appendDataKey(nil, sp, r.To)}
}

// DropRanges is Drop for parts of a space, and may be called once for each. The ranges must be in order, and none may
// be empty, begin at the empty key or overlap another. Scans and bulk reads may cross them, but none of their keys may be used again: the cache
// keeps what it has. Increments don't show the drop, so no copy of the space may be under way.
func (s *Store) DropRanges(sp SpaceID, ranges []Range) {
	if s.rangeDrops == nil {
		s.rangeDrops = map[SpaceID][]Range{}
	}
	s.breakView(sp)
	s.rangeDrops[sp] = ranges
}

// hiddenRanges returns those that have been dropped, and that the disk or the cache's lists of changes may still have.
func (s *Store) hiddenRanges(sp SpaceID) []Range {
	if ranges := s.rangeDrops[sp]; ranges != nil || s.running == nil {
		return ranges
	}
	return s.running.rangeDrops[sp]
}

// writeRangeDrops comes before a space's pairs.
func (c *Checkpoint) writeRangeDrops(t *table, sp SpaceID) {
	if len(c.rangeDrops[sp]) > 0 {
		t.set(holesKey(sp), nil)
	}
	for _, r := range c.rangeDrops[sp] {
		t.deleteRange(r.in(sp))
	}
}

// reclaimRanges is Store.reclaim for the dropped ranges.
func (c *Checkpoint) reclaimRanges() error {
	s := c.store
	for _, sp := range slices.Sorted(maps.Keys(c.rangeDrops)) {
		var dropped int64
		for _, r := range c.rangeDrops[sp] {
			size, err := s.exciseFrom(exciseBytes, r.in(sp))
			if err != nil {
				return err
			}
			dropped += int64(size)
		}
		space := s.compactions.space
		if space == nil || !space.Usage().Low() || dropped < longStretchBytes || tracks(c.tracked, sp) || s.copies.has(sp) {
			continue
		}
		if err := s.rewrite(sp, min(dropped/2, space.Usage().Spare(diskspace.Checkpoint)/2)); err != nil && !errors.Is(err, ErrNoSpace) {
			return err
		}
	}
	return s.Err()
}

// rewrite gives what is left of a space one table of its own, unless that is over so many bytes. The tables in which it lay among
// dropped keys can then go. A compaction would do the same, but needs space for all that overlaps them.
func (s *Store) rewrite(sp SpaceID, maxBytes int64) error {
	it, err := s.view()
	if err != nil {
		return err
	}
	t, keys := s.newTable(CategoryCheckpoint), spaceRange(sp)
	defer t.discard()
	it.SetBounds(keys.Start, keys.End)
	more := it.First()
	for ; more && t.err == nil && int64(t.bytes+len(it.Value())) <= maxBytes; more = it.Next() {
		t.set(it.Key(), it.Value())
	}
	if err := it.Close(); err != nil || more {
		return err
	}
	return s.ingest(keys, nil, t)
}

func anyHas(ranges []Range, key []byte) bool {
	return slices.ContainsFunc(ranges, func(r Range) bool { return r.has(key) })
}

// hasHoles reports whether ranges of a space have been dropped.
func hasHoles(it *pebble.Iterator, sp SpaceID) bool {
	it.SetBounds(holesKey(sp), appendDataKey(nil, sp, nil))
	return it.First()
}

// longStretchBytes is about the most that a stretch shares with other keys, at each of its ends.
const longStretchBytes = 1 << 20

// A stretch is the keys of a space that have the same first byte. Ranges are dropped in whole stretches, and without a compaction
// a table is freed only if all of it is dropped. So ingests and checkpoints give a long stretch tables of its own, and compactions keep it so.
type stretch struct {
	prefix []byte
	start  int  // the size of the table before it
	shares bool // the table has other keys
}

// endsTable is told each key before it is written, and reports whether that must begin a new table.
func (s *stretch) endsTable(t *table, key []byte) bool {
	prefix := key[:min(len(key), dataPrefixBytes+1)]
	same, empty := bytes.Equal(prefix, s.prefix), t.path == ""
	if same && !empty && !s.shares {
		return false
	}
	ends := !empty && t.bytes-s.start >= longStretchBytes && (s.shares || !same)
	if empty || ends {
		s.start, s.shares = 0, false
	} else if !same {
		s.start, s.shares = t.bytes, true
	}
	s.prefix = append(s.prefix[:0], prefix...)
	return ends
}

// stretchEnds returns, in order, both ends of each stretch that has a large table of its own among a compaction's.
func stretchEnds(input []pebble.LevelInfo) (ends [][]byte) {
	const length = dataPrefixBytes + 1
	for _, level := range input {
		for _, t := range level.Tables {
			first := t.Smallest.UserKey
			sp, inSpace := spaceOfKey(first)
			if t.Size < longStretchBytes/2 || !inSpace || len(first) < length || !bytes.HasPrefix(t.Largest.UserKey, first[:length]) {
				continue
			}
			end := spaceRange(sp).End
			if b := first[length-1]; b < 0xff {
				end = appendDataKey(nil, sp, []byte{b + 1})
			}
			ends = append(ends, bytes.Clone(first[:length]), end)
		}
	}
	slices.SortFunc(ends, bytes.Compare)
	return slices.CompactFunc(ends, bytes.Equal)
}

// tableEnd returns the key before which a compaction's table that starts at a key must end, or nil if it may go on.
func (s *Store) tableEnd(start []byte) []byte {
	end, g := s.copies.tableEnd(start), &s.compactions
	g.mu.Lock()
	defer g.mu.Unlock()
	i, found := slices.BinarySearchFunc(g.ends, start, bytes.Compare)
	if found {
		i++
	}
	if i < len(g.ends) && (end == nil || bytes.Compare(g.ends[i], end) < 0) {
		return g.ends[i]
	}
	return end
}
