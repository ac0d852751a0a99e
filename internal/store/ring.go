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

	minChunkBytes = 512
	maxChunkBytes = 256 << 10
	// Smaller chunks than this come from the Go heap: they aren't worth a system call.
	mappedChunkBytes = 64 << 10
	// idleChunks is how many empty chunks are kept for reuse.
	idleChunks = 8
)

// A record is the header of a cached pair; the key and the value follow it in memory.
type record struct {
	space    SpaceID
	size     uint32 // of the record's place, which may outlast a longer value
	keyLen   uint32
	valueLen uint32
	epoch    uint32 // the generation that last wrote it, or 0 if it only repeats the disk
	change   uint32 // its position among that generation's changes
	absent   bool   // the key has no value
	unborn   bool   // the disk has no value, so deleting this one needs no write
	usedIn   uint8  // the tag of the generation in which it was last used, or 0 if not since it was at the ring's head
	dead     bool   // replaced by another record
}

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

// A ring is a queue of chunks of records. Records are added at the tail, and memory is reclaimed a
// chunk at a time from the head. It is made of chunks, not one array, so that it can take memory
// as it is needed and can exceed any budget when the records that must stay do.
type ring struct {
	chunkTable
	room       *room
	warming    bool // it belongs to an intake
	chunkBytes int
	bytes      int   // in the queue and the tail
	queue      []int // full chunks, oldest first
	tail       int   // the chunk being filled, or 0
	idle       []int // empty chunks
	vacant     []int // numbers with no memory
}

func newRing(shared *room) ring {
	size := shared.chunkBytes()
	offsetBits := uint(bits.TrailingZeros(uint(size / recordAlignment)))
	return ring{chunkTable: chunkTable{make([]chunk, 1), offsetBits}, room: shared, chunkBytes: size}
}

func (g *ring) count(bytes int) {
	g.bytes += bytes
	if g.room.bytes.Add(int64(bytes)); g.warming {
		g.room.warming.Add(int64(bytes))
	}
}

func (g *ring) enqueue(number int) {
	g.queue, g.chunks[number].serial = append(g.queue, number), g.room.serial.Add(1)
}

// headAge is the number of chunks, of all rings, that have been queued since this one's oldest.
func (g *ring) headAge() int64 { return g.room.serial.Load() - g.chunks[g.queue[0]].serial }

// allocate returns a place for a record. It never moves or frees another.
func (g *ring) allocate(size int) address {
	if size > g.chunkBytes/4 {
		c := chunk{used: size}
		if size >= mappedChunkBytes { // in Go's heap, the collector would let as much garbage gather again
			c.memory = mapMemory(size)
		}
		if c.mapped = c.memory != nil; !c.mapped {
			c.memory = make([]byte, size)
		}
		number := g.add(c)
		g.enqueue(number)
		g.count(size)
		return g.address(number, 0)
	}
	if g.tail == 0 || g.chunks[g.tail].used+size > g.chunkBytes {
		g.startChunk()
	}
	c := &g.chunks[g.tail]
	c.used += size
	return g.address(g.tail, c.used-size)
}

func (g *ring) startChunk() {
	if g.tail != 0 {
		g.enqueue(g.tail)
	}
	g.count(g.chunkBytes)
	if n := len(g.idle); n > 0 {
		g.tail, g.idle = g.idle[n-1], g.idle[:n-1]
		return
	}
	var c chunk
	if g.chunkBytes >= mappedChunkBytes {
		c.memory = g.room.mapChunk()
	}
	if c.mapped = c.memory != nil; !c.mapped {
		c.memory = make([]byte, g.chunkBytes)
	}
	g.tail = g.add(c)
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

// takeOldest removes the head chunk from the queue. Its records stay readable until it is freed.
func (g *ring) takeOldest() (number int) {
	number, g.queue = g.queue[0], g.queue[1:]
	g.count(-len(g.chunks[number].memory))
	return number
}

func (g *ring) free(number int) {
	c := &g.chunks[number]
	if len(c.memory) == g.chunkBytes && len(g.idle) < idleChunks {
		c.used = 0
		g.idle = append(g.idle, number)
		return
	}
	if c.mapped {
		unmapMemory(c.memory)
	}
	*c = chunk{}
	g.vacant = append(g.vacant, number)
}

func (g *ring) close() {
	for _, c := range g.chunks {
		if c.mapped {
			unmapMemory(c.memory)
		}
	}
	g.chunks = nil
	g.count(-g.bytes)
}
