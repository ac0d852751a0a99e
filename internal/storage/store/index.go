package store

import (
	"hash/maphash"
	"math/bits"
	"unsafe"
)

const (
	minIndexBits = 3
	// A large cache's index is in shards that grow one by one. As one table, it held up the machine lane
	// for 30 ms when it doubled at half a million keys.
	indexShards  = 128
	shardedBytes = 16 << 20
)

// An index finds records by key: an open-addressed table with linear probing. A cell holds 32 bits
// of the hash beside the address, so a lookup usually touches one cell and one record, and growing
// or deleting touches no record at all.
//
// The seed is random so that a service can't choose keys that collide. No answer depends on it.
// Nor does which records are evicted, in a cache as small as a simulation's.
//
// The index of a large cache takes its memory from the cache's budget. With the smallest records it is half as large as
// they are.
type index struct {
	shards []shard // by a hash's low bits
	seed   maphash.Seed
}

type shard struct {
	cells []cell
	shift uint // a hash's top bits are its home
	count int
	slab  *slab // that has the cells, or nil
	room  *room // that its growth is counted in, or nil
}

type cell struct {
	hash    uint32
	address address
}

const cellBytes = int(unsafe.Sizeof(cell{}))

func newIndex(shared *room) index {
	x := index{shards: make([]shard, 1), seed: maphash.MakeSeed()}
	var counted *room
	if shared.budget >= shardedBytes {
		x.shards, counted = make([]shard, indexShards), shared
	}
	for i := range x.shards {
		x.shards[i] = shard{cells: make([]cell, 1<<minIndexBits), shift: 32 - minIndexBits, room: counted}
	}
	return x
}

func (x *index) of(hash uint32) *shard { return &x.shards[int(hash)&(len(x.shards)-1)] }

func (x *index) len() (records int) {
	for i := range x.shards {
		records += x.shards[i].count
	}
	return records
}

func (x *index) hash(sp SpaceID, key []byte) uint32 {
	return uint32((maphash.Bytes(x.seed, key) ^ uint64(sp)) * 0x9e3779b97f4a7c15 >> 32)
}

func (x *shard) home(hash uint32) int { return int(hash >> x.shift) }
func (x *shard) after(i int) int      { return (i + 1) & (len(x.cells) - 1) }

// position returns the cell that holds an address, or the first free one if the address is 0.
func (x *shard) position(hash uint32, a address) int {
	i := x.home(hash)
	for x.cells[i].address != a {
		i = x.after(i)
	}
	return i
}

func (x *shard) insert(hash uint32, a address) {
	if x.count++; x.count > len(x.cells)/8*5 {
		x.resize(x.shift - 1)
	}
	x.cells[x.position(hash, 0)] = cell{hash, a}
}

// reserve makes room at once for so many more records.
func (x *index) reserve(records int, turns *turns) {
	for i := range x.shards {
		s := &x.shards[i]
		if shift := uint(32 - bits.Len(uint((s.count+records/len(x.shards))/5*8))); shift < s.shift {
			s.resize(shift)
			turns.yield()
		}
	}
}

func (x *shard) resize(shift uint) {
	old := x.cells
	defer x.room.giveBackCells(old, x.slab)
	x.cells, x.slab = x.room.takeCells(1 << (32 - shift))
	x.shift = shift
	if x.room != nil {
		x.room.bytes.Add(int64((len(x.cells) - len(old)) * cellBytes))
	}
	for _, c := range old {
		if c.address != 0 {
			x.cells[x.position(c.hash, 0)] = c
		}
	}
}

func (x *shard) move(hash uint32, from, to address) { x.cells[x.position(hash, from)].address = to }

// remove closes the gap that it leaves, so that lookups never wade through deleted cells.
func (x *shard) remove(hash uint32, a address) {
	gap, mask := x.position(hash, a), len(x.cells)-1
	for i := x.after(gap); x.cells[i].address != 0; i = x.after(i) {
		if (i-x.home(x.cells[i].hash))&mask >= (i-gap)&mask {
			x.cells[gap], gap = x.cells[i], i
		}
	}
	x.cells[gap] = cell{}
	if x.count--; x.count < len(x.cells)/8 && len(x.cells) > 1<<minIndexBits {
		x.resize(x.shift + 1)
	}
}

// close gives back what the index has taken from the budget.
func (x *index) close() {
	for i := range x.shards {
		if s := &x.shards[i]; s.room != nil {
			s.room.bytes.Add(int64((1<<minIndexBits - len(s.cells)) * cellBytes))
			s.room.giveBackCells(s.cells, s.slab)
			*s = shard{}
		}
	}
}
