package store

import (
	"maps"
	"slices"
	"sync"
)

// A miss costs more than the rest of a call, so a busy service that arrived with a cold cache would fall behind at
// once. Filling the cache on the machine lane would hold up calls for a time that grows with the state. So the
// ingest of a copy fills a cache of its own, on its own lane, from the pages that it writes to the disk. When
// the copy is done the machine lane adopts that cache, in one step, as an additional part that serves only this space.
//
// Such a cache is always a subset of the disk: the machine lane touches neither before it adopts it. It takes its
// memory from the common budget, and competes for it as any part does.

// Caching says how much of a copy is worth having in the cache.
type Caching uint8

const (
	// CacheNothing is for the first round of a service that is idle for its number of keys.
	CacheNothing Caching = iota
	// CacheSummaries is for one that is idle for its size.
	CacheSummaries
	// CacheIfSpare is for one that is idle, but [Store.Fits]. Its small values take only the room that is free, unused, or held by large values.
	CacheIfSpare
	// CacheValues is for one that will be busy as soon as it arrives.
	CacheValues
	// CacheHotKeys is for a staged copy, which may hold its memory for days. Its first round may fill an eighth of the
	// cache. The keys that the service then writes may fill another.
	CacheHotKeys
)

// Fits reports whether a service is small enough to be in the cache whole, beside several others. Any lane may ask.
func (s *Store) Fits(bytes, keys int64) bool {
	return bytes+keys*CachedKeyBytes <= int64(s.cacheBytes/ampleShare)
}

// Warm has the ingest fill a cache for its space from now on. [Store.Adopt] puts that to use.
func (in *Ingest) Warm(caching Caching) {
	if in.caching = caching; in.cache == nil && !in.whole && caching != CacheNothing {
		in.cache = newCache(in.room)
		in.cache.warming, in.cache.filling = true, in.progress.Since == 0
		if in.progress.empty() { // it is going to see every key
			in.cache.uncached[in.space] = &uncached{all: true}
		}
	}
}

// withinStagedShare reports whether a copy may add to so many bytes of the cache.
func (in *Ingest) withinStagedShare(bytes int64) bool {
	share := int64(in.room.budget / 8)
	return in.caching != CacheHotKeys || bytes < share || bytes < 2*share && in.progress.Since != 0
}

// cachePage keeps the ingest's cache in step with a page that it is writing to the disk. In the first round no key comes twice,
// so its records are only appended. They are indexed once their number is known, by the cache that is to keep them.
func (in *Ingest) cachePage(pairs []byte, after Progress) {
	c, turns := in.cache, in.store.newTurns()
	if in.progress.Since != 0 {
		c.endFilling(&turns)
		c.findEach(in.space, pairs, func(p place, key, value []byte) {
			in.cacheChange(p, key, value, value != nil)
			turns.count()
		})
		return
	}
	for in.mayCacheValues() || in.mayCacheSummaries() {
		key, value, rest, ok := cutPair(pairs)
		if pairs = rest; !ok {
			break
		}
		in.cacheChange(place{}, key, value, value != nil)
		turns.count()
	}
	if len(pairs) > 0 {
		delete(c.uncached, in.space)
	}
	if after.Next == nil && !(after.Done && c.isSmall()) {
		c.endFilling(&turns)
	}
}

func (c *cache) endFilling(turns *turns) {
	if !c.filling {
		return
	}
	c.index.reserve(c.unindexed, turns)
	c.filling, c.unindexed = false, 0
	for number := range c.chunks {
		c.indexChunk(number)
		turns.yield()
	}
}

// indexChunk is for a chunk none of whose keys the index has.
func (c *cache) indexChunk(number int) {
	for p := range c.recordsOf(number) {
		c.index.of(p.hash).insert(p.hash, p.address)
	}
}

// mayCacheValues goes beyond the little room that Trim keeps free, at the cost of records that are not in use. All
// ingests together may win up to half of the cache so.
func (in *Ingest) mayCacheValues() bool {
	room := in.room
	mayEvict := int(room.warming.Load()) < room.budget/2 && (in.caching != CacheIfSpare || !room.tight.Load())
	return in.caching > CacheSummaries && in.withinStagedShare(room.warming.Load()) && !in.cache.crowded() &&
		(room.free() > room.budget/32 || room.free() > 0 && mayEvict)
}

func (in *Ingest) mayCacheSummaries() bool {
	return in.caching != CacheNothing && !in.cache.crowded() && !in.room.tooManySummaries() && in.withinStagedShare(in.room.summaries.Load()/2)
}

func (in *Ingest) cacheChange(p place, key, value []byte, present bool) {
	c := in.cache
	switch {
	case p.hasValue() && recordSize(len(key), len(value)) <= int(p.size):
		p.valueLen, p.absent = uint32(len(value)), !present
		copy(p.value(), value)
	case present && in.mayCacheValues() && (in.caching != CacheIfSpare || !c.isLarge(recordSize(len(key), len(value)))):
		c.replace(p, in.space, key, value)
	case worthSummary(key, value) && in.mayCacheSummaries():
		c.summarize(p, in.space, key, value)
	case p.record != nil:
		p.absent = !present // so that the key is known to be on the disk
		c.evict(p)
	case present && c.uncached[in.space] != nil:
		c.uncached[in.space].add(key)
	}
}

// dropCache gives back the memory of a cache that will not be adopted.
func (in *Ingest) dropCache() {
	if in.cache != nil {
		in.cache.close()
		in.cache = nil
	}
}

// warmCaches holds the caches of copies that are done, until they are adopted or their spaces are dropped.
type warmCaches struct {
	mu     sync.Mutex
	caches map[SpaceID]*cache
}

// offerCache hands over the cache of an ingest that is done.
func (in *Ingest) offerCache() {
	s := in.store
	s.warm.mu.Lock()
	defer s.warm.mu.Unlock()
	if in.cache == nil || s.dropped.has(in.space) || s.owned.has(in.space) {
		return
	}
	if s.warm.caches == nil {
		s.warm.caches = map[SpaceID]*cache{}
	}
	s.warm.caches[in.space], in.cache = in.cache, nil
}

func (w *warmCaches) take(sp SpaceID) *cache {
	w.mu.Lock()
	defer w.mu.Unlock()
	c := w.caches[sp]
	delete(w.caches, sp)
	return c
}

func (w *warmCaches) drop(sp SpaceID) {
	if c := w.take(sp); c != nil {
		c.close()
	}
}

func (w *warmCaches) close() {
	for _, c := range w.caches {
		c.close()
	}
	w.caches = nil
}

// Adopt shows the machine lane all that an ingest has written to a space, and puts to use the cache that it has
// filled, if there is one. That lane must call it after [Store.Arrived] has said that the copy is done, and before it
// first touches the space.
func (s *Store) Adopt(sp SpaceID) {
	// Arrived sees an ingest a moment before it is counted, so an iterator that is kept may still lack the last pages.
	s.partOf(sp).closeIterators()
	delete(s.partOf(sp).cache.uncached, sp)
	c := s.warm.take(sp)
	if c == nil {
		return
	}
	if c.isSmall() {
		s.partOf(sp).cache.merge(c)
		return
	}
	c.tracked, c.dropped, c.warming = s.tracked, &s.dropped, false
	s.room.warming.Add(-int64(c.valueBytes()))
	s.adopted[sp] = &part{store: s, cache: c, only: sp}
	s.parts = append(s.parts, s.adopted[sp])
}

// A part has a fixed cost in memory, and in each entry. So a cache with at most so many keys, and at most this share of
// the budget, joins the common part instead. That takes under half a millisecond.
const (
	mergedKeys  = 8 << 10
	mergedShare = 128
)

func (c *cache) isSmall() bool {
	return c.index.len()+c.unindexed <= mergedKeys && c.valueBytes() <= c.room.budget/mergedShare
}

// merge takes the records of a cache that has none of this one's spaces, and closes it. Full chunks only change their owner.
func (c *cache) merge(other *cache) {
	c.summaryBytes += other.summaryBytes
	maps.Copy(c.uncached, other.uncached)
	for _, q := range [...]struct{ from, to *chunkQueue }{{&other.values, &c.values}, {&other.large, &c.large}, {&other.summaries, &c.summaries}} {
		for len(q.from.full) > 0 {
			taken := &other.chunks[other.takeOldest(q.from)]
			number := c.add(*taken)
			c.enqueue(q.to, number)
			c.count(q.to, len(taken.memory))
			c.indexChunk(number)
			*taken = chunk{}
		}
		for p := range other.placesOf(q.from.tail, c) {
			if !p.dead {
				moved := c.replaceIn(q.to, place{hash: p.hash}, p.space, p.key(), p.value())
				moved.absent, moved.kind, moved.digest = p.absent, p.kind, p.digest
			}
		}
	}
	other.close()
}

// releaseAdopted ends a checkpoint. It frees the adopted parts whose spaces that has dropped, and those that
// have little left and nothing unwritten. Their spaces go back to the common parts.
func (s *Store) releaseAdopted(dropped []SpaceID) {
	kept := slices.DeleteFunc(s.parts[Parts:], func(in *part) bool {
		c := in.cache
		if q, _ := c.nextToSweep(); !slices.Contains(dropped, in.only) && (len(c.dirty.latest) > 0 || q != nil) {
			return false
		}
		delete(s.adopted, in.only)
		common := s.partOf(in.only).cache
		common.sweeps = max(common.sweeps, c.sweeps) + 1 // to a Prefetch, this is an eviction
		s.sparedBefore += c.spared
		c.close()
		return true
	})
	s.parts = s.parts[:Parts+len(kept)]
}
