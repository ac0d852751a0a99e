package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"meridian/internal/protocol/wire"
)

// A backup holds the pages of a restore (Store.Restore), but for the copies of arriving services. Those travel outside the logs,
// so they may hold what their source has written after the cut, and a restored replica must fetch them again.
//
// The keys that bound a range are opaque, and an empty one stands for no bound.

func boundedRange(from, end []byte) pebble.KeyRange {
	r := pebble.KeyRange{Start: maxKey(from, sharedRange.Start), End: sharedRange.End}
	if len(end) > 0 {
		r.End = minKey(end, r.End)
	}
	r.Start = minKey(r.Start, r.End)
	return r
}

// pastCopy returns a range without the copy in which it begins, if it does.
func pastCopy(it *pebble.Iterator, r pebble.KeyRange) pebble.KeyRange {
	it.SetBounds(nil, nil)
	if sp, in := spaceOfKey(r.Start); in && it.SeekPrefixGE(arrivalKey(sp)) {
		r.Start = minKey(spaceRange(sp).End, r.End)
	}
	return r
}

// ReadRange is ReadPage for a backup, up to a key.
func (p *Snapshot) ReadRange(from, end []byte, maxBytes int) (Page, error) {
	page, r := Page{Index: p.index}, boundedRange(from, end)
	for {
		rest, err := p.readSmallSpaces(&page, r, maxBytes)
		sp, own, large := cutDataKey(rest)
		if err != nil || !large {
			return page, err
		}
		key := appendDataKey(nil, sp, nil)
		if err := p.scan(sp, own, func(own, value []byte) bool {
			key = append(key[:dataPrefixBytes], own...)
			return bytes.Compare(key, r.End) < 0 && page.add(key, value, true, maxBytes)
		}); err != nil || page.Next != nil {
			return page, err
		}
		r.Start = minKey(spaceRange(sp).End, r.End)
	}
}

// smallSpaceBytes is how much of a space is read through the block cache. Going past that means a seek in each of its tables.
const smallSpaceBytes = 32 << 10

// readSmallSpaces adds to a page, until it comes to a space that is not small. It returns the key at which it has then stopped.
func (p *Snapshot) readSmallSpaces(page *Page, r pebble.KeyRange, maxBytes int) (rest []byte, err error) {
	err = p.read(func(it *pebble.Iterator) {
		if r = pastCopy(it, r); it.Error() != nil {
			return
		} else if _, _, inside := cutDataKey(r.Start); inside && !bytes.Equal(r.Start, r.End) { // a page has ended there, so the space is probably large
			rest = r.Start
			return
		}
		it.SetBounds(r.Start, r.End)
		current, began := SpaceID(0), len(page.Pairs)
		for ok := it.First(); ok; {
			key := it.Key()
			sp, in := spaceOfKey(key)
			if sp != current || !in {
				current, began = sp, len(page.Pairs)
			}
			switch {
			case in && len(key) == dataPrefixBytes && key[dataPrefixBytes-1] == inSpaceArrival:
				ok = it.SeekGE(spaceRange(sp).End)
			case len(page.Pairs)-began > smallSpaceBytes && key[dataPrefixBytes-1] == inSpaceData:
				rest, ok = bytes.Clone(key), false
			default:
				ok = page.add(key, it.Value(), true, maxBytes) && it.Next()
			}
		}
	})
	return rest, err
}

// Version names the tables that have anything to say of a range, without reading the range. Tables never change, so two snapshots
// of one open store have the same pairs wherever they have the same version. The salt must tell that store from any other.
func (p *Snapshot) Version(salt uint64, from, end []byte) (version []byte, err error) {
	s := p.store
	err = p.read(func(it *pebble.Iterator) {
		r := pastCopy(it, boundedRange(from, end))
		version = wire.Bytes(wire.Bytes(wire.Fixed(nil, salt), r.Start), r.End)
		for _, table := range p.runs {
			keys := pebble.KeyRange{Start: maxKey(table.keys.Start, r.Start), End: minKey(table.keys.End, r.End)}
			if bytes.Compare(keys.Start, keys.End) >= 0 {
				continue
			}
			if touches, err := p.tables.touches(table.path, keys); err != nil {
				s.fail(asDamage(&tableError{table.path, err}))
				return
			} else if touches {
				version = wire.Bytes(wire.Bytes(wire.Bytes(version, []byte(table.path)), keys.Start), keys.End)
			}
		}
	})
	sum := sha256.Sum256(version)
	return sum[:16], err
}

// touches reports whether a table sets or deletes any key of a range.
func (p *tablePool) touches(path string, keys pebble.KeyRange) (bool, error) {
	c := cursor{path: path, key: keys.Start, end: keys.End}
	defer c.close()
	if err := c.open(p); err != nil || c.key != nil {
		return true, err
	}
	deletions, err := c.reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || deletions == nil {
		return false, err
	}
	defer deletions.Close()
	span, err := deletions.SeekGE(keys.Start)
	return span != nil && bytes.Compare(span.Start, keys.End) < 0, err
}

// Splits returns, in order, keys at which tables begin. The tables that begin between two of them have at least so many bytes.
func (p *Snapshot) Splits(partBytes int64) (keys [][]byte) {
	passed := int64(0)
	for _, table := range slices.SortedFunc(slices.Values(p.runs), func(a, b run) int { return bytes.Compare(a.keys.Start, b.keys.Start) }) {
		if passed >= partBytes && contains(sharedRange, table.keys.Start) {
			keys, passed = append(keys, table.keys.Start), 0
		}
		if info, err := p.store.fs.Stat(table.path); err == nil {
			passed += info.Size()
		}
	}
	return slices.CompactFunc(keys, bytes.Equal)
}

// SumPage returns what the pairs of each space add up to in a page of a restore, and the totals that the page claims.
func SumPage(pairs []byte) (sums, claims []Total, err error) {
	err = EachPair(pairs, func(key, value []byte) error {
		if sp, is := cutTotalKey(key); is {
			claims = append(claims, Total{sp, decodeSum(value)})
		} else if sp, own, is := cutDataKey(key); is {
			if len(sums) == 0 || sums[len(sums)-1].Space != sp {
				sums = append(sums, Total{Space: sp})
			}
			last := &sums[len(sums)-1]
			last.Sum = last.Sum.Plus(SumOf(own, value))
		}
		return nil
	})
	return sums, claims, err
}

// EachOfSpace visits the pairs of one space in a page of a restore, with the keys that they have inside that space.
func EachOfSpace(pairs []byte, sp SpaceID, visit func(key, value []byte) error) error {
	return EachPair(pairs, func(key, value []byte) error {
		if of, own, is := cutDataKey(key); is && of == sp {
			return visit(own, value)
		}
		return nil
	})
}

func cutDataKey(key []byte) (sp SpaceID, own []byte, is bool) {
	if sp, in := spaceOfKey(key); in && key[dataPrefixBytes-1] == inSpaceData {
		return sp, key[dataPrefixBytes:], true
	}
	return 0, nil, false
}
