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
)

// A room is the memory that the rings of all parts share.
type room struct {
	budget  int
	bytes   atomic.Int64
	warming atomic.Int64 // of those, in caches that have yet to be adopted
	serial  atomic.Int64 // of the last chunk queued

	mu    sync.Mutex
	spare [][]byte // chunks of huge pages
	low   atomic.Bool
}

func (r *room) free() int { return r.budget - int(r.bytes.Load()) }

func (r *room) chunkBytes() int {
	return min(max(1<<bits.Len(uint(r.budget/64)), minChunkBytes), maxChunkBytes)
}

// mapChunk returns nil if the system has no memory to map.
func (r *room) mapChunk() []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.low.Store(r.bytes.Load() >= hugeAbove && len(r.spare)*r.chunkBytes() <= hugePageBytes)
	if len(r.spare) == 0 {
		return mapMemory(r.chunkBytes())
	}
	memory := r.spare[0]
	r.spare = r.spare[1:]
	return memory
}

func (r *room) close() {
	for _, memory := range r.spare {
		unmapMemory(memory)
	}
	r.spare = nil
}

// WantsMemory reports, once, that the cache is growing, and that Provide should be called.
func (s *Store) WantsMemory() bool { return s.room.low.Load() && s.room.low.Swap(false) }

// Provide makes memory ready for the cache, on a background lane. The system takes milliseconds to find and
// clear a huge page, and a call must not wait for that.
func (s *Store) Provide() {
	if s.enter() != nil {
		return
	}
	defer s.leave()
	r := s.room
	r.mu.Lock()
	enough := len(r.spare)*r.chunkBytes() > hugePageBytes
	r.mu.Unlock()
	if enough {
		return
	}
	if page := mapMemory(hugePageBytes); page != nil {
		populateHuge(page)
		r.mu.Lock()
		defer r.mu.Unlock()
		r.spare = slices.AppendSeq(r.spare, slices.Chunk(page, r.chunkBytes()))
	}
}
