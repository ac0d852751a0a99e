package store

import (
	"bytes"

	"github.com/tidwall/btree"
)

// A View shows the keys of one space that begin with one byte, as they were when it was opened. It copies nothing then: while it is
// open, the first write to each of those keys leaves it the old value. So it suits a reader that takes milliseconds.
//
// Its methods count as the machine lane's, so another lane may call them only while that one is kept out. A store has at most one view.
type View struct {
	store *Store
	part  *part
	space SpaceID
	tag   byte
	room  int // for more old values

	before    btree.Map[string, oldValue]
	diskEpoch uint32 // the cache's when a value was first left to the disk, or 0
	broken    bool
	key       []byte // scratch
	pair      []byte // what was last returned
}

// An oldValue is what a key had before it was written. One that was not cached stays on the disk, so that the write need not wait for that.
type oldValue struct {
	value           []byte
	present, onDisk bool
}

// oldValueBytes is about what one costs beside its key and its value.
const oldValueBytes = 64

// Open begins to show a space. The view breaks if it would need more than maxBytes. It must be new or closed.
func (v *View) Open(s *Store, sp SpaceID, tag byte, maxBytes int) {
	*v = View{store: s, part: s.partOf(sp), space: sp, tag: tag, room: maxBytes, key: v.key, pair: v.pair}
	v.part.cache.view = v
}

// Close may also be called after the store has been rewound or restored.
func (v *View) Close() { v.part.cache.view, v.before = nil, btree.Map[string, oldValue]{} }

// Broken reports whether the view has lost its state. What it returns from then on means nothing.
func (v *View) Broken() bool {
	overwritten := v.diskEpoch != 0 && v.diskEpoch != v.part.cache.dirty.epoch
	return v.broken || overwritten || v.store.partOf(v.space) != v.part || v.store.Err() != nil
}

// keep is called before each write to the view's cache.
func (v *View) keep(p place, sp SpaceID, key []byte) {
	if sp != v.space || len(key) == 0 || key[0] != v.tag || v.broken {
		return
	}
	if _, kept := v.before.Get(string(key)); kept {
		return
	}
	old := oldValue{onDisk: !p.hasValue()}
	if old.onDisk && v.diskEpoch == 0 {
		v.diskEpoch = v.part.cache.dirty.epoch
	} else if !old.onDisk && !p.absent {
		old.value, old.present = bytes.Clone(p.value()), true
	}
	v.before.Set(string(key), old)
	v.room -= oldValueBytes + len(key) + len(old.value)
	v.broken = v.room < 0
}

// breakView is for a change to a space that leaves no old values.
func (s *Store) breakView(sp SpaceID) {
	if v := s.partOf(sp).cache.view; v != nil && v.space == sp {
		v.broken = true
	}
}

// Get takes a key without the view's byte. The value is valid until the next Get or Next, whatever the machine lane does.
func (v *View) Get(name []byte) ([]byte, bool) {
	v.key = append(append(v.key[:0], v.tag), name...)
	var value []byte
	var found bool
	if old, changed := v.before.Get(string(v.key)); changed {
		value, found = v.resolve(v.key, old)
	} else {
		value, found = v.store.Get(v.space, v.key)
	}
	v.pair = append(v.pair[:0], value...)
	return v.pair, found
}

func (v *View) resolve(key []byte, old oldValue) ([]byte, bool) {
	if old.onDisk {
		return v.part.readDisk(v.space, key)
	}
	return old.value, old.present
}

// Next is like Get, for the first pair in [from, to). An empty to is no end.
func (v *View) Next(from, to []byte) (name, value []byte, found bool) {
	v.key = append(append(v.key[:0], v.tag), from...)
	if len(to) > 0 {
		v.key = append(append(v.key, v.tag), to...)
	} else {
		v.key = append(v.key, v.tag+1)
	}
	start, end := v.key[:1+len(from)], v.key[1+len(from):]
	take := func(k, val []byte) {
		v.pair = append(append(v.pair[:0], k...), val...)
		name, value, found, end = v.pair[1:len(k)], v.pair[len(k):], true, v.pair[:len(k)]
	}
	v.store.Scan(v.space, start, end, func(k, val []byte) bool {
		if _, changed := v.before.Get(string(k)); changed {
			return true
		}
		take(k, val)
		return false
	})
	v.before.Ascend(string(start), func(k string, old oldValue) bool {
		if k >= string(end) {
			return false
		}
		val, present := v.resolve([]byte(k), old)
		if present {
			take([]byte(k), val)
		}
		return !present
	})
	return name, value, found
}
