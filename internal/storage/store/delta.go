package store

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"meridian/internal/protocol/wire"
)

// A delta takes a peer's store from an older checkpoint to a snapshot of this one. The peer describes what it has in an outline
// (outline.go), and installs the delta in one step (install.go). Its pages have the saved state, and then for each space a heading,
// which says how that space is sent:
//
//   - Not at all, if both stores have the same total for it.
//   - As the keys that the history has, if both have a total.
//   - Otherwise whole.
//
// The peer checks each against its total. So a history only says what to send first: where it is wrong or incomplete, a space
// doesn't add up, and is sent again whole.
//
// Replicas cut checkpoints at different entries. A key that is made and deleted between two of ours is in none of our tables, but
// may be in the peer's checkpoint. Keeping such deletions would slow every call. Instead the outline lists the keys that the peer
// has written since the checkpoint of ours from which the delta starts, and we send those that differ.

// A treatment is the value of a space's heading.
type treatment byte

const (
	unchanged treatment = iota
	patched
	replaced
	replacedByCopy // it has the record of an ingest
)

// heading comes before all keys of a space, and is never stored.
func heading(sp SpaceID) []byte { return arrivalKey(sp)[:dataPrefixBytes-1] }

func cutHeading(key []byte) (SpaceID, bool) {
	if len(key) != dataPrefixBytes-1 || key[0] != tagSpaces {
		return 0, false
	}
	return SpaceID(be.Uint64(key[1:])), true
}

// A Delta reads the pages of a delta. One lane at a time may use it.
type Delta struct {
	snapshot *Snapshot
	spared   []SpaceID
	totals   map[SpaceID]Sum
	patches  bool // the history reaches back far enough
	runs     []run
	changes  *merger // of those, or nil
	pairs    *merger // of the snapshot
	before   []run   // the history's last step before those runs
	earlier  *merger // of that
	next     []byte  // the key up to which both have been read

	// last spares each further page of a space the seek past all the deletions at its start, of which a busy service has many.
	last *treatedSpace
}

type treatedSpace struct {
	space SpaceID
	how   treatment
}

// Delta begins one for a peer whose outline is as of our checkpoint since, or as of none for 0. The spared spaces, which are in
// order, are left out. It returns [ErrForgotten] if the history doesn't reach back to that checkpoint.
func (p *Snapshot) Delta(since uint64, spared []SpaceID) (d *Delta, err error) {
	d = &Delta{snapshot: p, spared: spared, patches: since != 0}
	if d.patches {
		if d.runs, err = p.store.changesBetween(since, p.index); err != nil {
			return nil, err
		}
		d.before, _ = p.store.changesBetween(since-1, since) // it only saves time
	}
	if d.totals, err = p.Totals(); err != nil {
		return nil, err
	}
	p.store.history.readers.Add(1)
	return d, nil
}

// Close releases the history's files, but not the snapshot. It must be called once.
func (d *Delta) Close() {
	d.closeMergers()
	d.snapshot.store.history.readers.Add(-1)
}

func (d *Delta) closeMergers() {
	if d.changes != nil {
		d.changes.close()
		d.pairs.close()
		d.earlier.close()
		d.changes = nil
	}
}

// A deltaPage is a page that is being filled.
type deltaPage struct {
	Page
	from, end []byte
	maxBytes  int
	outline   []byte // what is left of it
}

func (p *deltaPage) put(key, value []byte, present bool) bool {
	return p.add(key, value, present, p.maxBytes)
}

// ReadPage returns the page that starts at a key, which is nil for the first. The outline is what [Install.Outline] gave
// for that key or an earlier one, and the page ends where that does at the latest.
func (d *Delta) ReadPage(from []byte, outline Page, maxBytes int) (Page, error) {
	if goesOn := d.changes != nil && len(from) > 0 && bytes.Equal(from, d.next); !goesOn {
		d.closeMergers()
		d.last = nil
		d.changes, d.pairs = d.snapshot.store.newMerger(d.snapshot.store.fs, d.runs, sharedRange), d.snapshot.newMerger()
		d.earlier = d.snapshot.store.newMerger(d.snapshot.store.fs, d.before, sharedRange)
	}
	p := deltaPage{from: maxKey(from, savedKey), end: sharedRange.End, maxBytes: maxBytes, outline: outline.Pairs}
	if p.Index = d.snapshot.index; outline.Next != nil {
		p.end = outline.Next
	}
	if !contains(sharedRange, p.from) || bytes.Compare(p.from, p.end) >= 0 {
		return Page{}, fmt.Errorf("%w: no page starts at that key", ErrBadPage)
	}
	var failure error
	err := d.snapshot.read(func(it *pebble.Iterator) { failure = d.fill(it, &p) })
	if err = cmp.Or(err, failure); err != nil {
		d.closeMergers()
		return Page{}, err
	}
	if p.Next == nil {
		p.Next = bytes.Clone(outline.Next)
	}
	d.next = p.Next
	return p.Page, nil
}

func (d *Delta) fill(it *pebble.Iterator, p *deltaPage) error {
	p.putAll(it, savedRange)
	sp, more := spaceOfKey(p.from) // even if it has no key left, it may have deletions
	known := more && p.inside(sp) && d.last != nil && d.last.space == sp
	if more && !known && it.Error() == nil {
		firstSpace(it, spaceRange(sp).Start)
	} else if !more && it.Error() == nil {
		sp, more = firstSpace(it, maxKey(p.from, savedRange.End))
	}
	for more && p.Next == nil && bytes.Compare(heading(sp), p.end) < 0 {
		if !known {
			how := d.treat(it, p, sp)
			if it.Error() != nil {
				return nil
			}
			d.last = &treatedSpace{sp, how}
		}
		how, err := d.last.how, error(nil)
		if !p.inside(sp) && !p.put(heading(sp), []byte{byte(how)}, true) {
			return nil
		}
		switch how {
		case patched:
			err = d.putChanges(p, sp)
		case replaced, replacedByCopy:
			p.putAll(it, spaceRange(sp))
		}
		if err = cmp.Or(err, it.Error(), d.snapshot.store.Err()); err != nil || p.Next != nil || bytes.Compare(spaceRange(sp).End, p.end) >= 0 {
			return err
		}
		known = false
		sp, more = firstSpace(it, spaceRange(sp).End)
	}
	return nil
}

// firstSpace returns the first that has a key from this one on.
func firstSpace(it *pebble.Iterator, from []byte) (SpaceID, bool) {
	if it.SetBounds(from, sharedRange.End); !it.First() {
		return 0, false
	}
	return spaceOfKey(it.Key())
}

// inside reports whether the page starts after a space's heading.
func (p *deltaPage) inside(sp SpaceID) bool { return bytes.Compare(p.from, heading(sp)) > 0 }

// within returns the part of a range that the page may have.
func (p *deltaPage) within(r pebble.KeyRange) (part pebble.KeyRange, any bool) {
	part = pebble.KeyRange{Start: maxKey(r.Start, p.from), End: minKey(r.End, p.end)}
	return part, bytes.Compare(part.Start, part.End) < 0
}

func (p *deltaPage) putAll(it *pebble.Iterator, r pebble.KeyRange) {
	if r, any := p.within(r); any {
		it.SetBounds(r.Start, r.End)
		for ok := it.First(); ok && p.put(it.Key(), it.Value(), true); {
			ok = it.Next()
		}
	}
}

// outlined passes over the outline's pairs that are below a key, and returns the next.
func (p *deltaPage) outlined(from []byte) (key, value []byte, ok bool) {
	for {
		key, value, rest, ok := cutPair(p.outline)
		if !ok || bytes.Compare(key, from) >= 0 {
			return key, value, ok
		}
		p.outline = rest
	}
}

// treat decides how a space is sent, with the iterator where firstSpace has left it: another seek would cost as much as the space's
// changes. It gives the same answer for each of the space's pages.
func (d *Delta) treat(it *pebble.Iterator, p *deltaPage, sp SpaceID) treatment {
	if _, spared := slices.BinarySearch(d.spared, sp); spared {
		return unchanged
	}
	if it.Valid() && bytes.Equal(it.Key(), arrivalKey(sp)) {
		return replacedByCopy
	}
	holes := it.Valid() && bytes.Compare(it.Key(), dataRange(sp, nil).Start) < 0 // see hasHoles
	key, peersTotal, ok := p.outlined(heading(sp))
	switch total, hasTotal := d.totals[sp]; {
	case !hasTotal || !ok || !bytes.Equal(key, heading(sp)):
	case decodeSum(peersTotal) == total:
		return unchanged
	case d.patches && !holes: // a merge doesn't see the deletions of ranges
		return patched
	}
	return replaced
}

func forgotten(err error) error {
	if err != nil {
		return fmt.Errorf("%w: %w", ErrForgotten, err)
	}
	return nil
}

// putChanges adds a space's keys that are in the history, and those of the outline that the peer has wrong.
func (d *Delta) putChanges(p *deltaPage, sp SpaceID) error {
	keys, any := p.within(dataRange(sp, nil))
	if !any {
		return nil
	}
	s := d.snapshot.store
	p.outlined(keys.Start)
	// compareUpTo deals with the outline's keys up to one that the history has, and reports whether the page has room left.
	compareUpTo := func(changed []byte) bool {
		for {
			key, digest, rest, ok := cutPair(p.outline)
			order := bytes.Compare(key, changed)
			if !ok || order > 0 {
				return true
			}
			if order < 0 && !d.hasHad(key, digest) {
				value, present, err := d.pairs.get(key)
				if s.failAsDamaged(err) != nil || !bytes.Equal(digest, digestOf(value, present)) && !p.put(key, value, present) {
					return false
				}
			}
			p.outline = rest
		}
	}
	if _, err := d.changes.seek(keys.Start); err != nil {
		return forgotten(err)
	}
	err := d.changes.each(func(key, value []byte, present bool) bool {
		return bytes.Compare(key, keys.End) < 0 && compareUpTo(key) && p.put(key, value, present)
	})
	if err == nil && p.Next == nil && s.Err() == nil {
		compareUpTo(keys.End)
	}
	return forgotten(err)
}

// hasHad reports whether a key that has not changed since the delta's start had a digest just before. Most keys of an outline were
// written then, and that step's tables are far smaller than the state. Keys must be asked for in order.
func (d *Delta) hasHad(key, digest []byte) bool {
	value, present, err := d.earlier.get(key)
	if err != nil {
		d.earlier.close()
		d.earlier = d.snapshot.store.newMerger(d.snapshot.store.fs, nil, sharedRange)
	}
	return present && bytes.Equal(digest, digestOf(value, true))
}

// digestOf is what an outline says of a key.
func digestOf(value []byte, present bool) []byte {
	if !present {
		return nil
	}
	return wire.Fixed(nil, SumOf(nil, value).Digest)
}

// newMerger reads a snapshot past the block cache. It is right only in the spaces that have pairs, and no holes.
func (p *Snapshot) newMerger() *merger {
	return p.store.newMerger(fuse{p.store.pebbleFS, p.store}, p.runs, sharedRange)
}

// get looks up a key, which each then passes over. Keys must be asked for in order.
func (m *merger) get(key []byte) (value []byte, present bool, err error) {
	c, err := m.seek(key)
	if c == nil || !bytes.Equal(c.key, key) {
		return nil, false, err
	}
	m.visited = append(m.visited[:0], key...)
	return c.value, c.present, nil
}

// SumOfAll adds up everything but some spaces, which are in order. It reads the whole store, so it is for tests.
func (p *Snapshot) SumOfAll(except []SpaceID) (sum Sum, err error) {
	err = p.read(func(it *pebble.Iterator) {
		it.SetBounds(sharedRange.Start, sharedRange.End)
		for ok := it.First(); ok; ok = it.Next() {
			sp, inSpace := spaceOfKey(it.Key())
			_, excepted := slices.BinarySearch(except, sp)
			if !inSpace || !excepted && !bytes.Equal(it.Key(), holesKey(sp)) {
				sum = sum.Plus(SumOf(it.Key(), it.Value()))
			}
		}
	})
	return sum, err
}
