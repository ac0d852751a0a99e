package store

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"
)

// An Unwritten is what the cache had of one space beyond the disk, after some entry. Laid over a page of any checkpoint from Base
// up to that entry, it gives the page as of the entry. So a copy needn't wait for a checkpoint of the whole store.
type Unwritten struct {
	Base, Index uint64

	encoded []byte // the running checkpoint's changes, and then the later ones
	count   int    // of those
	sort    sync.Once
	changes []unwrittenChange // in order, one for each key
	turns   turns
}

type unwrittenChange struct{ key, value []byte } // the value of a deletion is nil

// Unwritten copies a space's changes, on the machine lane. Base is the index of the last checkpoint that was finished, and index that of
// the last entry. It returns nil if there are more than maxBytes, or if ranges of the space are being dropped.
func (s *Store) Unwritten(sp SpaceID, base, index uint64, maxBytes int64) *Unwritten {
	if len(s.hiddenRanges(sp)) > 0 {
		return nil
	}
	c := s.partOf(sp).cache
	each := func(visit func(key, value []byte, present bool) bool) bool {
		for _, g := range [...]*generation{c.frozen, c.dirty} {
			if g == nil {
				continue
			}
			for i := g.latest[sp].head; i != 0; i = g.changes[i].previous {
				if a := g.changes[i].address; a != 0 {
					if r := c.at(a); !visit(r.key(), r.value(), !r.absent) {
						return false
					}
				}
			}
		}
		return true
	}
	// They are measured first. Growing to some MiB would copy them five times, to fresh memory, while calls wait.
	var size, room int64
	if !each(func(key, value []byte, _ bool) bool {
		size, room = size+int64(2+len(key)+len(value)), room+int64(2*binary.MaxVarintLen32+len(key)+len(value))
		return size <= maxBytes
	}) {
		return nil
	}
	u := &Unwritten{Base: base, Index: index, encoded: s.takeTouched(room), turns: s.newTurns()}
	each(func(key, value []byte, present bool) bool {
		u.encoded, u.count = AppendChange(u.encoded, key, value, present), u.count+1
		return true
	})
	return u
}

// ExpectUnwritten gets memory ready for an Unwritten of so many bytes, or with 0 lets go of it. Its first touch takes several times as long as
// the copying, so that is done here, on a background lane. See journal/a-large-moves-two-stalls.md.
func (s *Store) ExpectUnwritten(size int64) {
	const pageBytes = 4 << 10
	if ready := s.touched.Load(); size == 0 {
		s.touched.Store(nil)
	} else if ready == nil || int64(cap(*ready)) < size {
		memory, turns := make([]byte, size), s.newTurns()
		for at := 0; at < len(memory); at += pageBytes {
			memory[at] = 0
			turns.count()
		}
		s.touched.Store(&memory)
	}
}

// takeTouched leaves that memory alone if it is too small, or far too large.
func (s *Store) takeTouched(size int64) []byte {
	if ready := s.touched.Load(); ready != nil && size <= int64(cap(*ready)) && 16*size > int64(cap(*ready)) && s.touched.CompareAndSwap(ready, nil) {
		return (*ready)[:0]
	}
	return make([]byte, 0, size)
}

// UnwrittenBytes estimates the size of a space's changes from the latest few, on the machine lane.
func (s *Store) UnwrittenBytes(sp SpaceID) (total int64) {
	const samples = 32
	c := s.partOf(sp).cache
	for _, g := range [...]*generation{c.dirty, c.frozen} {
		if g == nil {
			continue
		}
		var bytes, n int64
		for i := g.latest[sp].head; i != 0 && n < samples; i, n = g.changes[i].previous, n+1 {
			if a := g.changes[i].address; a != 0 {
				bytes += int64(c.at(a).keyLen) + int64(c.at(a).valueLen)
			}
		}
		total += min(bytes*int64(g.latest[sp].length)/max(n, 1), int64(g.bytes))
	}
	return total
}

func (u *Unwritten) sortChanges() {
	u.changes = make([]unwrittenChange, 0, u.count)
	_ = EachChange(u.encoded, func(key, value []byte, _ bool) error { // they were encoded here
		u.changes = append(u.changes, unwrittenChange{key, value})
		u.turns.count()
		return nil
	})
	slices.Reverse(u.changes) // so that the later of two is kept
	slices.SortStableFunc(u.changes, func(a, b unwrittenChange) int {
		u.turns.count()
		return bytes.Compare(a.key, b.key)
	})
	u.changes = slices.CompactFunc(u.changes, func(a, b unwrittenChange) bool { return bytes.Equal(a.key, b.key) })
}

// between returns the changes from one key up to another, or for nil to the end.
func (u *Unwritten) between(from, to []byte) []unwrittenChange {
	u.sort.Do(u.sortChanges)
	search := func(key []byte) int {
		i, _ := slices.BinarySearchFunc(u.changes, key, func(c unwrittenChange, key []byte) int { return bytes.Compare(c.key, key) })
		return i
	}
	if to == nil {
		return u.changes[search(from):]
	}
	return u.changes[search(from):search(to)]
}

// Over takes a page of changes that starts at a key, and returns it as of u.Index. That may end earlier. It keeps
// within its stripe, whose end may be nil. Any lane may call it.
func (u *Unwritten) Over(old Page, from, end []byte, maxBytes int) Page {
	if old.Next == nil && end != nil && len(u.between(end, nil)) > 0 {
		old.Next = end
	}
	changes := u.between(from, old.Next)
	if old.Index = u.Index; len(changes) == 0 {
		return old
	}
	defer old.Release()
	page := Page{Index: u.Index}
	o := layer{changes, func(key, value []byte) bool { return page.add(key, value, value != nil, maxBytes) }}
	for rest := old.Pairs; ; {
		key, value, after, ok := cutPair(rest)
		if !ok && o.finish() {
			page.Next = old.Next
		}
		if rest = after; !ok || !o.visit(key, value) {
			return page
		}
	}
}

// A layer passes on what a scan finds, with changes in place of its pairs and between them, until add returns false.
// The value of a deletion is nil.
type layer struct {
	changes []unwrittenChange // that have yet to be passed on
	add     func(key, value []byte) bool
}

func (o *layer) visit(key, value []byte) bool {
	for len(o.changes) > 0 {
		c := &o.changes[0]
		order := bytes.Compare(c.key, key)
		if order > 0 {
			break
		}
		o.changes = o.changes[1:]
		if more := o.add(c.key, c.value); !more || order == 0 {
			return more
		}
	}
	return o.add(key, value)
}

// finish follows a scan that has come to its end.
func (o *layer) finish() bool {
	return !slices.ContainsFunc(o.changes, func(c unwrittenChange) bool { return !o.add(c.key, c.value) })
}
