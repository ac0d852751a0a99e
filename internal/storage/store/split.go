package store

import (
	"bytes"
	"math/big"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// estimateAbove is the size from which a stripe is measured by the tables' indices. Those count whole blocks of every
	// table, which is too coarse for a shorter one, so that is read.
	estimateAbove = 4 << 20
	// maxBisections bounds the search for a key, and so the key's length. Keys that agree in more bits are not told apart.
	maxBisections = 512
	// An aligned stripe has at least this part of its size, one in so many. alignTries is how many keys are tried for its end.
	leastStripeShare, alignTries = 16, 3
)

// A Splitter divides spaces into stripes. Each estimate of a range's size reads an index of every table, so it first tries a
// stripe that is as wide as its last. That fits if the keys are spread evenly. One lane at a time may use it.
type Splitter struct {
	Store *Store
	// Aligned makes a stripe end at the simplest key beyond its first quarter: the one with the fewest bits. Stripes that begin at
	// different keys, or that different replicas have measured, then soon end at the same ones.
	Aligned bool

	from, end []byte // of the last stripe
}

// SplitKey returns a key such that a space has about so many bytes between from and that key. It returns nil if the
// space has little more than that left, or if no such key is found. The key need not be one of the space's.
func (r *Splitter) SplitKey(sp SpaceID, from []byte, size int) (end []byte, err error) {
	s := r.Store
	if size <= estimateAbove {
		page, err := s.ReadPage(sp, from, size)
		defer page.Release()
		if !r.Aligned || page.Next == nil {
			return page.Next, err
		}
		key, _, rest, _ := cutPair(page.Pairs)
		for len(rest) > len(page.Pairs)*3/4 {
			key, _, rest, _ = cutPair(rest)
		}
		return simplest(key, page.Next), err
	}
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	// Keys such as decimal numbers are far from evenly spread, so the simplest may leave the stripe next to nothing. It then takes in the next.
	for try, start := 0, from; try < alignTries; try++ {
		if end, err = r.estimate(sp, start, size); end == nil || !r.Aligned {
			break
		}
		start = simplest(midpoint(start, midpoint(start, end)), end)
		if held, err := s.db.EstimateDiskUsage(appendDataKey(nil, sp, from), appendDataKey(nil, sp, start)); err == nil && held >= uint64(size)/leastStripeShare {
			return start, nil
		}
	}
	return end, err
}

// simplest returns the key with the fewest bits that is above low, and not above high.
func simplest(low, high []byte) []byte {
	for i, digit := range high {
		if i < len(low) {
			digit ^= low[i]
		}
		if digit != 0 {
			return append(bytes.Clone(high[:i]), high[i]&(0xff<<(bits.Len8(digit)-1)))
		}
	}
	return high
}

func (r *Splitter) estimate(sp SpaceID, from []byte, size int) (end []byte, err error) {
	s := r.Store
	rest := dataRange(sp, from)
	if left, err := s.db.EstimateDiskUsage(rest.Start, rest.End); err != nil || left <= uint64(size)*5/4 {
		return nil, s.fail(err)
	}
	if guess := r.guess(from); bytes.Compare(guess, from) > 0 {
		estimate, err := s.db.EstimateDiskUsage(rest.Start, appendDataKey(nil, sp, guess))
		if err == nil && uint64(size)*3/4 <= estimate && estimate <= uint64(size)*5/4 { // the search meets any error again
			return guess, nil
		}
	}
	if end, err = s.searchSplit(rest, size); end != nil {
		r.from, r.end = bytes.Clone(from), end
	}
	return end, err
}

// guess adds the last stripe's width to a key. It returns nil if the sum is no key.
func (r *Splitter) guess(from []byte) []byte {
	digits := max(len(from), len(r.from), len(r.end))
	sum := fraction(from, digits)
	if sum.Add(sum, fraction(r.end, digits)).Sub(sum, fraction(r.from, digits)).BitLen() > 8*digits {
		return nil
	}
	return sum.FillBytes(make([]byte, digits))
}

func (s *Store) searchSplit(rest pebble.KeyRange, size int) ([]byte, error) {
	low, high := rest.Start, rest.End
	// The key shares some bytes with the first. To find how many by halving the range would take a step for each of their bits.
	fewest, most := dataPrefixBytes+1, len(low)
	for range maxBisections {
		shared, key := (fewest+most)/2, midpoint(low, high)
		if fewest <= most {
			key = afterPrefix(rest.Start[:shared])
		}
		switch estimate, err := s.db.EstimateDiskUsage(rest.Start, key); {
		case err != nil:
			return nil, s.fail(err)
		case estimate > uint64(size)*5/4 || bytes.Compare(key, rest.End) >= 0:
			high, most = key, min(most, shared-1)
		case estimate < uint64(size)*3/4:
			low, fewest = key, max(fewest, shared+1)
		default:
			return key[dataPrefixBytes:], nil
		}
	}
	return nil, nil
}

// afterPrefix returns the lowest key above all that begin with a prefix, which must have a byte below 0xff.
func afterPrefix(prefix []byte) []byte {
	key := bytes.Clone(prefix)
	for key[len(key)-1] == 0xff {
		key = key[:len(key)-1]
	}
	key[len(key)-1]++
	return key
}

// fraction reads a key as the first digits of a number in base 256.
func fraction(key []byte, digits int) *big.Int {
	return new(big.Int).Lsh(new(big.Int).SetBytes(key), uint(8*(digits-len(key))))
}

// midpoint returns the key that is halfway between two.
func midpoint(low, high []byte) []byte {
	digits := max(len(low), len(high)) + 1
	sum := fraction(low, digits)
	sum.Add(sum, fraction(high, digits))
	return bytes.TrimSuffix(sum.Rsh(sum, 1).FillBytes(make([]byte, digits)), []byte{0})
}
