package store

import "bytes"

// A warmth fills the cache during an install, since a machine that missed it at each key would fall behind again.
// It takes only the pairs of services, and never of a copy: see warm.go.
//
// The keys that have changed are likely to be busy, so it caches their values. An install reads most blocks of a small state anyway.
// So there it goes through the other keys too, and keeps summaries of those. The cache then knows which keys the disk lacks.
type warmth struct {
	store  *Store
	again  bool // the cache has pairs of the old checkpoint
	passes bool // through all keys of each space that has changed
}

func (s *Store) newWarmth(totals map[SpaceID]Sum, again bool) warmth {
	var size int64
	for _, total := range totals {
		size += total.Bytes
	}
	return warmth{store: s, again: again, passes: !again && size <= int64(s.room.budget/2)}
}

// expectAll says that each pair of a space is going to be added.
func (w *warmth) expectAll(sp SpaceID) {
	if !w.again {
		w.store.partOf(sp).cache.uncached[sp] = &uncached{all: true}
	}
}

// add takes a pair of the new checkpoint.
func (w *warmth) add(key, value []byte, changed bool) {
	sp, _ := spaceOfKey(key)
	key, c := key[dataPrefixBytes:], w.store.partOf(sp).cache
	summarizes := worthSummary(key, value)
	switch p := c.find(sp, key); {
	case p.record != nil:
	case (changed || !summarizes) && w.store.hasSpareRoom():
		c.fill(p, sp, key, value, false)
	case summarizes && !c.crowded() && !w.store.room.tooManySummaries():
		c.summarize(p, sp, key, value)
	case c.uncached[sp] != nil:
		c.uncached[sp].add(key)
	}
}

// addUpTo takes the old pairs that come next, up to a key. None of those may have changed.
func (w *warmth) addUpTo(old *merger, end []byte) error {
	if !w.passes {
		return nil
	}
	return old.each(func(key, value []byte, present bool) bool {
		if bytes.Compare(key, end) >= 0 {
			return false
		}
		if present {
			w.add(key, value, false)
		}
		return true
	})
}

// find returns the cache's record of a key of the old checkpoint, if it has one.
func (w *warmth) find(key []byte) (*cache, place) {
	if !w.again || !isDataKey(key) {
		return nil, place{}
	}
	sp, _ := spaceOfKey(key)
	c := w.store.partOf(sp).cache
	return c, c.find(sp, key[dataPrefixBytes:])
}

func (w *warmth) sumOf(key []byte) (sum Sum, known bool) {
	if _, p := w.find(key); p.record != nil {
		return p.sum(), true
	}
	return Sum{}, false
}

// forget is told of each key that changes.
func (w *warmth) forget(key []byte) {
	if c, p := w.find(key); p.record != nil {
		c.evict(p)
		c.vacate(p)
	}
}
