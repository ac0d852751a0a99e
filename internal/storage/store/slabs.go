package store

import (
	"slices"
	"unsafe"
)

// A search reads one cell of the index, anywhere in up to a hundred MiB. In Go's heap that has small pages, and the processor
// spends longer on finding the page than on the cell. So a large cache cuts the cells from its chunks, which are in huge pages.

// leastSlabCells is the size from which on a shard's cells are worth that.
const leastSlabCells = 128

// A slab is a chunk that is cut into tables of one size.
type slab struct {
	chunk
	free [][]cell
}

// takeCells returns an empty table of n cells, which is a power of two, and its slab if it has one.
func (r *room) takeCells(n int) ([]cell, *slab) {
	if r == nil || n < leastSlabCells || n*cellBytes > r.chunkBytes() {
		return make([]cell, n), nil
	}
	r.slabsMu.Lock()
	defer r.slabsMu.Unlock()
	if len(r.slabs[n]) == 0 {
		s := &slab{chunk: r.takeChunk()}
		s.free = slices.Collect(slices.Chunk(unsafe.Slice((*cell)(unsafe.Pointer(&s.memory[0])), len(s.memory)/cellBytes), n))
		if r.slabs == nil {
			r.slabs = map[int][]*slab{}
		}
		r.slabs[n] = append(r.slabs[n], s)
	}
	s := r.slabs[n][0]
	cells := s.free[len(s.free)-1]
	if s.free = s.free[:len(s.free)-1]; len(s.free) == 0 {
		r.slabs[n] = r.slabs[n][1:]
	}
	clear(cells)
	return cells, s
}

func (r *room) giveBackCells(cells []cell, s *slab) {
	if s == nil {
		return
	}
	r.slabsMu.Lock()
	defer r.slabsMu.Unlock()
	n := len(cells)
	if s.free = append(s.free, cells); len(s.free) == 1 {
		r.slabs[n] = append(r.slabs[n], s)
	}
	if len(s.free)*n*cellBytes == len(s.memory) {
		r.slabs[n] = slices.DeleteFunc(r.slabs[n], func(other *slab) bool { return other == s })
		r.giveBack(s.chunk)
	}
}
