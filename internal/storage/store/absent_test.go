package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// insert writes new keys, and counts those for which the disk was read.
func insert(t *testing.T, s *Store, from, to int) (missed int) {
	for n := from; n < to; n++ {
		puts := []Put{{Key: Key{1, benchKey(nil, n)}, Value: []byte("value")}}
		if s.PutAll(puts); puts[0].Missed {
			missed++
		}
		if puts[0].Grown.Keys != 1 {
			t.Fatalf("key %d was not new", n)
		}
	}
	return missed
}

func TestNewKeysSoonNeedNoReadOfTheDisk(t *testing.T) {
	s := openRoomy(t)
	if missed := insert(t, s, 0, 1000); missed != 1 {
		t.Errorf("a space that began empty was read %d times", missed)
	}
	checkpoint(t, s, 1)
	must(t, s.Rewind())
	if missed := insert(t, s, 1000, 1500); missed > 50 {
		t.Errorf("after a restart the disk was read for %d of 500 new keys", missed)
	}
	for n := range 1500 {
		if _, found := s.Get(1, benchKey(nil, n)); !found {
			t.Fatalf("key %d is missing", n)
		}
	}
}

func TestAnEvictedKeyIsNotTakenForNew(t *testing.T) {
	s, err := Open(vfs.NewMem(), "store", Options{CacheBytes: 8 << 10})
	must(t, err)
	defer s.Close()
	for round := range 20 {
		insert(t, s, 50*round, 50*round+50)
		checkpoint(t, s, uint64(round+1))
	}
	if cached := s.parts[0].cache.index.len(); cached > 500 {
		t.Fatalf("%d keys are still cached", cached)
	}
	for n := range 1000 {
		if s.Old(1, benchKey(nil, n)).Sum.Keys != 1 {
			t.Fatalf("key %d is missing", n)
		}
	}
}
