package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const arrivalBudget = 32 << 20

// A population is the pairs of one space, which are numbered.
type population struct {
	space       SpaceID
	keys, bytes int
}

// taking returns one that takes a share of the cache.
func taking(sp SpaceID, share float64, valueBytes int) population {
	return population{sp, int(share*arrivalBudget) / recordSize(len(benchKey(nil, 0)), valueBytes), valueBytes}
}

// openWith writes some populations by turns, so that they share chunks, and saves them.
func openWith(t *testing.T, o Options, all ...population) *Store {
	o.CacheBytes = arrivalBudget
	s, err := Open(vfs.NewMem(), "store", o)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	const rounds = 1000
	for round := range rounds {
		for _, p := range all {
			for n := p.keys * round / rounds; n < p.keys*(round+1)/rounds; n++ {
				s.Insert(p.space, benchKey(nil, n), make([]byte, p.bytes))
			}
		}
	}
	checkpoint(t, s, 1)
	return s
}

// arrive copies a population into the store, with an entry after each page. The last caching holds for all further pages.
func (p population) arrive(t *testing.T, s *Store, caching ...Caching) {
	in, err := s.Ingest(p.space)
	must(t, err)
	defer in.Close()
	for n := 0; n < p.keys; s.Trim() {
		page := Page{Index: 1}
		for ; n < p.keys && len(page.Pairs) < 64<<10; n++ {
			page.Pairs = AppendPair(page.Pairs, benchKey(nil, n), make([]byte, p.bytes))
		}
		if n < p.keys {
			page.Next = benchKey(nil, n)
		}
		in.Warm(caching[0])
		caching = caching[min(1, len(caching)-1):]
		must(t, in.Add(page, 1))
	}
	s.Adopt(p.space)
}

// cached returns the share of a population whose values the cache has.
func (p population) cached(s *Store) float64 {
	cached := 0
	for n := range p.keys {
		if s.partOf(p.space).cache.find(p.space, benchKey(nil, n)).hasValue() {
			cached++
		}
	}
	return float64(cached) / float64(p.keys)
}

func TestAnArrivalTakesTheRoomOfWhatHasLeft(t *testing.T) {
	stays, leaves, arrives := taking(1, 0.3, 600), taking(2, 0.6, 600), taking(3, 0.4, 600)
	s := openWith(t, Options{}, stays, leaves)
	s.SetUnused(leaves.space, true)
	arrives.arrive(t, s, CacheValues)
	if stays.cached(s) != 1 || arrives.cached(s) != 1 {
		t.Errorf("the cache has %.2f of the service that stays, and %.2f of the one that has come", stays.cached(s), arrives.cached(s))
	}
}

func TestRoomIsMadeBetweenEntriesUntilThereIsAmple(t *testing.T) {
	stays, leaves := taking(1, 0.3, 600), taking(2, 0.6, 600)
	s := openWith(t, Options{}, stays, leaves)
	s.Set(leaves.space, benchKey(nil, 0), []byte("unwritten"))
	s.SetUnused(leaves.space, true)
	for s.MayHaveUnused() {
		s.SweepUnused()
	}
	if free := s.room.free(); free < arrivalBudget/ampleShare || leaves.cached(s) < 0.5 || stays.cached(s) != 1 {
		t.Errorf("%d bytes are free, with %.2f of the service that has left and %.2f of the other", free, leaves.cached(s), stays.cached(s))
	}
	if value, _ := s.Get(leaves.space, benchKey(nil, 0)); string(value) != "unwritten" {
		t.Errorf("a write has become %q", value)
	}
}

func TestWhatHasLeftUnwrittenIsSweptAfterItsCheckpoint(t *testing.T) {
	s, leaves := openWith(t, Options{}), taking(2, 0.9, 600)
	for n := range leaves.keys {
		s.Insert(leaves.space, benchKey(nil, n), make([]byte, leaves.bytes))
	}
	s.SetUnused(leaves.space, true)
	for s.MayHaveUnused() {
		s.SweepUnused()
	}
	if sweeps := s.partOf(leaves.space).cache.sweeps; sweeps > 0 {
		t.Errorf("%d chunks were swept in vain", sweeps)
	}
	for checkpoint(t, s, 2); s.MayHaveUnused(); {
		s.SweepUnused()
	}
	if free := s.room.free(); free < arrivalBudget/ampleShare {
		t.Errorf("only %d bytes are free", free)
	}
}

func TestAnIdleArrivalTakesTheRoomOfLargeValuesOnly(t *testing.T) {
	small, large, arrives := taking(1, 0.6, 600), taking(2, 0.3, 96<<10), taking(3, 0.2, 600)
	s := openWith(t, Options{}, small, large)
	arrives.arrive(t, s, CacheIfSpare)
	if small.cached(s) != 1 || arrives.cached(s) != 1 {
		t.Errorf("the cache has %.2f of the small values, and %.2f of those that have come", small.cached(s), arrives.cached(s))
	}
	taking(4, 0.2, 96<<10).arrive(t, s, CacheIfSpare)
	taking(5, 0.4, 48).arrive(t, s, CacheIfSpare)
	if small.cached(s) < 0.8 {
		t.Errorf("further idle arrivals have left %.2f of the small values", small.cached(s))
	}
}

func TestAServiceThatHasArrivedNeedsNoReadForANewKey(t *testing.T) {
	for _, keys := range []int{100, 2 * mergedKeys} {
		s := openWith(t, Options{})
		population{1, keys, 100}.arrive(t, s, CacheValues)
		if missed := insert(t, s, keys, keys+100); missed > 0 {
			t.Errorf("after %d keys had come, the disk was read for %d new ones", keys, missed)
		}
	}
}

func TestTheKeysOfAnArrivalThatWereNotCachedAreStillFound(t *testing.T) {
	for _, caching := range [][]Caching{{CacheSummaries}, {CacheIfSpare}, {CacheValues}, {CacheHotKeys}, {CacheValues, CacheNothing}, {CacheNothing, CacheValues}} {
		for _, p := range []population{taking(1, 0.01, 8), taking(1, 0.01, 600), taking(1, 0.1, 96<<10), taking(1, 1.2, 48)} {
			s := openWith(t, Options{})
			p.arrive(t, s, caching...)
			for n := 0; n < p.keys; n += 1 + p.keys/500 {
				if value, found := s.Get(p.space, benchKey(nil, n)); !found || len(value) != p.bytes {
					t.Fatalf("with the caching %d, key %d of %+v is missing", caching, n, p)
				}
			}
		}
	}
}

func TestTheIndexOfAnArrivalGrowsInTurns(t *testing.T) {
	x, turns := newIndex(&room{budget: arrivalBudget}), turns{}
	grown, most := 0, 0
	turns.give = func() {
		before := grown
		grown = int(x.shards[0].room.bytes.Load())
		most = max(most, grown-before)
	}
	x.reserve(500_000, &turns)
	if turns.give(); most > grown/indexShards {
		t.Errorf("%d of its %d bytes were cleared without a turn", most, grown)
	}
	x.close()
}

func TestUnwrittenChangesAreSortedInTurns(t *testing.T) {
	const keys = 10_000
	turns := 0
	s := openWith(t, Options{GiveTurn: func() { turns++ }})
	for n := range keys {
		s.Set(1, benchKey(nil, n*7919%keys), nil)
	}
	turns = 0
	if changes := s.Unwritten(1, 1, 2, 1<<30).between(nil, nil); len(changes) != keys || turns < 10*keys/keysPerTurn {
		t.Errorf("%d changes were sorted with %d turns", len(changes), turns)
	}
}
