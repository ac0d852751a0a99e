package store

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
)

const (
	hugePageBytes = 2 << 20
	hugeAbove     = 4 << 20 // a cache that holds less isn't worth rounding up to huge pages

	maxSpareLarge = 4
)

// A room is the memory that the rings of all parts share.
type room struct {
	budget    int
	bytes     atomic.Int64
	summaries atomic.Int64 // of those, in summaries
	warming   atomic.Int64 // and in the values of caches that have yet to be adopted
	serial    atomic.Int64 // of the last chunk queued
	tight     atomic.Bool  // the last that Trim gave up were neither unused records nor large values

	mu     sync.Mutex
	spare  []chunk  // empty ones
	large  [][]byte // the mappings of the last few large records
	closed bool     // an ingest may give its chunks back after that
	low    atomic.Bool

	slabsMu sync.Mutex
	slabs   map[int][]*slab // that have a free table, by its cells
}

func (r *room) free() int { return r.budget - int(r.bytes.Load()) }

// tooManySummaries reports whether they have their half of the budget.
func (r *room) tooManySummaries() bool { return int(r.summaries.Load()) >= r.budget/2 }

func (r *room) chunkBytes() int {
	return min(max(1<<bits.Len(uint(r.budget/64)), minChunkBytes), maxChunkBytes)
}

func (r *room) takeChunk() (c chunk) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.low.Store(r.bytes.Load() >= hugeAbove && len(r.spare)*r.chunkBytes() <= hugePageBytes)
	if n := len(r.spare); n > 0 {
		c, r.spare = r.spare[n-1], r.spare[:n-1]
		return c
	}
	if r.chunkBytes() >= mappedChunkBytes {
		c.memory = mapMemory(r.chunkBytes())
	}
	if c.mapped = c.memory != nil; !c.mapped {
		c.memory = make([]byte, r.chunkBytes())
	}
	return c
}

// takeLarge returns mapped memory for one record, or nil.
func (r *room) takeLarge(size int) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	for i, b := range r.large {
		if size <= cap(b) && cap(b) <= size+size/16 {
			r.large = slices.Delete(r.large, i, i+1)
			return b[:size]
		}
	}
	return mapMemory(size)
}

// giveBack keeps a chunk for any ring to use, as far as the budget allows. Memory that comes fresh from the system costs
// far more than filling it does.
func (r *room) giveBack(c chunk) {
	r.mu.Lock()
	defer r.mu.Unlock()
	c.memory = c.memory[:cap(c.memory)]
	switch usual := len(c.memory) == r.chunkBytes(); {
	case !r.closed && usual && len(r.spare)*r.chunkBytes() < r.free()+2*hugePageBytes:
		r.spare = append(r.spare, chunk{memory: c.memory, mapped: c.mapped})
	case !c.mapped:
	case r.closed || usual || len(c.memory) > hugePageBytes:
		unmapMemory(c.memory)
	default:
		if r.large = append(r.large, c.memory); len(r.large) > maxSpareLarge {
			unmapMemory(r.large[0])
			r.large = slices.Delete(r.large, 0, 1)
		}
	}
}

func (r *room) close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.spare {
		if c.mapped {
			unmapMemory(c.memory)
		}
	}
	for _, b := range r.large {
		unmapMemory(b)
	}
	r.spare, r.large, r.closed = nil, nil, true
}

// WantsMemory reports, once, that the cache is growing, and that Provide should be called.
func (s *Store) WantsMemory() bool { return s.room.low.Load() && s.room.low.Swap(false) }

// Provide makes memory ready for the cache, on a background lane. The system takes milliseconds to find and
// clear a huge page, and a call must not wait for that.
func (s *Store) Provide() {
	if s.enter() != nil {
		return
	}
	r := s.room
	s.leave() // or a Close would wait for the page
	r.mu.Lock()
	enough := len(r.spare)*r.chunkBytes() > hugePageBytes
	r.mu.Unlock()
	if enough || r.chunkBytes() < mappedChunkBytes { // a smaller chunk may share a page, and be unmapped with it
		return
	}
	if page := mapMemory(hugePageBytes); page != nil {
		populateHuge(page, s.touch)
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.closed {
			unmapMemory(page)
			return
		}
		for memory := range slices.Chunk(page, r.chunkBytes()) {
			r.spare = append(r.spare, chunk{memory: memory, mapped: true})
		}
	}
}
