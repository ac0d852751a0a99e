package host

import "hash/maphash"

// A table maps keys to records, in one array with linear probing.
//
// A group has thousands of them, and each is cold by the time that it is next used. Go's map then waits for
// memory three or four times running, and this once. journal/waiting-for-memory.md has the figures.
type table[K comparable, V any] struct {
	slots []slot[K, V] // a power of two of them, or none
	count int
}

type slot[K comparable, V any] struct {
	hash uint32 // never 0 if the slot is in use
	key  K
	record[V]
}

const minSlots = 4

// tableSeed is random so that nobody can choose keys that collide. Nothing may depend on a table's order.
var tableSeed = maphash.MakeSeed()

// probe returns the position of a key, or of the free slot at which the search for it ends.
func (t *table[K, V]) probe(key K) (position int, hash uint32) {
	hash = uint32(maphash.Comparable(tableSeed, key)) | 1<<31
	for i, mask := int(hash), len(t.slots)-1; ; i++ {
		if s := &t.slots[i&mask]; s.hash == 0 || s.hash == hash && s.key == key {
			return i & mask, hash
		}
	}
}

// find returns a key's record, or nil. It is valid until a key is added or deleted.
func (t *table[K, V]) find(key K) *record[V] {
	if t.count == 0 {
		return nil
	}
	if i, _ := t.probe(key); t.slots[i].hash != 0 {
		return &t.slots[i].record
	}
	return nil
}

// claim is find, but adds an empty record if there is none.
func (t *table[K, V]) claim(key K) *record[V] {
	if 4*(t.count+1) > 3*len(t.slots) {
		t.resize(max(minSlots, 2*len(t.slots)))
	}
	i, hash := t.probe(key)
	s := &t.slots[i]
	if s.hash == 0 {
		s.hash, s.key = hash, key
		t.count++
	}
	return &s.record
}

// delete returns the record that a key had. It closes the gap, so that searches never wade through the dead.
func (t *table[K, V]) delete(key K) (old record[V]) {
	if t.count == 0 {
		return old
	}
	gap, _ := t.probe(key)
	if t.slots[gap].hash == 0 {
		return old
	}
	old, mask := t.slots[gap].record, len(t.slots)-1
	for i := (gap + 1) & mask; t.slots[i].hash != 0; i = (i + 1) & mask {
		if (i-int(t.slots[i].hash))&mask >= (i-gap)&mask {
			t.slots[gap], gap = t.slots[i], i
		}
	}
	t.slots[gap] = slot[K, V]{}
	if t.count--; len(t.slots) > 256 && t.count < len(t.slots)/16 {
		t.resize(len(t.slots) / 4)
	}
	return old
}

func (t *table[K, V]) resize(size int) {
	old := t.slots
	t.slots = make([]slot[K, V], size)
	for _, s := range old {
		if s.hash == 0 {
			continue
		}
		i := int(s.hash) & (size - 1)
		for t.slots[i].hash != 0 {
			i = (i + 1) & (size - 1)
		}
		t.slots[i] = s
	}
}

// all yields the keys and values, in no order. No key may be added or deleted meanwhile.
func (t *table[K, V]) all(yield func(K, V) bool) {
	for i := range t.slots {
		if s := &t.slots[i]; s.hash != 0 && !yield(s.key, s.value) {
			return
		}
	}
}
