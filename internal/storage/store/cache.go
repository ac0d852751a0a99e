package store

import (
	"bytes"
	"iter"
	"unsafe"

	"meridian/internal/platform/prefetch"
)

const (
	// One write may sweep sweepChunks chunks, and more in proportion to its own size. After the
	// first lenientChunks even hot records go, so a cache that is hot all over still makes room.
	sweepChunks   = 16
	lenientChunks = 6
	// trimRecords take about a millisecond to sweep. Copies that arrive take whatever Trim frees, and sweepChunks of small records
	// would make each entry several times as long. See journal/calls-before-an-order.md.
	trimRecords = 4 << 10
)

// A cache holds recently used pairs, and all that have been written since the last finished
// checkpoint. A record is in one of three states, told by its epoch, so that starting or finishing
// a checkpoint changes them all without visiting any:
//
//	dirty   written since the last cut    overwritten in place   never evicted
//	frozen  in the running checkpoint     copied on write        never evicted
//	clean   the same as the disk          overwritten in place   evicted unless it is hot; may leave a summary
//
// The checkpoint's lane reads frozen records where they lay at the cut. Only their hot and dead
// marks, which it doesn't read, may change, and their chunks aren't reused until it has finished.
type cache struct {
	ring
	review
	index        index
	gaps         gaps
	uncached     map[SpaceID]*uncached
	tracked      []Tracked
	dropped      *recentDrops // or nil
	view         *View        // or nil
	dirty        *generation
	frozen       *generation // nil unless a checkpoint is running
	summaryBytes int         // of the summaries that have not been replaced
	spared       int64       // see Store.SparedReads
	recount      uint32      // how often Store.Recount has been called
	sweeps       Ticket
	retired      []int // swept chunks that the checkpoint may still be reading

	filling   bool // it is an ingest's, and no key is looked for yet: see warm.go
	unindexed int  // records so far

	last      place // that was found; a handler tends to read a key and then write it
	vacancies vacancies
	forgotten [forgottenHashes]uint16 // see forgetUnborn
	thawed    bool                    // since that last evicted
}

// A generation lists the records written between two cuts.
type generation struct {
	epoch   uint32
	bytes   int
	hidden  int      // see Store.Remove
	changes []change // changes[0] is unused, and ends every chain
	latest  map[SpaceID]chain
	sorted  map[SpaceID]*sortedKeys
}

// A chain is one space's changes, newest first.
type chain struct{ head, length uint32 }

type change struct {
	address  address // 0 if the change was undone
	previous uint32  // in the same space
}

const changeBytes = int(unsafe.Sizeof(change{}))

func newCache(shared *room) *cache {
	return &cache{ring: newRing(shared), index: newIndex(shared), dirty: newGeneration(1, 0), uncached: map[SpaceID]*uncached{},
		review: review{unused: map[SpaceID]bool{}}}
}

func (c *cache) close() {
	c.last = place{}
	c.ring.close()
	c.index.close()
}

func newGeneration(epoch uint32, expected int) *generation {
	return &generation{epoch: epoch, changes: make([]change, 1, expected+1), latest: map[SpaceID]chain{}}
}

func (c *cache) isDirty(r *record) bool  { return r.epoch == c.dirty.epoch }
func (c *cache) isFrozen(r *record) bool { return c.frozen != nil && r.epoch == c.frozen.epoch }

// use marks a record as hot. Its first use since the last cut or recount is one that a replay would need the disk for.
func (c *cache) use(r *record) {
	if tag := uint8((c.dirty.epoch+c.recount)%255 + 1); r.usedIn != tag {
		if r.hot() || !c.isDirty(r) { // otherwise it has only just been added
			c.spared++
		}
		r.usedIn = tag
	}
}

// A place is the result of a lookup. It is valid until the cache next changes.
type place struct {
	*record // nil if the key isn't cached
	address address
	hash    uint32
}

func (c *cache) find(sp SpaceID, key []byte) place {
	if r := c.last.record; r != nil && r.space == sp && bytes.Equal(r.key(), key) {
		return c.last
	}
	return c.findHashed(c.index.hash(sp, key), sp, key)
}

func (c *cache) findHashed(hash uint32, sp SpaceID, key []byte) place {
	shard := c.index.of(hash)
	for i := shard.home(hash); ; i = shard.after(i) {
		cell := shard.cells[i]
		if cell.address == 0 {
			return place{hash: hash}
		}
		if cell.hash == hash {
			if r := c.at(cell.address); r.space == sp && bytes.Equal(r.key(), key) {
				c.last = place{r, cell.address, hash}
				return c.last
			}
		}
	}
}

// findEach looks up the keys of a page, several at a time. The value of a deletion is nil.
func (c *cache) findEach(sp SpaceID, page []byte, visit func(p place, key, value []byte)) {
	var keys [FetchKeys][]byte
	var values [FetchKeys][]byte
	var probes [FetchKeys]probe
	for ok := true; ok; {
		n := 0
		for ; n < FetchKeys; n++ {
			if keys[n], values[n], page, ok = cutPair(page); !ok {
				break
			}
			probes[n] = c.startProbe(sp, keys[n], len(values[n]))
		}
		fetchRecords(probes[:n])
		for i, key := range keys[:n] {
			visit(c.findHashed(probes[i].hash, sp, key), key, values[i])
		}
	}
}

// fill caches what the disk holds for a key whose value wasn't found.
func (c *cache) fill(p place, sp SpaceID, key, value []byte, absent bool) {
	p = c.replace(p, sp, key, value)
	p.absent, p.kind = absent, readOnly
	c.makeRoom(p.needed())
}

// mustDelete reports whether deleting a key has to be written: see Store.Track.
func (c *cache) mustDelete(p place, sp SpaceID) bool {
	return p.record == nil || !p.absent || tracks(c.tracked, sp)
}

// write changes a key. If it wasn't found, isNew says that the disk is known to lack it. The digest may be 0.
func (c *cache) write(p place, sp SpaceID, key, value []byte, digest uint64, absent, isNew bool) {
	if c.view != nil {
		c.view.keep(p, sp, key)
	}
	g := c.dirty
	var position uint32
	cached, usedIn, listed := p.record != nil, uint8(0), p.address
	if cached && !absent {
		c.use(p.record)
		usedIn = p.usedIn
	}
	switch {
	case cached && c.isDirty(p.record):
		position, isNew = p.change, p.kind == unborn
		g.bytes -= p.needed()
	case cached:
		isNew = p.absent && !c.isFrozen(p.record)
	}
	isNew = isNew && !(absent && tracks(c.tracked, sp))
	// A key that comes back to life is listed afresh, because scans learn of keys from the list.
	if position != 0 && (p.absent || absent && isNew) {
		g.changes[position].address, position = 0, 0
		if sorted := g.sorted[sp]; sorted != nil {
			sorted.keys.Delete(key)
		}
	}

	if !absent && (!cached || p.absent) {
		c.gaps.fill(sp, key)
	}

	size := recordSize(len(key), len(value))
	if p.hasValue() && size <= int(p.size) && !c.isFrozen(p.record) {
		p.valueLen = uint32(len(value))
		copy(p.value(), value)
	} else {
		old := p
		p = c.replace(old, sp, key, value)
		c.vacate(old)
	}
	p.absent, p.kind, p.usedIn, p.epoch, p.digest = absent, plain, usedIn, 0, digest
	if isNew {
		p.kind = unborn
	}
	if absent && isNew { // it is the same as the disk again
		c.forgetUnborn(p)
	} else {
		if position == 0 {
			position, listed = g.add(sp, p.key()), 0
		}
		if p.epoch, p.change = g.epoch, position; p.address != listed {
			g.changes[position].address = p.address
		}
		g.bytes += size
	}
	c.makeRoom(size)
}

func (g *generation) add(sp SpaceID, key []byte) uint32 {
	before := g.latest[sp]
	after := chain{uint32(len(g.changes)), before.length + 1}
	g.changes, g.latest[sp] = append(g.changes, change{previous: before.head}), after
	g.bytes += changeBytes
	g.sortAhead(sp, after, key)
	return after.head
}

// replace makes a new clean record for a key, in place of its old one if it has one.
func (c *cache) replace(old place, sp SpaceID, key, value []byte) place {
	return c.replaceIn(c.queueFor(recordSize(len(key), len(value))), old, sp, key, value)
}

func (c *cache) replaceIn(q *chunkQueue, old place, sp SpaceID, key, value []byte) place {
	size := recordSize(len(key), len(value))
	a := c.placeFor(q, size)
	c.sample(a, sp, size)
	r := c.at(a)
	*r = record{space: sp, size: uint32(size), keyLen: uint32(len(key)), valueLen: uint32(len(value))}
	copy(r.key(), key)
	copy(r.value(), value)
	switch {
	case old.record != nil:
		c.kill(old.record)
		c.index.of(old.hash).move(old.hash, old.address, a)
	case c.filling:
		c.unindexed++
	default:
		c.index.of(old.hash).insert(old.hash, a)
	}
	return place{r, a, old.hash}
}

// evict forgets a clean record.
func (c *cache) evict(p place) {
	if !p.absent {
		if u := c.uncached[p.space]; u != nil {
			u.add(p.key())
		}
	}
	c.kill(p.record)
	c.index.of(p.hash).remove(p.hash, p.address)
}

func (c *cache) kill(r *record) {
	c.last = place{}
	if r.dead = true; r.kind == summary {
		c.summaryBytes -= int(r.size)
	}
}

// makeRoom does a bounded share of the work of getting back within budget. It comes last in each
// operation, when the arguments, which may point into the cache, are no longer needed.
func (c *cache) makeRoom(added int) {
	if !c.crowded() {
		return
	}
	most := min(len(c.values.full)+len(c.large.full)+len(c.summaries.full), sweepChunks+2*added/c.chunkBytes)
	for swept := 0; swept < most && c.crowded(); swept++ {
		if q, _ := c.nextToSweep(); q != nil {
			c.sweep(c.takeOldest(q), keepAfter(swept))
		}
	}
}

// nextToSweep returns the queue whose head has the least claim to stay, and that head's age, or nil if there is
// nothing to gain.
func (c *cache) nextToSweep() (q *chunkQueue, age int64) {
	if len(c.values.full) > 0 && c.valueBytes() > c.mustKeep() {
		q, age = &c.values, c.headAge(&c.values)
	}
	if len(c.large.full) > 0 && c.valueBytes() > c.mustKeep() {
		older := c.headAge(&c.large)
		if c.large.bytes > c.mustKeep() {
			older *= smallLaps
		}
		if q == nil || older > age {
			q, age = &c.large, older
		}
	}
	if len(c.summaries.full) == 0 {
		return q, age
	}
	older := c.headAge(&c.summaries)
	if !c.room.tooManySummaries() {
		older /= summaryLaps
	}
	if q == nil || older > age {
		return &c.summaries, older
	}
	return q, age
}

// mustKeep is the size below which the queues of values are so full of records that must stay that sweeping them would
// only move them round.
func (c *cache) mustKeep() int {
	unwritten := c.dirty.bytes
	if c.frozen != nil {
		unwritten += c.frozen.bytes
	}
	return unwritten + unwritten/2 + 2*c.chunkBytes
}

// A keeping says which clean records a sweep spares. It never spares those of an unused space.
type keeping uint8

const (
	keepNone keeping = iota
	keepHot
	keepUsed // all the others, as they are
)

func keepAfter(swept int) keeping {
	if swept < lenientChunks {
		return keepHot
	}
	return keepNone
}

// sweep empties a chunk: records that stay go to the ring's tail, and the rest are summarized or forgotten.
func (c *cache) sweep(number int, keep keeping) (records int) {
	c.sweeps++
	c.vacancies = vacancies{}
	inCheckpoint, space, unused := false, SpaceID(0), false
	for p := range c.placesOf(number, c) {
		r := p.record
		records++
		inCheckpoint = inCheckpoint || c.isFrozen(r) && c.frozen.changes[r.change].address == p.address
		if r.dead {
			continue
		} else if r.space != space {
			space, unused = r.space, c.isUnused(r.space)
		}
		switch stays := c.isDirty(r) || c.isFrozen(r) || !unused && (keep == keepUsed || keep == keepHot && r.hot()); {
		case stays && r.kind == summary:
			c.addSummary(p, r.space, r.key(), r.value(), r.digest)
		case stays && r.needed() == len(c.chunks[number].memory): // it has the chunk to itself
			r.usedIn = 0
			c.enqueue(c.queueFor(r.needed()), number)
			c.count(c.queueFor(r.needed()), r.needed())
			return records
		case stays:
			moved := c.replace(p, r.space, r.key(), r.value())
			moved.epoch, moved.change, moved.absent, moved.kind, moved.digest = r.epoch, r.change, r.absent, r.kind, r.digest
			if keep == keepUsed {
				moved.usedIn = r.usedIn
			}
			if c.isDirty(r) {
				c.dirty.changes[r.change].address = moved.address
			}
		case r.kind != readOnly && !unused && worthSummary(r.key(), r.value()):
			c.summarize(p, r.space, r.key(), r.value())
		default:
			c.evict(p)
		}
	}
	if inCheckpoint {
		c.retired = append(c.retired, number)
	} else {
		c.free(number)
	}
	return records
}

// freeze starts a checkpoint of the dirty records.
func (c *cache) freeze() *generation {
	c.frozen, c.cutAt = c.dirty, c.room.serial.Load()
	c.dirty = newGeneration(c.frozen.epoch+1, len(c.frozen.changes))
	return c.frozen
}

// thaw makes the frozen records clean, now that the disk has them.
func (c *cache) thaw() {
	for _, number := range c.retired {
		c.free(number)
	}
	c.frozen, c.retired, c.thawed = nil, c.retired[:0], true
	c.reviewAgain()
}

// placesOf yields the records of a chunk, the dead too, with their hashes in the cache that they are to be moved to.
// It asks for their cells there, several at a time.
func (c *cache) placesOf(number int, to *cache) iter.Seq[place] {
	return func(yield func(place) bool) {
		const recordsAhead = 12
		var places [FetchKeys]place
		for offset, used := 0, c.chunks[number].used; offset < used; {
			next := places[:0]
			for offset < used && len(next) < cap(next) {
				p := place{address: c.address(number, offset)}
				if p.record = c.at(p.address); !p.dead {
					p.hash = to.startProbe(p.space, p.key(), 0).hash
				}
				next, offset = append(next, p), offset+int(p.size)
				if ahead := offset + recordsAhead*int(p.size); ahead+recordHeader <= used { // a chunk's records are often of one size
					prefetch.Start(c.at(c.address(number, ahead)), uintptr(recordHeader+recordAlignment))
				}
			}
			for _, p := range next {
				if !yield(p) {
					return
				}
			}
		}
	}
}

// recordsOf yields the records of a chunk that have not been replaced.
func (c *cache) recordsOf(number int) iter.Seq[place] {
	return func(yield func(place) bool) {
		for p := range c.placesOf(number, c) {
			if !p.dead && !yield(p) {
				return
			}
		}
	}
}
