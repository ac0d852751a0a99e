package record

import (
	"hash/maphash"

	"meridian/internal/storage/store"
)

// rows maps keys to records, in one array with linear probing.
//
// A group has thousands of them, and each is cold by the time that it is next used. Go's map then waits for
// memory three or four times running, and this once. journal/waiting-for-memory.md has the figures.
type rows[K comparable, V any] struct {
	slots []slot[K, V] // a power of two of them, or none
	count int32

	// A message uses one record of a table several times, and only the first use has to search.
	lastAt  int32
	lastKey K
}

type slot[K comparable, V any] struct {
	hash    uint32 // never 0 if the slot is in use
	unsaved bool
	key     K
	value   V
	digest  uint64 // of the version in the store, so that replacing that needs no read
	size    int32  // 0 if there is none
}

func (s *slot[K, V]) stored() store.Sum {
	return store.Sum{Digest: s.digest, Bytes: int64(s.size), Keys: min(1, int64(s.size))}
}

func (s *slot[K, V]) setStored(sum store.Sum) {
	s.digest, s.size, s.unsaved = sum.Digest, int32(sum.Bytes), false
}

const minSlots = 4

// seed is random so that nobody can choose keys that collide. Nothing may depend on a table's order.
var seed = maphash.MakeSeed()

func hashOf[K comparable](key K) uint32 { return uint32(maphash.Comparable(seed, key)) | 1<<31 }

// probe returns the position of a key, or of the free slot at which the search for it ends.
func (t *rows[K, V]) probe(key K) (position int, hash uint32) {
	if key == t.lastKey {
		if s := &t.slots[t.lastAt]; s.hash != 0 && s.key == key {
			return int(t.lastAt), s.hash
		}
	}
	hash = hashOf(key)
	for i, mask := int(hash), len(t.slots)-1; ; i++ {
		if s := &t.slots[i&mask]; s.hash == 0 || s.hash == hash && s.key == key {
			t.lastKey, t.lastAt = key, int32(i&mask)
			return i & mask, hash
		}
	}
}

// find returns a key's slot, or nil. It is valid until a key is added or deleted.
func (t *rows[K, V]) find(key K) *slot[K, V] {
	if t.count == 0 {
		return nil
	}
	if i, _ := t.probe(key); t.slots[i].hash != 0 {
		return &t.slots[i]
	}
	return nil
}

// claim is find, but adds an empty record if there is none.
func (t *rows[K, V]) claim(key K) *slot[K, V] {
	if t.slots == nil {
		t.resize(minSlots)
	}
	i, hash := t.probe(key)
	s := &t.slots[i]
	if s.hash != 0 {
		return s
	}
	if 4*int(t.count+1) > 3*len(t.slots) {
		t.resize(2 * len(t.slots))
		return t.claim(key)
	}
	s.hash, s.key = hash, key
	t.count++
	return s
}

// delete removes a key that is there. It closes the gap, so that searches never wade through the dead.
func (t *rows[K, V]) delete(key K) {
	gap, _ := t.probe(key)
	mask := len(t.slots) - 1
	for i := (gap + 1) & mask; t.slots[i].hash != 0; i = (i + 1) & mask {
		if (i-int(t.slots[i].hash))&mask >= (i-gap)&mask {
			t.slots[gap], gap = t.slots[i], i
		}
	}
	t.slots[gap] = slot[K, V]{}
	if t.count--; sparse(int(t.count), len(t.slots)) {
		t.resize(len(t.slots) / 4)
	}
}

// sparse reports whether so many slots waste enough memory to be worth shrinking.
func sparse(used, slots int) bool { return slots > 256 && used < slots/16 }

func (t *rows[K, V]) resize(size int) {
	old := t.slots
	t.slots, t.lastAt = make([]slot[K, V], size), 0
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

// each yields the keys and values of the slots that are in use, and reports whether it came to the end.
func each[K comparable, V any](slots []slot[K, V], yield func(K, *V) bool) bool {
	for i := range slots {
		if s := &slots[i]; s.hash != 0 && !yield(s.key, &s.value) {
			return false
		}
	}
	return true
}
