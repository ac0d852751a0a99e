package store

import (
	"bytes"
	"math/big"
)

const (
	// estimateAbove is the size from which a stripe is measured by the tables' indices. Those count whole blocks of every
	// table, which is too coarse for a shorter one, so that is read.
	estimateAbove = 4 << 20
	// maxBisections bounds the search for a key, and so the key's length. Keys that agree in more bits are not told apart.
	maxBisections = 512
)

// SplitKey returns a key such that a space has about so many bytes between from and that key. It returns nil if the
// space has little more than that left, or if no such key is found. The key need not be one of the space's.
func (s *Store) SplitKey(sp SpaceID, from []byte, size int) ([]byte, error) {
	if size <= estimateAbove {
		page, err := s.ReadPage(sp, from, size)
		page.Release()
		return page.Next, err
	}
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	rest := dataRange(sp, from)
	low, high := rest.Start, rest.End
	for key, step := high, 0; step < maxBisections; key, step = midpoint(low, high), step+1 {
		switch estimate, err := s.db.EstimateDiskUsage(rest.Start, key); {
		case err != nil:
			return nil, s.fail(err)
		case estimate > uint64(size)*5/4:
			high = key
		case step == 0:
			return nil, nil
		case estimate < uint64(size)*3/4:
			low = key
		default:
			return key[dataPrefixBytes:], nil
		}
	}
	return nil, nil
}

// midpoint reads two keys as fractions in base 256, and returns the one halfway between them.
func midpoint(low, high []byte) []byte {
	digits := max(len(low), len(high)) + 1
	number := func(key []byte) *big.Int {
		return new(big.Int).Lsh(new(big.Int).SetBytes(key), uint(8*(digits-len(key))))
	}
	sum := number(low)
	sum.Add(sum, number(high))
	return bytes.TrimSuffix(sum.Rsh(sum, 1).FillBytes(make([]byte, digits)), []byte{0})
}

// ReadStripe is [Store.ReadPage] for the pairs before the key end. If the page reaches that, its Next is end.
// A nil end is the end of the space.
func (s *Store) ReadStripe(sp SpaceID, from, end []byte, maxBytes int) (Page, error) {
	snapshot, err := s.pin(dataRange(sp, from), false)
	if err != nil {
		return Page{}, err
	}
	defer snapshot.Close()
	return snapshot.readStripe(sp, from, end, maxBytes)
}
