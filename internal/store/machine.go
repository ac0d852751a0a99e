package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// A machine is the part of the store that only the machine lane touches.
type machine struct {
	cache   *cache
	drops   []SpaceID // since the last cut
	running *Checkpoint

	// Opening an iterator costs more than a seek, so these two are kept until the disk changes.
	points, ranges *pebble.Iterator
	opened         uint64 // Store.ingests when they were
	rangesEnd      []byte
	key, value     []byte // scratch
}

// Get returns a key's value, which is valid until the next call on the machine lane.
func (s *Store) Get(sp SpaceID, key []byte) ([]byte, bool) {
	p := s.cache.find(sp, key)
	if p.record != nil {
		p.hot = true
		if p.absent {
			return nil, false
		}
		return p.value(), true
	}
	value, found := s.readDisk(sp, key)
	s.cache.fill(p, sp, key, value, !found)
	if !found {
		return nil, false
	}
	// The copy survives the next call's own seek, so that it can be that call's argument.
	s.value = append(s.value[:0], value...)
	return s.value, true
}

// Put gives a key a value, and returns the change in its space's sum.
func (s *Store) Put(sp SpaceID, key, value []byte) (delta Sum) {
	p, old := s.findWithSum(sp, key)
	delta = SumOf(key, value).Minus(old)
	s.cache.write(p, sp, key, value, false, old.Keys == 0)
	return delta
}

// Delete removes a key, and returns the change in its space's sum.
func (s *Store) Delete(sp SpaceID, key []byte) (delta Sum) {
	p, old := s.findWithSum(sp, key)
	if p.record == nil || !p.absent {
		s.cache.write(p, sp, key, nil, true, old.Keys == 0)
	}
	return Sum{}.Minus(old)
}

// Set is Put for a caller that keeps no sum. It never reads the disk.
func (s *Store) Set(sp SpaceID, key, value []byte) {
	s.cache.write(s.cache.find(sp, key), sp, key, value, false, false)
}

// Insert is Set for a key that is known to have no value. If it is deleted before the next checkpoint,
// it never reaches the disk.
func (s *Store) Insert(sp SpaceID, key, value []byte) {
	s.cache.write(s.cache.find(sp, key), sp, key, value, false, true)
}

// Unset is Delete for a caller that keeps no sum. It never reads the disk.
func (s *Store) Unset(sp SpaceID, key []byte) {
	if p := s.cache.find(sp, key); p.record == nil || !p.absent {
		s.cache.write(p, sp, key, nil, true, false)
	}
}

// Warm caches a pair that the disk has, or will have before the space is next used. It takes only room that
// is free, and reports false when there is none.
func (s *Store) Warm(sp SpaceID, key, value []byte) bool {
	if s.cache.bytes+recordSize(len(key), len(value)) > s.cache.budget-s.cache.budget/8 {
		return false
	}
	if p := s.cache.find(sp, key); p.record == nil {
		s.cache.fill(p, sp, key, value, false)
	}
	return true
}

// Drop deletes a space, which must never be used again, and stops any intake into it.
// The disk keeps the space until the next checkpoint, so that a restart can replay against it.
func (s *Store) Drop(sp SpaceID) {
	s.drops = append(s.drops, sp)
	s.dropped.add(sp)
}

// Dirty returns the memory taken by the writes since the last cut, in bytes.
func (s *Store) Dirty() int { return s.cache.dirty.bytes + len(s.drops)*changeBytes }

func (s *Store) findWithSum(sp SpaceID, key []byte) (place, Sum) {
	p := s.cache.find(sp, key)
	if p.record == nil {
		if value, found := s.readDisk(sp, key); found {
			return p, SumOf(key, value)
		}
	} else if !p.absent {
		return p, SumOf(key, p.value())
	}
	return p, Sum{}
}

func (s *Store) readDisk(sp SpaceID, key []byte) (value []byte, found bool) {
	it := s.iterator(&s.points)
	if it == nil {
		return nil, false
	}
	s.key = appendDataKey(s.key[:0], sp, key)
	if it.SeekPrefixGE(s.key) {
		value, err := it.ValueAndErr()
		return value, s.fail(err) == nil
	}
	s.fail(it.Error())
	return nil, false
}

// seekDisk returns an iterator at the first key in a range of a space, or nil if the store has failed.
func (s *Store) seekDisk(sp SpaceID, from, to []byte) *pebble.Iterator {
	it := s.iterator(&s.ranges)
	if it == nil {
		return nil
	}
	if s.key = appendDataKey(s.key[:0], sp, to); len(to) == 0 {
		s.key = appendSpaceKey(s.key[:0], sp, inSpaceEnd)
	}
	// While the bounds stay, Pebble turns a short seek forward into a step.
	if !bytes.Equal(s.key, s.rangesEnd) {
		s.rangesEnd = append(s.rangesEnd[:0], s.key...)
		it.SetBounds(nil, s.rangesEnd)
	}
	s.key = appendDataKey(s.key[:0], sp, from)
	it.ResetStats()
	it.SeekGE(s.key)
	return it
}

func (s *Store) iterator(kept **pebble.Iterator) *pebble.Iterator {
	if s.Err() != nil {
		return nil
	}
	if ingests := s.ingests.Load(); ingests != s.opened {
		s.closeIterators()
		s.opened = ingests
	}
	if *kept == nil {
		it, err := s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
		if s.fail(err) != nil {
			return nil
		}
		*kept = it
	}
	return *kept
}

// closeIterators also lets Pebble delete the files that they were holding on to.
func (s *Store) closeIterators() {
	for _, it := range []*pebble.Iterator{s.points, s.ranges} {
		if it != nil {
			s.fail(it.Close())
		}
	}
	s.points, s.ranges, s.rangesEnd = nil, nil, s.rangesEnd[:0]
}
