package store

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestABulkReadLeavesTheBlockCacheAlone(t *testing.T) {
	const keys = 40_000
	s, err := Open(vfs.NewMem(), "store", Options{})
	must(t, err)
	defer s.Close()
	fillSpace(t, s, 1, keys)
	before := s.db.Metrics().BlockCache.Size
	read := readAll(t, func(from []byte) (Page, error) { return s.ReadPage(1, from, 1<<20) })
	if cached := s.db.Metrics().BlockCache.Size - before; len(read) != keys || cached > keys*benchValueBytes/20 {
		t.Errorf("reading %d pairs put %d bytes in the cache", len(read), cached)
	}
}

// Erasing a space cuts the tables that it shares with its neighbours, and leaves its old pairs in their files.
func TestABulkReadAgreesWithPebbleAcrossLevelsAndCutTables(t *testing.T) {
	for seed := range uint64(10) {
		rng, s := rand.New(rand.NewPCG(seed, 2)), openSmall(t, vfs.NewMem())
		for index := uint64(1); index <= 30; index++ {
			for range 200 {
				sp, key := SpaceID(rng.IntN(3)), fmt.Append(nil, rng.IntN(300))
				if s.Set(sp, key, []byte(strings.Repeat(fmt.Sprint(index), rng.IntN(200)))); rng.IntN(3) == 0 {
					s.Unset(sp, key)
				}
			}
			checkpoint(t, s, index)
			switch r := spaceRange(SpaceID(rng.IntN(3))); rng.IntN(6) {
			case 0:
				must(t, s.db.Excise(context.Background(), r))
			case 1:
				must(t, s.db.Compact(context.Background(), r.Start, r.End, false))
			}
			for sp := range SpaceID(3) {
				if got, want := readAll(t, space(s, sp)), readWithPebble(t, s, sp); !maps.Equal(got, want) {
					t.Fatalf("seed %d, checkpoint %d: space %d has %d pairs, not %d, or they differ", seed, index, sp, len(got), len(want))
				}
			}
		}
	}
}

func readWithPebble(t *testing.T, s *Store, sp SpaceID) map[string]string {
	it, err := s.view()
	must(t, err)
	pairs, r := map[string]string{}, dataRange(sp, nil)
	it.SetBounds(r.Start, r.End)
	for ok := it.First(); ok; ok = it.Next() {
		pairs[string(it.Key()[dataPrefixBytes:])] = string(it.Value())
	}
	must(t, it.Close())
	return pairs
}

// The middle space has been dropped, and the last has a hole. A bulk read knows nothing of deleted ranges.
func TestTheWholeStoreIsReadPastTheBlockCacheWithNoStrayKey(t *testing.T) {
	const keys = 40_000
	s, err := Open(vfs.NewMem(), "store", Options{})
	must(t, err)
	defer s.Close()
	fillSpace(t, s, 1, keys)
	for i := range 2 * 300 {
		s.Set(SpaceID(2+i%2), benchKey(nil, i), make([]byte, 1<<10))
	}
	checkpoint(t, s, 7)
	s.Drop(2)
	s.DropRanges(3, []Range{{benchKey(nil, 200), benchKey(nil, 400)}})
	s.Unset(1, benchKey(nil, keys/2))
	checkpoint(t, s, 8)
	snapshot, err := s.Pin()
	must(t, err)
	defer snapshot.Close()
	before := s.db.Metrics().BlockCache.Size
	read := readAll(t, func(from []byte) (Page, error) { return snapshot.ReadPage(from, 32<<10) })
	if cached := s.db.Metrics().BlockCache.Size - before; cached > keys*benchValueBytes/4 {
		t.Errorf("it has put %d bytes in the cache", cached)
	}
	want := map[string]string{}
	must(t, snapshot.read(func(it *pebble.Iterator) {
		it.SetBounds(sharedRange.Start, sharedRange.End)
		for ok := it.First(); ok; ok = it.Next() {
			want[string(it.Key())] = string(it.Value())
		}
	}))
	if !maps.Equal(read, want) {
		t.Errorf("it has read %d pairs, not %d, or they differ", len(read), len(want))
	}
	gone, err := snapshot.ReadPage(appendDataKey(nil, 2, benchKey(nil, 10)), 1)
	if must(t, err); bytes.Contains(gone.Pairs, appendDataKey(nil, 2, nil)) {
		t.Error("a page that starts in the dropped space has a pair of that")
	}
}
