package store

import "bytes"

// A warmth keeps the cache of use through an install, since a machine that missed it at each key would fall behind again.
// It has only the pairs of services, and never of a copy: see warm.go. See journal/a-warm-catch-up.md.
//
// What the cache has of the old checkpoint stays, unless it changes. The keys that change are likely to be busy, so their values are cached.
// Where the cache lacks most of a service, as after a restart, the install also passes through the other keys, and keeps summaries of
// those. The cache then knows which keys the disk lacks.
type warmth struct {
	store   *Store
	lacking map[SpaceID]int64 // see Store.rollBack
	credit  int               // the bytes that may still be passed through
	passes  bool              // through the present space
}

// creditPerChange is about what is read anyway, to find the pair that a change replaces.
const creditPerChange = 8 << 10

// begin is told how each space is sent, before its pairs.
func (w *warmth) begin(sp SpaceID, how treatment, isService bool) {
	c := w.store.partOf(sp).cache
	w.passes = how == patched && w.lacking[sp] > 0 && w.credit > 0
	switch {
	case isService && (how == replaced || w.passes): // each of its pairs is going to be added
		c.uncached[sp] = &uncached{all: true}
	case how >= replaced:
		delete(c.uncached, sp)
	}
}

// add takes a pair of the new checkpoint. One that is busy is worth the room of another value.
func (w *warmth) add(key, value []byte, changed, busy bool) {
	sp, _ := spaceOfKey(key)
	key, c := key[dataPrefixBytes:], w.store.partOf(sp).cache
	if c.crowded() {
		w.store.Trim()
	}
	summarizes := worthSummary(key, value)
	switch p := c.find(sp, key); {
	case p.record != nil:
	case busy && !c.crowded() || (changed || !summarizes) && w.store.hasSpareRoom():
		c.replace(p, sp, key, value)
	case summarizes && !c.crowded() && !w.store.room.tooManySummaries():
		c.summarize(p, sp, key, value)
	case c.uncached[sp] != nil:
		c.uncached[sp].add(key)
	}
}

// addUpTo takes the old pairs of a space that come next, up to a key. None of those may have changed.
func (w *warmth) addUpTo(old *merger, sp SpaceID, end []byte) error {
	if !w.passes {
		return nil
	}
	w.credit += creditPerChange
	return old.each(func(key, value []byte, present bool) bool {
		if bytes.Compare(key, end) >= 0 {
			return false
		}
		if w.credit -= len(key) + len(value); w.credit < 0 {
			w.passes = false
			delete(w.store.partOf(sp).cache.uncached, sp)
		} else if present {
			w.add(key, value, false, false)
		}
		return w.passes
	})
}

// find returns the cache's record of a key of the old checkpoint, if it has one.
func (w *warmth) find(key []byte) (*cache, place) {
	if !isDataKey(key) {
		return nil, place{}
	}
	sp, _ := spaceOfKey(key)
	c := w.store.partOf(sp).cache
	return c, c.find(sp, key[dataPrefixBytes:])
}

// sumOf knows no key of a space that is being passed through, since the pass must step over its old pair.
func (w *warmth) sumOf(key []byte) (sum Sum, known bool) {
	if _, p := w.find(key); p.record != nil && !w.passes {
		return p.sum(), true
	}
	return Sum{}, false
}

// forget is told of each key that changes, before it is added.
func (w *warmth) forget(key []byte) {
	if c, p := w.find(key); p.record != nil {
		c.kill(p.record)
		c.index.of(p.hash).remove(p.hash, p.address)
		c.vacate(p)
	}
}
