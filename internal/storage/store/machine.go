package store

import (
	"github.com/cockroachdb/pebble/v2"
)

// Parts is the number of parts that the spaces are divided into. Each has its own share of the cache, so
// the machine lane may hand different parts to different goroutines, for all but Drop, DropRanges, Dirty, Trim, Cut and Finish.
const Parts = 8

// In returns the space with this number, which must be below 1<<56, in a part.
func (sp SpaceID) In(part int) SpaceID { return SpaceID(part)<<56 | sp }

// Part returns the part that a space is in.
func (sp SpaceID) Part() int { return int(sp >> 56 % Parts) }

// A machine is what only the machine lane touches of the store.
type machine struct {
	room         *room
	parts        []*part // the common ones, and then the adopted ones: see warm.go
	adopted      map[SpaceID]*part
	sparedBefore int64               // by parts that have been released
	drops        []SpaceID           // since the last cut
	rangeDrops   map[SpaceID][]Range // since the last cut
	owns         []SpaceID           // since the last cut
	tracked      []Tracked
	running      *Checkpoint
	ownWrites    uint64 // see own.go
}

type part struct {
	store *Store
	cache *cache
	only  SpaceID // that an adopted part serves

	misses     map[SpaceID]int // since the last cut
	mostMissed SpaceID

	// Opening an iterator costs more than a seek, so these two are kept until the disk changes. An ingest is counted
	// only after it can be read, so whatever makes this lane rely on one must close them: Finish and Adopt do.
	points                 *pebble.Iterator
	ranges                 diskCursor
	opened                 uint64 // Store.ingests when they were
	key, value, end, limit []byte // scratch
	scanSteps              int64
}

func (s *Store) newMachine(cacheBytes int) (m machine) {
	m.room, m.adopted = &room{budget: cacheBytes}, map[SpaceID]*part{}
	for range Parts {
		c := newCache(m.room)
		c.dropped, m.parts = &s.dropped, append(m.parts, &part{store: s, cache: c})
	}
	return m
}

func (s *Store) partOf(sp SpaceID) *part {
	if len(s.parts) > Parts {
		if in := s.adopted[sp]; in != nil {
			return in
		}
	}
	return s.parts[sp.Part()]
}

// Get returns a key's value, which is valid until the next call for its part.
func (s *Store) Get(sp SpaceID, key []byte) ([]byte, bool) {
	in := s.partOf(sp)
	p := in.cache.find(sp, key)
	if !p.hasValue() {
		return in.fetch(p, sp, key)
	}
	if in.cache.use(p.record); p.absent {
		return nil, false
	}
	return p.value(), true
}

// fetch reads a key from the disk into the cache.
func (in *part) fetch(p place, sp SpaceID, key []byte) ([]byte, bool) {
	var value []byte
	var found bool
	if p.record == nil {
		value, found, _ = in.readUncached(sp, key)
	} else {
		value, found = in.readDisk(sp, key)
	}
	in.cache.fill(p, sp, key, value, !found)
	if !found {
		return nil, false
	}
	// The copy survives the next call's own seek, so that it can be that call's argument.
	in.value = append(in.value[:0], value...)
	return in.value, true
}

// Set writes a value for a caller that keeps no sum. It never reads the disk.
func (s *Store) Set(sp SpaceID, key, value []byte) {
	s.noteWrite(sp, key, value, true)
	in := s.partOf(sp)
	in.cache.write(in.cache.find(sp, key), sp, key, value, 0, false, false)
}

// SetSummed is Set for a caller that has the pair's sum, which Old then need not compute again.
func (s *Store) SetSummed(sp SpaceID, key, value []byte, sum Sum) {
	in := s.partOf(sp)
	in.cache.write(in.cache.find(sp, key), sp, key, value, sum.Digest, false, false)
}

// Insert is Set for a key that is known to have no value. If it is deleted before the next checkpoint,
// it never reaches the disk.
func (s *Store) Insert(sp SpaceID, key, value []byte) {
	s.noteWrite(sp, key, value, true)
	in := s.partOf(sp)
	in.cache.write(in.cache.find(sp, key), sp, key, value, 0, false, true)
}

// Unset is Delete for a caller that keeps no sum. It never reads the disk.
func (s *Store) Unset(sp SpaceID, key []byte) {
	s.noteWrite(sp, key, nil, false)
	in := s.partOf(sp)
	if p := in.cache.find(sp, key); in.cache.mustDelete(p, sp) {
		in.cache.write(p, sp, key, nil, 0, true, false)
	}
}

// deletionBytes is what Remove counts for a key, beside its value.
const deletionBytes = 512

// Remove is Unset for a key that had a value of this size, in a range that scans may cross. A scan must step over
// both until a compaction has dropped them, so they count toward Dirty. That bounds what can pile up in the cache,
// and in the checkpoints that have yet to be compacted.
func (s *Store) Remove(sp SpaceID, key []byte, size int) {
	s.noteWrite(sp, key, nil, false)
	c := s.partOf(sp).cache
	p := c.find(sp, key)
	if p.record == nil || !p.absent && !(c.isDirty(p.record) && p.kind == unborn) {
		c.dirty.hidden += deletionBytes + size
	}
	if c.mustDelete(p, sp) {
		c.write(p, sp, key, nil, 0, true, false)
	}
}

// Warm caches a page of pairs that the disk has, or will have before the space is next used. It takes only
// room that is free. If a large pair causes a sweep all the same, that may evict a newer value of a later key, so the
// rest of the page is dropped.
func (s *Store) Warm(sp SpaceID, page []byte) {
	c := s.partOf(sp).cache
	sweeps := c.sweeps
	c.findEach(sp, page, func(p place, key, value []byte) {
		if !p.hasValue() && s.hasSpareRoom() && c.sweeps == sweeps {
			c.fill(p, sp, key, value, false)
		}
	})
}

// KnownEmpty says that a space has no pairs, so that no new key of it needs a search of the disk.
func (s *Store) KnownEmpty(sp SpaceID) { s.partOf(sp).cache.uncached[sp] = &uncached{all: true} }

// Drop deletes a space, which must never be used again, and stops any ingest into it.
// The disk keeps the space until the next checkpoint, so that a restart can replay against it.
func (s *Store) Drop(sp SpaceID) {
	s.breakView(sp)
	s.drops = append(s.drops, sp)
	s.dropped.add(sp)
	s.warm.drop(sp)
	s.SetUnused(sp, false) // s.dropped says so from now on
	s.partOf(sp).cache.gaps.forget(sp)
	delete(s.partOf(sp).cache.uncached, sp)
}

// Dirty returns the memory taken by the writes since the last cut, in bytes, and what Remove has added.
func (s *Store) Dirty() int {
	bytes := (len(s.drops) + len(s.rangeDrops)) * changeBytes
	for _, in := range s.parts {
		bytes += in.cache.dirty.bytes + in.cache.dirty.hidden
	}
	return bytes
}

// IndexBytes returns the part of the cache's budget that is in Go's heap. Only the machine lane may ask.
func (s *Store) IndexBytes() (bytes int) {
	for _, in := range s.parts {
		for _, shard := range in.cache.index.shards {
			if shard.slab == nil {
				bytes += len(shard.cells) * cellBytes
			}
		}
	}
	return bytes
}

// SparedReads counts the times that the cache has held a key at its first use after a cut. Each would be
// a read of the disk for a store that was opened at that cut, and given the same work again.
func (s *Store) SparedReads() (n int64) {
	for _, in := range s.parts {
		n += in.cache.spared
	}
	return n + s.sparedBefore
}

// Recount has SparedReads count the next use of each key, as it does after a cut.
func (s *Store) Recount() {
	for _, in := range s.parts {
		in.cache.recount++
	}
}

// Trim keeps a little of the cache free, at the cost of unused spaces, or else of the part that has the oldest records. A part that
// finds the cache full can only evict its own, so without this an idle one would keep its share for ever.
func (s *Store) Trim() {
	shared := s.room
	for _, in := range s.parts {
		in.cache.compactSummaries()
	}
	for swept, records := 0, 0; swept < sweepChunks && records < trimRecords && shared.free() < shared.budget/64; swept++ {
		if unused := s.sweepUnused(); unused > 0 {
			records += unused
			shared.tight.Store(false)
			continue
		}
		var oldest *cache
		var queue *chunkQueue
		var oldestAge int64
		for _, in := range s.parts {
			if q, age := in.cache.nextToSweep(); q != nil && (oldest == nil || age > oldestAge) {
				oldest, queue, oldestAge = in.cache, q, age
			}
		}
		if oldest == nil {
			return
		}
		shared.tight.Store(queue != &oldest.large)
		records += oldest.sweep(oldest.takeOldest(queue), keepAfter(swept))
	}
}

func (in *part) readDisk(sp SpaceID, key []byte) (value []byte, found bool) {
	it := in.iterator(&in.points)
	if it == nil {
		return nil, false
	}
	in.key = appendDataKey(in.key[:0], sp, key)
	if it.SeekPrefixGE(in.key) {
		in.countMiss(sp)
		value, err := it.ValueAndErr()
		return value, in.store.fail(err) == nil
	}
	in.store.fail(it.Error())
	return nil, false
}

func (in *part) iterator(kept **pebble.Iterator) *pebble.Iterator {
	if in.store.Err() != nil {
		return nil
	}
	if ingests := in.store.ingests.Load(); ingests != in.opened {
		in.closeIterators()
		in.opened = ingests
	}
	if *kept == nil {
		it, err := in.store.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		if in.store.fail(err) != nil {
			return nil
		}
		*kept = it
	}
	return *kept
}

// closeIterators also lets Pebble delete the files that they were holding on to.
func (in *part) closeIterators() {
	for _, it := range []*pebble.Iterator{in.points, in.ranges.Iterator} {
		if it != nil {
			in.store.fail(it.Close())
		}
	}
	in.points, in.ranges = nil, diskCursor{}
}
