package store

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// Reading a copy back costs half as much as writing it, and its mirror would last that long. So a copy's pairs are summed where they lie in
// the blocks of its tables, just before those get their checksums. Its record keeps that sum, less the pairs that have been
// replaced. When the last round is in, the sum of the whole copy is known. A Scrub later holds the disk to the checksums.
// See journal/verify-first.md and journal/tables-in-one-pass.md.

// KeepSum has the ingest keep Progress.Sum, if the copy has yet to take its first page.
func (in *Ingest) KeepSum() {
	in.progress.HasSum = in.progress.HasSum || in.progress.empty()
}

// withoutReplaced notes the pairs that a page of a later round replaces. It returns the page's changes, less the deletions of
// keys that the copy doesn't have.
func (in *Ingest) withoutReplaced(page Page) (changes []byte, err error) {
	s, keys := in.store, dataRange(in.space, in.progress.Next)
	if page.Next != nil {
		keys.End = appendDataKey(nil, in.space, page.Next)
	}
	it, runs, err := s.viewWithRuns(keys)
	if err != nil {
		return nil, err
	}
	defer it.Close()
	old := s.newMerger(fuse{s.pebbleFS, s}, runs, keys)
	defer old.close()
	changes = in.changes[:0]
	err = EachChange(page.Pairs, func(key, value []byte, present bool) error {
		sum, err := in.sumOf(key, old)
		if in.unlanded = in.unlanded.Minus(sum); present || sum.Keys > 0 {
			changes = AppendChange(changes, key, value, present)
		}
		return err
	})
	in.changes = changes
	return changes, s.failAsDamaged(err)
}

// sumOf asks the copy's cache before its tables. A later round's keys are scattered, so each would cost a block of each table.
// If the cache were wrong, the copy wouldn't add up, and would be read whole.
func (in *Ingest) sumOf(key []byte, tables *merger) (Sum, error) {
	if in.cache != nil {
		if p := in.cache.find(in.space, key); p.record != nil {
			return p.sum(), nil
		}
	}
	return tables.sumOf(in.space, key)
}

// sumOf returns the sum of a key's pair, which is empty if it has none. Keys must be asked for in order.
func (m *merger) sumOf(sp SpaceID, key []byte) (Sum, error) {
	m.sought = appendDataKey(m.sought[:0], sp, key)
	c, err := m.seek(m.sought)
	if c == nil || !c.present || !bytes.Equal(c.key, m.sought) {
		return Sum{}, err
	}
	return SumOf(key, c.value), nil
}

func (s *Store) failAsDamaged(err error) error {
	if err == nil {
		return nil
	}
	return s.fail(asDamage(err))
}

// PinSpace is [Store.Pin] for a reader of one space, who will soon close it.
func (s *Store) PinSpace(sp SpaceID) (*Snapshot, error) { return s.pin(spaceRange(sp), false) }

// SumOfKeys adds up the pairs that a copy has for some keys, which are in order.
func (p *Snapshot) SumOfKeys(sp SpaceID, keys []string) (total Sum, err error) {
	s := p.store
	err = p.read(func(*pebble.Iterator) {
		pairs := s.newMerger(fuse{s.pebbleFS, s}, p.runs, dataRange(sp, nil))
		defer pairs.close()
		for _, key := range keys {
			sum, err := pairs.sumOf(sp, []byte(key))
			if total = total.Plus(sum); s.failAsDamaged(err) != nil {
				return
			}
		}
	})
	return total, err
}

// TotalAt returns the sum that the last checkpoint claims for a space. It is empty unless that checkpoint is of this index.
func (s *Store) TotalAt(sp SpaceID, index uint64) (total Sum, err error) {
	snapshot, err := s.pin(totalsRange, false)
	if err != nil {
		return total, err
	}
	defer snapshot.Close()
	err = snapshot.read(func(it *pebble.Iterator) {
		if snapshot.index == index && it.SeekPrefixGE(totalKey(sp)) {
			total = decodeSum(it.Value())
		}
	})
	return total, err
}
