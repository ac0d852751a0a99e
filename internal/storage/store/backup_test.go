package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestARangeKeepsItsVersionOnlyWhileItKeepsItsPairs(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	s, err := Open(vfs.NewMem(), "store", Options{})
	check(err)
	defer s.Close()
	const spaces, keys = 12, 40
	key := func(i int) []byte { return fmt.Appendf(nil, "key %02d", i) }
	for sp := range SpaceID(spaces) {
		for i := range keys {
			s.Set(sp, key(i), []byte("first"))
		}
	}
	r, pairsOf, spared := rand.New(rand.NewPCG(1, 2)), map[string][]byte{}, 0
	for index := uint64(1); index <= 60; index++ {
		switch sp, i := SpaceID(r.IntN(4)*3), r.IntN(keys); {
		case index%15 == 5:
			s.Drop(SpaceID(index/15*3 + 1))
		case index%15 == 10:
			s.DropRanges(SpaceID(index/15*3+2), []Range{{key(5), key(35)}})
		case index%2 == 0:
			s.Unset(sp, key(i))
		default:
			s.Set(sp, key(i), fmt.Append(nil, index))
		}
		s.Set(0, key(0), fmt.Append(nil, index)) // so that each table spans all ranges
		s.Set(spaces, key(0), fmt.Append(nil, index))
		checkpoint := s.Cut(index, nil)
		check(checkpoint.Write())
		s.Finish(checkpoint)
		snapshot, err := s.Pin()
		check(err)
		for part := range spaces * 4 {
			from, end := appendDataKey(nil, SpaceID(part/4), key(part%4*10)), appendDataKey(nil, SpaceID(part/4), key(part%4*10+10))
			version, err := snapshot.Version(1, from, end)
			check(err)
			page, err := snapshot.ReadRange(from, end, 1<<20)
			check(err)
			if before, known := pairsOf[string(version)]; known && !bytes.Equal(before, page.Pairs) {
				t.Fatalf("at index %d, range %d has changed and kept its version", index, part)
			} else if known {
				spared++
			}
			pairsOf[string(version)] = page.Pairs
		}
		snapshot.Close()
	}
	if spared < len(pairsOf) {
		t.Errorf("only %d ranges kept their version, and %d didn't", spared, len(pairsOf))
	}
}

func TestABackupsPagesAddUpToTheStoreWhereverTheyEnd(t *testing.T) {
	s, err := Open(vfs.NewMem(), "store", Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	r := rand.New(rand.NewPCG(3, 4))
	for sp := range SpaceID(keptTables + 8) { // each has a table of its own
		for i := range 1 + r.IntN(3)*40 {
			s.Set(sp, fmt.Appendf(nil, "key %02d", i), make([]byte, 1000))
		}
		checkpoint := s.Cut(uint64(sp)+1, nil)
		if err := checkpoint.Write(); err != nil {
			t.Fatal(err)
		}
		s.Finish(checkpoint)
	}
	snapshot, err := s.Pin()
	if err != nil {
		t.Fatal(err)
	}
	whole, err := snapshot.ReadPage(nil, 1<<30)
	if err != nil {
		t.Fatal(err)
	}
	bounds := [][]byte{nil, appendDataKey(nil, 7, []byte("key 00")), appendDataKey(nil, 7, []byte("key 50")), appendDataKey(nil, 20, []byte("z")), nil}
	for _, maxBytes := range []int{1, 7000, 50_000, 1 << 20} {
		var pairs []byte
		for i, end := range bounds[1:] {
			for from, more := bounds[i], true; more; more = from != nil {
				page, err := snapshot.ReadRange(from, end, maxBytes)
				if err != nil {
					t.Fatal(err)
				}
				pairs, from = append(pairs, page.Pairs...), page.Next
			}
		}
		if !bytes.Equal(pairs, whole.Pairs) {
			t.Errorf("pages of %d bytes add up to %d, and the store has %d", maxBytes, len(pairs), len(whole.Pairs))
		}
	}
}
