package record

import (
	"bytes"
	"iter"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/prefetch"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// A Key names a record, in memory and in the store.
type Key interface {
	comparable
	AppendKey(b []byte) []byte
}

// A Value is a record.
type Value interface{ AppendValue(b []byte) []byte }

// A Table holds records by their keys. A pointer to a record is valid until one is added or removed.
type Table[K Key, V Value] struct {
	rows  rows[K, V]
	space *Space
	// changed lists the unsaved keys, and maybe some that are gone, so that Save needn't read a large
	// table. Once it is longer than the table it stops growing, and is ignored.
	overrun bool
	changed []K
}

// Init names the space that the table is written to.
func (t *Table[K, V]) Init(space *Space) { *t = Table[K, V]{space: space} }

// Len counts the records.
func (t *Table[K, V]) Len() int { return int(t.rows.count) }

// Find returns a record for reading, or nil.
func (t *Table[K, V]) Find(key K) *V {
	if s := t.rows.find(key); s != nil {
		return &s.value
	}
	return nil
}

// Prefetch asks the processor for the place where the search for a key begins.
func (t *Table[K, V]) Prefetch(key K) {
	if slots := t.rows.slots; len(slots) > 0 {
		prefetch.Value(&slots[int(hashOf(key))&(len(slots)-1)])
	}
}

// Get returns a copy of a record, or an empty one.
func (t *Table[K, V]) Get(key K) (value V, ok bool) {
	if s := t.rows.find(key); s != nil {
		return s.value, true
	}
	return value, false
}

// Edit returns a record for changing. It adds an empty one if there is none.
func (t *Table[K, V]) Edit(key K) *V {
	s := t.rows.claim(key)
	if !s.unsaved {
		t.noteChange(s, t.Len())
	}
	return &s.value
}

func (t *Table[K, V]) noteChange(s *slot[K, V], records int) {
	s.unsaved = true
	if t.space.Unsaved++; !t.overrun {
		t.changed, t.overrun = append(t.changed, s.key), len(t.changed) >= records
	}
}

// Remove drops a record, if it is there.
func (t *Table[K, V]) Remove(key K) {
	if s := t.rows.find(key); s != nil {
		t.erase(s)
		t.rows.delete(key)
	}
}

func (t *Table[K, V]) erase(s *slot[K, V]) {
	space := t.space
	if s.unsaved {
		space.Unsaved--
	}
	if s.size != 0 || space.Tracked() {
		space.Key = s.key.AppendKey(space.Key[:0])
		space.Erase(space.Key, s.stored())
	}
}

// All yields the records for reading, in no order. None may be added or removed meanwhile.
func (t *Table[K, V]) All(yield func(K, *V) bool) { each(t.rows.slots, yield) }

// Save writes the records that have changed.
func (t *Table[K, V]) Save() { t.save(nil, t.rows.find) }

// save also takes slots that are outside the table, and a function that finds a key in either.
func (t *Table[K, V]) save(outside []slot[K, V], find func(K) *slot[K, V]) {
	space := t.space
	if t.overrun {
		// A move sends these writes to another group, so all replicas must make them in one order.
		t.changed = t.changed[:0]
		for _, slots := range [...][]slot[K, V]{t.rows.slots, outside} {
			for i := range slots {
				if slots[i].unsaved {
					t.changed = append(t.changed, slots[i].key)
				}
			}
		}
		slices.SortFunc(t.changed, func(a, b K) int {
			space.Key, space.Value = a.AppendKey(space.Key[:0]), b.AppendKey(space.Value[:0])
			return bytes.Compare(space.Key, space.Value)
		})
	}
	for keys := range slices.Chunk(t.changed, store.FetchKeys) {
		var slots [store.FetchKeys]*slot[K, V]
		for _, key := range keys {
			t.Prefetch(key)
		}
		n := 0
		for _, key := range keys {
			if s := find(key); s != nil && s.unsaved {
				s.unsaved, slots[n], space.keys[n] = false, s, key.AppendKey(space.keys[n][:0])
				n++
			}
		}
		space.Fetch(space.keys[:n])
		for i, s := range slots[:n] {
			space.Value = s.value.AppendValue(space.Value[:0])
			s.setStored(space.Write(space.keys[i], space.Value, s.stored()))
		}
	}
	t.changed, t.overrun = t.changed[:0], false
}

// Restore takes a record that is in the store with this sum, or drops one whose sum is empty.
func (t *Table[K, V]) Restore(key K, value V, sum store.Sum) {
	if sum.Keys != 0 {
		s := t.rows.claim(key)
		s.value = value
		s.setStored(sum)
	} else if t.rows.find(key) != nil {
		t.rows.delete(key)
	}
}

// Due returns, in order, the first keys of the records whose time has come, and the next time after that. If more are due
// than the limit allows, that time is 0.
func Due[K, V any](now grid.Time, most *limits.Count, records iter.Seq2[K, V], at func(K, V) grid.Time, compare func(a, b K) int) (keys []K, next grid.Time) {
	cut := false
	trim := func() {
		if slices.SortFunc(keys, compare); most.Exceeded(len(keys)) {
			keys, cut, next = keys[:most.Get()], true, 0
		}
	}
	next = grid.Never
	for key, value := range records {
		if when := at(key, value); when > now {
			next = min(next, when)
		} else if !cut || compare(key, keys[most.Get()-1]) < 0 {
			if keys = append(keys, key); len(keys) > 2*most.Get() {
				trim()
			}
		}
	}
	trim()
	return keys, next
}
