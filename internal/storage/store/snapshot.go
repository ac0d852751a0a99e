package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// ReadPage returns a space's pairs from a key on, as of the last checkpoint or ingest: about
// maxBytes of them, and at least one.
func (s *Store) ReadPage(sp SpaceID, from []byte, maxBytes int) (Page, error) {
	r := Pager{Store: s}
	defer r.Close()
	return r.ReadStripe(sp, from, nil, maxBytes)
}

// A Snapshot is the whole store as of one checkpoint, with the ingests that had landed when it was
// pinned. It keeps those files on the disk until it is closed. Any lane may use it.
type Snapshot struct {
	store      *Store
	era        uint64
	index      uint64
	stateBytes uint64
	runs       []run // the tables that iter pins, newest first
	lasting    bool  // it is for more than one page, so compactions must reckon with it

	mu       sync.Mutex
	iter     *pebble.Iterator // nil once closed
	tables   tablePool
	scanning *merger // of a scan that may be resumed, or nil
}

// Pin takes a snapshot. Closing or restoring the store closes it.
func (s *Store) Pin() (*Snapshot, error) { return s.pin(wholeRange, true) }

// pin takes a snapshot whose spaces will be read only within a range.
func (s *Store) pin(keys pebble.KeyRange, lasting bool) (*Snapshot, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	if _, restoring := s.Restoring(); restoring {
		return nil, ErrRestoring
	}
	it, runs, err := s.viewWithRuns(keys)
	if err != nil {
		return nil, err
	}
	p := &Snapshot{store: s, era: s.era, iter: it, runs: runs, lasting: lasting, tables: tablePool{fs: fuse{s.pebbleFS, s}, options: s.readOptions}}
	if it.SeekPrefixGE(savedKey) {
		p.index, p.stateBytes, err = decodeSaved(it.Value())
	} else {
		err = it.Error()
	}
	if err != nil {
		it.Close()
		return nil, s.fail(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.snapshots[p] = struct{}{}; lasting {
		s.compactions.images.Add(1)
		p.tables.keep = keptTables
	}
	return p, nil
}

// viewWithRuns returns a view, and those of its tables that overlap a range. Pebble can't give both in one step. But
// a table never comes back, so if the same are listed before and after the view is taken, they are the view's.
func (s *Store) viewWithRuns(keys pebble.KeyRange) (*pebble.Iterator, []run, error) {
	for {
		before, err := s.listRuns(keys)
		if err != nil {
			return nil, nil, s.fail(err)
		}
		it, err := s.view()
		if err != nil {
			return nil, nil, err
		}
		after, err := s.listRuns(keys)
		if err == nil && slices.EqualFunc(before, after, run.equal) {
			return it, after, nil
		}
		if err := s.fail(errors.Join(err, it.Close())); err != nil {
			return nil, nil, err
		}
	}
}

// listRuns returns the tables that overlap a range, newest first.
func (s *Store) listRuns(keys pebble.KeyRange) (runs []run, err error) {
	levels, err := s.db.SSTables(pebble.WithKeyRangeFilter(keys.Start, keys.End))
	for _, level := range levels {
		for _, t := range slices.Backward(level) { // only level 0 has tables that overlap, and it lists the oldest first
			end := t.Largest.UserKey
			if !t.Largest.IsExclusiveSentinel() {
				end = append(slices.Clip(end), 0)
			}
			runs = append(runs, run{s.tablePrefix + t.BackingSSTNum.String() + tableSuffix, pebble.KeyRange{Start: t.Smallest.UserKey, End: end}})
		}
	}
	return runs, err
}

func decodeSaved(head []byte) (index, stateBytes uint64, err error) {
	if len(head) != 16 {
		return 0, 0, fmt.Errorf("%w: the checkpoint's record is malformed", ErrDamaged)
	}
	return be.Uint64(head), be.Uint64(head[8:]), nil
}

// Index returns the log index of the snapshot's checkpoint, or 0 if there had been none.
func (p *Snapshot) Index() uint64 { return p.index }

// State returns the state that was saved with the snapshot's checkpoint.
func (p *Snapshot) State() (state []byte, err error) {
	err = p.read(func(it *pebble.Iterator) {
		it.SetBounds([]byte{tagSaved, 0}, totalsRange.Start)
		for ok := it.First(); ok; ok = it.Next() {
			if state == nil {
				state = make([]byte, 0, min(p.stateBytes, 1<<30))
			}
			state = append(state, it.Value()...)
		}
	})
	if err == nil && uint64(len(state)) != p.stateBytes {
		err = p.store.fail(fmt.Errorf("%w: the saved state has %d bytes, not %d", ErrDamaged, len(state), p.stateBytes))
	}
	return state, err
}

// ReadPage is like [Store.ReadPage] over everything, for a peer's [Store.Restore]. Its keys are opaque.
func (p *Snapshot) ReadPage(from []byte, maxBytes int) (Page, error) {
	r := sharedRange
	if len(from) > 0 {
		if !contains(r, from) {
			return Page{}, fmt.Errorf("%w: no page starts at that key", ErrBadPage)
		}
		r.Start = from
	}
	page := Page{Index: p.index}
	if sp, own, inData := cutDataKey(from); inData { // a space that fills pages is read past Pebble
		key := bytes.Clone(from)
		err := p.scanOn(sp, own, func(own, value []byte) bool {
			key = append(key[:dataPrefixBytes], own...)
			return page.add(key, value, true, maxBytes)
		})
		if err != nil || page.Next != nil {
			return page, err
		}
		r.Start = spaceRange(sp).End
	}
	err := p.read(func(it *pebble.Iterator) {
		it.SetBounds(r.Start, r.End)
		for ok := it.First(); ok && page.add(it.Key(), it.Value(), true, maxBytes); {
			ok = it.Next()
		}
	})
	return page, err
}

// ResumeKey returns the key from which a restore that has reached a cursor can go on with another replica's
// snapshot of the same index. That is the cursor itself inside a space that has the same pairs on all replicas, the
// start of any other space, and nil inside the saved state, which comes first.
func ResumeKey(cursor []byte, identical func(SpaceID) bool) []byte {
	sp, in := spaceOfKey(cursor)
	if !in {
		return nil
	}
	if !identical(sp) {
		return arrivalKey(sp)
	}
	return cursor
}

// ReadSpace is [Store.ReadPage] as of the snapshot.
func (p *Snapshot) ReadSpace(sp SpaceID, from []byte, maxBytes int) (Page, error) {
	page := Page{Index: p.index}
	err := p.scan(sp, from, func(key, value []byte) bool { return page.add(key, value, true, maxBytes) })
	return page, err
}

// scan visits a space's pairs from a key on, past the block cache, until visit returns false.
func (p *Snapshot) scan(sp SpaceID, from []byte, visit func(key, value []byte) bool) error {
	return p.read(func(it *pebble.Iterator) {
		defer p.endScan()
		p.beginScan(it, sp, from, visit)
	})
}

// scanOn is scan for a reader that is likely to go on from where visit returns false. The tables stay open for that.
func (p *Snapshot) scanOn(sp SpaceID, from []byte, visit func(key, value []byte) bool) error {
	return p.read(func(it *pebble.Iterator) {
		if m := p.scanning; m != nil && len(m.cursors) > 0 && bytes.Equal(m.cursors[0].key, appendDataKey(nil, sp, from)) {
			p.resumeScan(visit)
		} else {
			p.beginScan(it, sp, from, visit)
		}
	})
}

func (p *Snapshot) beginScan(it *pebble.Iterator, sp SpaceID, from []byte, visit func(key, value []byte) bool) {
	keys := dataRange(sp, from)
	p.endScan()
	// The merge ignores deletions of ranges, so a space with holes is left to Pebble. Otherwise only a drop makes one, and a dropped space
	// is never written again; an ingest that starts over cuts the tables instead. So if Pebble finds one pair here, none covers any.
	holes := hasHoles(it, sp)
	if it.Error() != nil {
		return
	}
	if it.SetBounds(keys.Start, keys.End); !it.First() {
		return
	}
	if holes {
		for visit(it.Key()[dataPrefixBytes:], it.Value()) && it.Next() {
		}
		return
	}
	p.scanning = p.tables.newMerger(p.runs, keys)
	p.resumeScan(visit)
}

func (p *Snapshot) resumeScan(visit func(key, value []byte) bool) {
	_ = p.store.failAsDamaged(p.scanning.each(func(key, value []byte, present bool) bool { // read returns the store's error
		return !present || visit(key[dataPrefixBytes:], value)
	}))
}

func (p *Snapshot) endScan() {
	if p.scanning != nil {
		p.scanning.close()
		p.scanning = nil
	}
}

// Sum adds up about maxBytes of a space's pairs, from a key on, except those whose keys are in a set. Next is
// where to go on, or nil at the end.
//
// It also checks all blocks of the space's own tables that start among those pairs. Damage to a copy must be found while
// it can still be fetched again, also in the filters and the old records, which a scan doesn't read.
func (p *Snapshot) Sum(sp SpaceID, from []byte, maxBytes int, except map[string]Sum) (sum Sum, next []byte, err error) {
	err = p.scanOn(sp, from, func(key, value []byte) bool {
		if sum.Keys > 0 && sum.Bytes >= int64(maxBytes) {
			next = bytes.Clone(key)
			return false
		}
		if _, left := except[string(key)]; !left {
			sum = sum.Plus(SumOf(key, value))
		}
		return true
	})
	if err != nil {
		return sum, next, err
	}
	starts := spaceRange(sp)
	if from != nil {
		starts.Start = appendDataKey(nil, sp, from)
	}
	if next != nil {
		starts.End = appendDataKey(nil, sp, next)
	}
	return sum, next, p.check(sp, starts)
}

func (p *Snapshot) check(sp SpaceID, starts pebble.KeyRange) error {
	s := p.store
	return p.read(func(*pebble.Iterator) {
		if err := s.checkTables(fuse{s.pebbleFS, s}, p.runs, spaceRange(sp), starts); err != nil {
			s.fail(asDamage(err))
		}
	})
}

// Get returns a copy of a key's value as of the snapshot.
func (p *Snapshot) Get(sp SpaceID, key []byte) (value []byte, found bool, err error) {
	err = p.read(func(it *pebble.Iterator) {
		it.SetBounds(nil, nil)
		if found = it.SeekPrefixGE(appendDataKey(nil, sp, key)); found {
			value = bytes.Clone(it.Value())
		}
	})
	return value, found, err
}

func (p *Snapshot) read(use func(*pebble.Iterator)) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.iter == nil {
		return ErrClosed
	}
	use(p.iter)
	return cmp.Or(p.store.fail(p.iter.Error()), p.store.Err())
}

// Close releases the snapshot's files. It may be called more than once.
func (p *Snapshot) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.iter == nil {
		return
	}
	p.endScan()
	p.tables.trim(0)
	p.store.fail(p.iter.Close())
	p.iter = nil
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	if delete(p.store.snapshots, p); p.lasting {
		p.store.compactions.images.Add(-1)
	}
}

func contains(r pebble.KeyRange, key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0
}
