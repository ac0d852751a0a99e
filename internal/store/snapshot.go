package store

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// ReadPage returns a space's pairs from a key on, as of the last checkpoint or intake: about
// maxBytes of them, and at least one.
func (s *Store) ReadPage(sp SpaceID, from []byte, maxBytes int) (Page, error) {
	snapshot, err := s.Pin()
	if err != nil {
		return Page{}, err
	}
	defer snapshot.Close()
	return snapshot.ReadSpace(sp, from, maxBytes)
}

// A Snapshot is the whole store as of one checkpoint, with the intakes that had landed when it was
// pinned. It keeps those files on the disk until it is closed. Any lane may use it.
type Snapshot struct {
	store      *Store
	index      uint64
	stateBytes uint64

	mu   sync.Mutex
	iter *pebble.Iterator // nil once closed
}

// Pin takes a snapshot. Closing or restoring the store closes it.
func (s *Store) Pin() (*Snapshot, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	if _, restoring := s.Restoring(); restoring {
		return nil, ErrRestoring
	}
	it, err := s.view()
	if err != nil {
		return nil, err
	}
	p := &Snapshot{store: s, iter: it}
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
	s.snapshots[p] = struct{}{}
	return p, nil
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
		it.SetBounds([]byte{tagSaved, 0}, savedRange.End)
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
	return p.readPage(r, 0, maxBytes)
}

// ResumeKey returns the key from which a restore that has reached a cursor can go on with another replica's
// snapshot of the same index. That is the cursor itself inside a space that has the same pairs on all replicas, the
// start of any other space, and nil inside the saved state, which comes first.
func ResumeKey(cursor []byte, identical func(SpaceID) bool) []byte {
	if len(cursor) < dataPrefixBytes || cursor[0] != tagSpaces {
		return nil
	}
	if sp := SpaceID(be.Uint64(cursor[1:])); !identical(sp) {
		return arrivalKey(sp)
	}
	return cursor
}

// ReadSpace is [Store.ReadPage] as of the snapshot.
func (p *Snapshot) ReadSpace(sp SpaceID, from []byte, maxBytes int) (Page, error) {
	return p.readPage(dataRange(sp, from), dataPrefixBytes, maxBytes)
}

// readPage strips the first skip bytes from each key.
func (p *Snapshot) readPage(r pebble.KeyRange, skip, maxBytes int) (Page, error) {
	page := Page{Index: p.index}
	err := p.read(func(it *pebble.Iterator) {
		it.SetBounds(r.Start, r.End)
		for ok := it.First(); ok && page.add(it.Key()[skip:], it.Value(), true, maxBytes); {
			ok = it.Next()
		}
	})
	return page, err
}

// Sum adds up about maxBytes of a space's pairs, from a key on, except those whose keys are in a set. Next is
// where to go on, or nil at the end.
func (p *Snapshot) Sum(sp SpaceID, from []byte, maxBytes int, except map[string]Sum) (sum Sum, next []byte, err error) {
	err = p.read(func(it *pebble.Iterator) {
		r := dataRange(sp, from)
		it.SetBounds(r.Start, r.End)
		for ok := it.First(); ok; ok = it.Next() {
			key := it.Key()[dataPrefixBytes:]
			if sum.Keys > 0 && sum.Bytes >= int64(maxBytes) {
				next = bytes.Clone(key)
				return
			}
			if _, left := except[string(key)]; !left {
				sum = sum.Plus(SumOf(key, it.Value()))
			}
		}
	})
	return sum, next, err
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
	return p.store.fail(p.iter.Error())
}

// Close releases the snapshot's files. It may be called more than once.
func (p *Snapshot) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.iter == nil {
		return
	}
	p.store.fail(p.iter.Close())
	p.iter = nil
	p.store.mu.Lock()
	defer p.store.mu.Unlock()
	delete(p.store.snapshots, p)
}

func contains(r pebble.KeyRange, key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0
}
