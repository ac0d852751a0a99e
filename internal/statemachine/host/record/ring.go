package record

import (
	"meridian/internal/platform/prefetch"
	"meridian/internal/storage/store"
)

// A Number is a key that is given out in sequence.
type Number interface {
	~uint64
	Key
}

// A Ring is a Table for records that are added in the order of their numbers, and mostly removed soon. A record's place is its
// number, so there is no search, and records that are used together lie together. One that is still there when the ring comes
// round goes to an ordinary table. Which of the two holds a record differs between replicas, and has no effect.
type Ring[K Number, V Value] struct {
	recent []slot[K, V] // a power of two of them, or none
	used   int
	older  Table[K, V]
}

// Init names the space that the ring is written to.
func (r *Ring[K, V]) Init(space *Space) { r.older.Init(space) }

// Len counts the records.
func (r *Ring[K, V]) Len() int { return r.used + r.older.Len() }

func (r *Ring[K, V]) place(key K) *slot[K, V] { return &r.recent[uint64(key)&uint64(len(r.recent)-1)] }

// Prefetch asks the processor for the place of a recent record.
func (r *Ring[K, V]) Prefetch(key K) {
	if r.used > 0 {
		prefetch.Value(r.place(key))
	}
}

func (r *Ring[K, V]) findRecent(key K) *slot[K, V] {
	if r.used > 0 {
		if s := r.place(key); s.key == key && s.hash != 0 {
			return s
		}
	}
	return nil
}

func (r *Ring[K, V]) find(key K) *slot[K, V] {
	if s := r.findRecent(key); s != nil {
		return s
	}
	return r.older.rows.find(key)
}

// Find returns a record for reading, or nil.
func (r *Ring[K, V]) Find(key K) *V {
	if s := r.find(key); s != nil {
		return &s.value
	}
	return nil
}

// Edit returns a record, which must be there, for changing.
func (r *Ring[K, V]) Edit(key K) *V {
	s := r.find(key)
	if !s.unsaved {
		r.older.noteChange(s, r.Len())
	}
	return &s.value
}

// Add returns an empty record for a number that has none.
func (r *Ring[K, V]) Add(key K) *V {
	if len(r.recent) == 0 || r.place(key).hash != 0 && 2*r.used > len(r.recent) {
		r.resize(max(minSlots, 2*len(r.recent)))
	}
	s := r.claim(key)
	r.older.noteChange(s, r.Len())
	return &s.value
}

func (r *Ring[K, V]) claim(key K) *slot[K, V] {
	s := r.place(key)
	if s.hash != 0 {
		moved := r.older.rows.claim(s.key)
		s.hash = moved.hash
		*moved, *s = *s, slot[K, V]{}
		r.used--
	}
	s.hash, s.key = 1, key
	r.used++
	return s
}

func (r *Ring[K, V]) resize(size int) {
	old := r.recent
	r.recent, r.used = make([]slot[K, V], size), 0
	for i := range old {
		if old[i].hash != 0 {
			*r.claim(old[i].key) = old[i]
		}
	}
}

// Remove drops a record, if it is there.
func (r *Ring[K, V]) Remove(key K) {
	s := r.findRecent(key)
	if s == nil {
		r.older.Remove(key)
		return
	}
	r.older.erase(s)
	r.free(s)
}

func (r *Ring[K, V]) free(s *slot[K, V]) {
	*s = slot[K, V]{}
	if r.used--; sparse(r.used, len(r.recent)) {
		r.resize(len(r.recent) / 4)
	}
}

// All yields the records for reading, in no order. None may be added or removed meanwhile.
func (r *Ring[K, V]) All(yield func(K, *V) bool) {
	if each(r.recent, yield) {
		r.older.All(yield)
	}
}

// Save writes the records that have changed.
func (r *Ring[K, V]) Save() { r.older.save(r.recent, r.find) }

// Restore takes a record that is in the store with this sum, or drops one whose sum is empty.
func (r *Ring[K, V]) Restore(key K, value V, sum store.Sum) {
	if s := r.findRecent(key); s != nil {
		r.free(s)
	}
	r.older.Restore(key, value, sum)
}
