package store

import "github.com/zeebo/xxh3"

// Records that are outgrown, and keys that live for a moment, would fill the whole cache with garbage: every write would go to
// cold memory, and the index would be mostly tombstones. See journal/cache-without-garbage.md.

const (
	maxReusedBytes  = 2 << 10
	forgottenHashes = 4 << 10
)

// vacancies are the places of dead records among the values, in a list for each size. A record's change links it to the next.
// A sweep empties all lists, since they may lead into its chunk.
type vacancies [maxReusedBytes/recordAlignment + 1]address

// vacate offers the place of a record that has been replaced or evicted, unless a checkpoint may read it.
func (c *cache) vacate(p place) {
	if p.hasValue() && p.size <= maxReusedBytes && !c.isFrozen(p.record) {
		first := &c.vacancies[p.size/recordAlignment]
		p.epoch, p.change, *first = 0, uint32(*first), p.address
	}
}

// placeFor is allocate, but prefers a vacancy.
func (c *cache) placeFor(q *chunkQueue, size int) address {
	if q == &c.values && size <= maxReusedBytes {
		if a := c.vacancies[size/recordAlignment]; a != 0 {
			c.vacancies[size/recordAlignment] = address(c.at(a).change)
			return a
		}
	}
	return c.allocate(q, size)
}

// forgetUnborn evicts the tombstone of a key that never reached the disk. A key that keeps coming back, such as a lock's,
// keeps its tombstone from the second time on, or each use would read the disk.
func (c *cache) forgetUnborn(p place) {
	hash := xxh3.HashSeed(p.key(), uint64(p.space)) // not the index's, so that a simulation replays
	before, mark := &c.forgotten[hash%forgottenHashes], uint16(hash>>48)
	if *before == mark {
		return
	}
	*before = mark
	c.evict(p)
	c.vacate(p)
	if c.thawed { // a Prefetch may have read a value that the checkpoint has deleted
		c.sweeps, c.thawed = c.sweeps+1, false
	}
}
