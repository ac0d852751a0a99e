package store

import "slices"

// A service that has left keeps its space for a while, and its records would age out of the cache like any others. So in a swap the
// arriving services would push out those that stay, and half of the cache would hold what nobody reads. The records of
// a space that is no longer used therefore go first, and all others stay meanwhile.
//
// Spaces share chunks, and walking through all of those would take tens of milliseconds. So a chunk keeps a sample of its records' spaces.
// It is swept out of turn once half of that is unused, since no more is then copied than is freed. See journal/arriving-warm.md.

const (
	chunkSamples = 8
	// reviewedChunks take some tens of microseconds to look at.
	reviewedChunks = 512
	// SweepUnused works while less than this part of the cache is free.
	ampleShare = 4
)

// A review is a cache's search for chunks that are mostly unused.
type review struct {
	unused map[SpaceID]bool
	chunk  int   // the number of the last one that was looked at
	left   int   // how many more may have to be
	cutAt  int64 // the room's serial at the last cut
	clean  int64 // and at that of the last finished checkpoint. Later chunks may be full of records that can't go yet
	putOff bool  // one of those has been passed over
}

// SetUnused says whether a space is kept only for the disk's sake. That changes no answer.
func (s *Store) SetUnused(sp SpaceID, unused bool) {
	c := s.partOf(sp).cache
	if c.left = len(c.chunks); unused {
		c.unused[sp] = true
	} else {
		delete(c.unused, sp)
	}
}

func (c *cache) isUnused(sp SpaceID) bool {
	return c.unused[sp] || c.dropped != nil && c.dropped.has(sp)
}

// sample notes the space of a record that has just been made.
func (t *chunkTable) sample(a address, sp SpaceID, size int) {
	c, offset := &t.chunks[a>>t.offsetBits], int(a&(1<<t.offsetBits-1))*recordAlignment
	shift := t.offsetBits // a chunk has 8 bytes for each offset, and as many samples
	for i := (offset + 1<<shift - 1) >> shift; i < chunkSamples && i<<shift < offset+size; i++ {
		c.spaces[i], c.sampled = sp, max(c.sampled, uint8(i+1))
	}
}

func (c *cache) isMostlyUnused(number int) bool {
	k, unused, is := &c.chunks[number], 0, false
	for i, sp := range k.spaces[:k.sampled] {
		if i == 0 || sp != k.spaces[i-1] {
			is = c.isUnused(sp)
		}
		if is {
			unused++
		}
	}
	return unused > 0 && 2*unused >= int(k.sampled)
}

// sweepUnused sweeps the next chunk that is mostly unused, if there is one, and returns the number of its records.
func (c *cache) sweepUnused() (records int) {
	for range min(c.left, reviewedChunks) {
		c.chunk, c.left = (c.chunk+1)%len(c.chunks), c.left-1
		if !c.isMostlyUnused(c.chunk) {
			continue
		}
		for _, q := range c.queues() {
			if i := slices.Index(q.full, c.chunk); i >= 0 && c.chunks[c.chunk].serial <= c.clean {
				return c.sweep(c.takeAt(q, i), keepUsed)
			}
		}
		c.putOff = true
	}
	return 0
}

// reviewAgain follows a checkpoint.
func (c *cache) reviewAgain() {
	if c.clean = c.cutAt; c.putOff {
		c.left, c.putOff = len(c.chunks), false
	}
}

func (s *Store) sweepUnused() (records int) {
	for _, in := range s.parts {
		if records = in.cache.sweepUnused(); records > 0 {
			break
		}
	}
	return records
}

// MayHaveUnused reports whether SweepUnused is worth calling.
func (s *Store) MayHaveUnused() bool {
	return s.room.free() < s.room.budget/ampleShare && slices.ContainsFunc(s.parts, func(in *part) bool { return in.cache.left > 0 })
}

// SweepUnused makes room before it is needed, which spares Trim that work. It takes a fraction of a millisecond, between two entries.
func (s *Store) SweepUnused() { s.sweepUnused() }
