package store

import (
	"errors"
	"maps"
	"slices"
	"sync"
)

// ErrUnkept reports a duplicate that a checkpoint has overwritten, that is no longer wanted, or that doesn't match its sum.
var ErrUnkept = errors.New("the copy was not kept")

const keptPageBytes = 256 << 10

// A Duplicate is a space as it was at some index of the log: as the disk has it, with some changes on top. It can be
// read until a checkpoint of that index or later is written, and kept for longer in another space.
type Duplicate struct {
	From, To SpaceID
	At       uint64   // that index
	Changes  [][]byte // oldest first; the disk may have the first of them already
	Sum      Sum
	Index    uint64 // for its pages

	sort    sync.Once
	changed map[string][]byte // nil for a deletion
	keys    []string
}

func (d *Duplicate) sortChanges() {
	d.changed = map[string][]byte{}
	for _, batch := range d.Changes {
		_ = EachChange(batch, func(key, value []byte, _ bool) error { // what is malformed makes the sum wrong
			d.changed[string(key)] = value
			return nil
		})
	}
	d.keys = slices.Sorted(maps.Keys(d.changed))
}

// ReadDuplicate is [Store.ReadPage] for a duplicate that has not been kept. Any lane may call it.
func (s *Store) ReadDuplicate(d *Duplicate, from []byte, maxBytes int) (Page, error) {
	snapshot, err := s.pin(spaceRange(d.From), false)
	if err != nil {
		return Page{}, err
	}
	defer snapshot.Close()
	if snapshot.index >= d.At {
		return Page{}, ErrUnkept
	}
	d.sort.Do(d.sortChanges)
	page := Page{Index: d.Index}
	i, _ := slices.BinarySearch(d.keys, string(from))
	addChangesWhile := func(due func(key string) bool) bool {
		for ; page.Next == nil && i < len(d.keys) && due(d.keys[i]); i++ {
			if value := d.changed[d.keys[i]]; value != nil {
				page.add([]byte(d.keys[i]), value, true, maxBytes)
			}
		}
		return page.Next == nil
	}
	err = snapshot.scan(d.From, from, func(key, value []byte) bool {
		_, replaced := d.changed[string(key)]
		return addChangesWhile(func(k string) bool { return k < string(key) }) && (replaced || page.add(key, value, true, maxBytes))
	})
	addChangesWhile(func(string) bool { return true })
	return page, err
}

// Keep writes a duplicate as an ingest would, unless the disk has all of it already. It asks before each page whether that
// is still wanted. No checkpoint may be written meanwhile. What it leaves unfinished is erased.
func (s *Store) Keep(d *Duplicate, wanted func() bool) error {
	in, err := s.Ingest(d.To)
	if err != nil {
		return err
	}
	defer in.Close()
	if in.progress.Done {
		return nil
	}
	if in.progress.Next != nil {
		if err := in.StartOver(); err != nil {
			return err
		}
	}
	if err = s.duplicate(d, in, wanted); err != nil && s.enterEra(in.era) == nil {
		defer s.leave()
		_ = s.eraseCopies([]SpaceID{d.To}) // its failure is the store's
	}
	return err
}

func (s *Store) duplicate(d *Duplicate, in *Ingest, wanted func() bool) error {
	var sum Sum
	for wanted() {
		page, err := s.ReadDuplicate(d, in.progress.Next, keptPageBytes)
		if err != nil {
			return err
		}
		_ = EachPair(page.Pairs, func(key, value []byte) error { // the page was made just now
			sum = sum.Plus(SumOf(key, value))
			return nil
		})
		if page.Next == nil && sum != d.Sum {
			break
		}
		if err := in.Add(page, d.Index); err != nil || page.Next == nil {
			return err
		}
	}
	return ErrUnkept
}
