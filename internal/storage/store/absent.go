package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
	"github.com/zeebo/xxh3"
)

// Learning from Pebble that it lacks a key takes a filter of each overlapping table, and costs as much as several calls.
// Every new key pays that. So a cache learns which keys of a space the disk may have beside its own: each search in vain
// pays for listing a few more. A space that began empty is known after the first. See journal/new-keys.md.

const (
	// One search in vain lists so many keys, or pairs of so many bytes.
	listedKeys, listedBytes = 256, 64 << 10

	filterWords = 128
	// fullFilter is how many keys leave a filter of no use, so that listing more is a waste.
	fullFilter = filterWords * 64 / 4
)

// uncached is what a cache knows of the keys of one space that only the disk has. Forgetting it is always safe.
type uncached struct {
	next   []byte // the keys before this have been listed
	all    bool   // or all have
	added  int
	filter *[filterWords]uint64 // a Bloom filter of those that were listed or evicted, or nil if there are none
}

// filterBits are not from the index's hash, so that a simulation replays.
func filterBits(key []byte) [2]uint64 {
	hash := xxh3.Hash(key)
	return [...]uint64{hash % (filterWords * 64), hash >> 32 % (filterWords * 64)}
}

func (u *uncached) add(key []byte) {
	if u.added++; u.filter == nil {
		u.filter = new([filterWords]uint64)
	}
	for _, bit := range filterBits(key) {
		u.filter[bit/64] |= 1 << (bit % 64)
	}
}

// lacks reports whether the disk is known to lack a key that isn't cached.
func (u *uncached) lacks(key []byte) bool {
	if u == nil || !u.all && bytes.Compare(key, u.next) >= 0 {
		return false
	} else if u.filter == nil {
		return true
	}
	bits := filterBits(key)
	return u.filter[bits[0]/64]>>(bits[0]%64)&(u.filter[bits[1]/64]>>(bits[1]%64))&1 == 0
}

// readUncached is readDisk for a key of which the cache has no record.
func (in *part) readUncached(sp SpaceID, key []byte) (value []byte, found, read bool) {
	if in.cache.uncached[sp].lacks(key) {
		return nil, false, false
	}
	if value, found = in.readDisk(sp, key); !found {
		in.listMore(sp)
	}
	return value, found, true
}

func (in *part) listMore(sp SpaceID) {
	c := in.cache
	u := c.uncached[sp]
	if u == nil {
		u = new(uncached)
		c.uncached[sp] = u
	}
	if u.all || u.added >= fullFilter {
		return
	}
	it := in.seekDisk(sp, u.next, nil, nil)
	if it == nil {
		return
	}
	for keys, size := 0, 0; it.state == pebble.IterValid; it.next(nil) {
		key, value := it.Key()[dataPrefixBytes:], it.LazyValue()
		if keys, size = keys+1, size+len(key)+value.Len(); keys > listedKeys || keys > 1 && size > listedBytes {
			u.next = bytes.Clone(key)
			return
		}
		if c.find(sp, key).record == nil {
			u.add(key)
		}
	}
	u.all = in.store.fail(it.Error()) == nil
}
