package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meridian/internal/protocol/wire"
)

// A dropped space is deleted as a range. Pebble then measures what each range covers, in one goroutine that gives way to nobody.
// That holds a core for about 60 µs a range, and again whenever a compaction carries the range down. So beyond the first few, a small
// space is deleted key by key. That takes more time in all, but in steps that calls can pass. See journal/waves-of-moves.md.
const (
	freeRanges = 16
	fewKeys    = 512
	fewBytes   = leastLeftoverBytes // a larger space may have to be cut out
)

// A keyList holds keys of Pebble's, in order, each with its length.
type keyList []byte

func (l keyList) deleteIn(t *table) {
	for r := wire.Read(l); r.More(); {
		t.delete(r.Bytes())
	}
}

// findDropped returns, in order, the dropped spaces that have anything on the disk, and the keys of those that get no range.
func (c *Checkpoint) findDropped() (dropped []SpaceID, few map[SpaceID]keyList, err error) {
	if len(c.drops) == 0 {
		return nil, nil, nil
	}
	s := c.store
	// Any ingest that got past the drop has landed before this view is taken.
	it, err := s.view()
	if err != nil {
		return nil, nil, err
	}
	// On a full disk the keys' deletions would take space, and free it later.
	roomy := s.compactions.space == nil || !s.compactions.space.Usage().Low()
	turns, few := s.newTurns(), map[SpaceID]keyList{}
	for _, sp := range slices.Compact(slices.Clone(c.drops)) {
		turns.yield()
		r := spaceRange(sp)
		if it.SetBounds(r.Start, r.End); it.First() {
			if dropped = append(dropped, sp); roomy && len(dropped) > freeRanges && !s.copies.has(sp) {
				few[sp] = keysIfFew(it)
			}
		}
		if it.Error() != nil {
			break
		}
	}
	return dropped, few, it.Close()
}

// keysIfFew returns all that an iterator has left, or nil if they are many.
func keysIfFew(it *pebble.Iterator) (keys keyList) {
	for n, bytes := 0, 0; it.Valid(); it.Next() {
		value := it.LazyValue()
		if n, bytes = n+1, bytes+value.Len(); n > fewKeys || bytes > fewBytes {
			return nil
		}
		keys = wire.Bytes(keys, it.Key())
	}
	return keys
}
