package store

import (
	"math/bits"
	"unsafe"
)

const (
	recordAlignment = 8
	recordHeader    = int(unsafe.Sizeof(record{}))

	// CachedKeyBytes is what a pair takes in the cache beside its key and value.
	CachedKeyBytes = int64(recordHeader)

	// A miss costs about as much for a value of some KiB as for one of some bytes. So large values are the cheapest to read again for
	// the room that they take, and a small one that isn't used stays smallLaps times as long.
	largeRecordBytes = 8 << 10
	smallLaps        = 8

	minChunkBytes = 512
	maxChunkBytes = 256 << 10
	// Smaller chunks than this come from the Go heap: they aren't worth a system call.
	mappedChunkBytes = 64 << 10
)

// A record is the header of a cached pair; the key and the value follow it in memory.
type record struct {
	space    SpaceID
	digest   uint64 // of the pair, or 0 if that has to be computed
	size     uint32 // of the record's place, which may outlast a longer value
	keyLen   uint32
	valueLen uint32
	epoch    uint32 // the generation that last wrote it, or 0 if it only repeats the disk
	change   uint32 // its position among that generation's changes
	absent   bool   // the key has no value
	kind     recordKind
	usedIn   uint8 // the tag of the generation in which it was last used, or 0 if not since it was at the ring's head
	dead     bool  // replaced by another record
}

type recordKind uint8

const (
	plain    recordKind = iota
	unborn              // it is dirty and the disk has no value, so deleting it needs no write
	readOnly            // it was fetched from the disk and has not been written since, so it isn't worth a summary
	summary             // it has the pair's sum in place of the value: see summary.go
)

func (r *record) hot() bool { return r.usedIn != 0 }

func recordSize(keyLen, valueLen int) int {
	return (recordHeader + keyLen + valueLen + recordAlignment - 1) &^ (recordAlignment - 1)
}

func (r *record) bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(r)), r.size) }

func (r *record) key() []byte {
	end := uint32(recordHeader) + r.keyLen
	return r.bytes()[recordHeader:end:end]
}

func (r *record) value() []byte {
	start := uint32(recordHeader) + r.keyLen
	return r.bytes()[start : start+r.valueLen : start+r.valueLen]
}

// needed returns the size of a copy of the record.
func (r *record) needed() int { return recordSize(int(r.keyLen), int(r.valueLen)) }

// An address locates a record: its chunk's number, then its offset in units of recordAlignment.
// There is no chunk 0, so no record has address 0.
type address uint32

type chunk struct {
	memory []byte
	used   int
	mapped bool
	serial int64 // when it was queued

	spaces  [chunkSamples]SpaceID // see unused.go
	sampled uint8
}

// A chunkTable resolves addresses. A checkpoint takes a copy to its own lane.
type chunkTable struct {
	chunks     []chunk
	offsetBits uint
}

func (t *chunkTable) at(a address) *record {
	offset := (a & (1<<t.offsetBits - 1)) * recordAlignment
	return (*record)(unsafe.Pointer(&t.chunks[a>>t.offsetBits].memory[offset]))
}

func (t *chunkTable) address(number, offset int) address {
	return address(number<<t.offsetBits | offset/recordAlignment)
}

// A ring holds records in three queues of chunks: for small values, for large ones, and for summaries. Records are added at a queue's tail, and
// memory is reclaimed a chunk at a time from its head. It is made of chunks, not one array, so that it can take memory
// as it is needed and can exceed any budget when the records that must stay do.
type ring struct {
	chunkTable
	room                     *room
	warming                  bool // it belongs to an ingest
	chunkBytes               int
	values, large, summaries chunkQueue
	vacant                   []int // numbers with no memory
}

type chunkQueue struct {
	full  []int // oldest first
	tail  int   // the chunk being filled, or 0
	bytes int   // in all of those
}

func newRing(shared *room) ring {
	size := shared.chunkBytes()
	offsetBits := uint(bits.TrailingZeros(uint(size / recordAlignment)))
	return ring{chunkTable: chunkTable{make([]chunk, 1), offsetBits}, room: shared, chunkBytes: size}
}

func (g *ring) queues() [3]*chunkQueue { return [...]*chunkQueue{&g.values, &g.large, &g.summaries} }

// isLarge holds for every record that has a chunk to itself.
func (g *ring) isLarge(size int) bool { return size > min(largeRecordBytes, g.chunkBytes/4) }

func (g *ring) queueFor(size int) *chunkQueue {
	if g.isLarge(size) {
		return &g.large
	}
	return &g.values
}

func (g *ring) valueBytes() int { return g.values.bytes + g.large.bytes }

func (g *ring) count(q *chunkQueue, bytes int) {
	q.bytes += bytes
	g.room.bytes.Add(int64(bytes))
	if q == &g.summaries {
		g.room.summaries.Add(int64(bytes))
	} else if g.warming {
		g.room.warming.Add(int64(bytes))
	}
}

func (g *ring) enqueue(q *chunkQueue, number int) {
	q.full, g.chunks[number].serial = append(q.full, number), g.room.serial.Add(1)
}

// headAge is the number of chunks, of all rings, that have been queued since a queue's oldest.
func (g *ring) headAge(q *chunkQueue) int64 { return g.room.serial.Load() - g.chunks[q.full[0]].serial }

// allocate returns a place for a record. It never moves or frees another.
func (g *ring) allocate(q *chunkQueue, size int) address {
	if size > g.chunkBytes/4 {
		c := chunk{used: size}
		if size >= mappedChunkBytes { // in Go's heap, the collector would let as much garbage gather again
			c.memory = g.room.takeLarge(size)
		}
		if c.mapped = c.memory != nil; !c.mapped {
			c.memory = make([]byte, size)
		}
		number := g.add(c)
		g.enqueue(q, number)
		g.count(q, size)
		return g.address(number, 0)
	}
	if q.tail == 0 || g.chunks[q.tail].used+size > g.chunkBytes {
		g.startChunk(q)
	}
	c := &g.chunks[q.tail]
	c.used += size
	return g.address(q.tail, c.used-size)
}

func (g *ring) startChunk(q *chunkQueue) {
	if q.tail != 0 {
		g.enqueue(q, q.tail)
	}
	g.count(q, g.chunkBytes)
	q.tail = g.add(g.room.takeChunk())
}

// crowded reports whether the ring should give up chunks: the budget is used, or so are three quarters of its numbers.
// Each large record takes a number, so under a large budget those run out first.
func (g *ring) crowded() bool {
	return g.room.free() < 0 || len(g.chunks)-len(g.vacant) > 1<<(32-g.offsetBits)/4*3
}

func (g *ring) add(c chunk) (number int) {
	if n := len(g.vacant); n > 0 {
		number, g.vacant = g.vacant[n-1], g.vacant[:n-1]
		g.chunks[number] = c
		return number
	}
	if len(g.chunks) >= 1<<(32-g.offsetBits) {
		panic("store: the cache has run out of addresses; nothing is being checkpointed")
	}
	g.chunks = append(g.chunks, c)
	return len(g.chunks) - 1
}

// takeOldest removes the head chunk from a queue. Its records stay readable until it is freed.
func (g *ring) takeOldest(q *chunkQueue) (number int) {
	number, q.full = q.full[0], q.full[1:]
	g.count(q, -len(g.chunks[number].memory))
	return number
}

// takeAt is takeOldest for any place in the queue.
func (g *ring) takeAt(q *chunkQueue, i int) (number int) {
	number = q.full[i]
	copy(q.full[1:], q.full[:i])
	q.full[0] = number
	return g.takeOldest(q)
}

func (g *ring) free(number int) {
	g.room.giveBack(g.chunks[number])
	g.chunks[number], g.vacant = chunk{}, append(g.vacant, number)
}

func (g *ring) close() {
	for _, q := range g.queues() {
		g.count(q, -q.bytes)
	}
	for _, c := range g.chunks {
		g.room.giveBack(c)
	}
	g.chunks = nil
}
