package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func openRoomy(t *testing.T) *Store {
	s, err := Open(vfs.NewMem(), "store", Options{})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func TestKeysThatGrowAndGoLeaveNothingInTheCache(t *testing.T) {
	s := openRoomy(t)
	for n := range 10_000 {
		for size := 0; size < 400; size += 50 {
			s.Put(1, benchKey(nil, n), make([]byte, size))
		}
		s.Delete(1, benchKey(nil, n))
	}
	if c := s.parts[0].cache; c.index.len() > 10 || c.values.bytes > c.chunkBytes {
		t.Errorf("the cache has %d keys in %d bytes", c.index.len(), c.values.bytes)
	}
}

func TestAKeyThatKeepsComingBackStaysCached(t *testing.T) {
	s, lock := openRoomy(t), []byte("lock")
	for range 2 {
		s.Put(1, lock, lock)
		s.Delete(1, lock)
	}
	if p := s.parts[0].cache.find(1, lock); p.record == nil || !p.absent {
		t.Error("its next use reads the disk")
	}
}

func TestAPrefetchDoesNotBringBackAKeyWhoseTombstoneWasForgotten(t *testing.T) {
	s, key := openRoomy(t), []byte("key")
	s.Put(1, key, []byte("old"))
	checkpoint(t, s, 1)
	prefetch := s.Prefetch(1)
	ticket, page := prefetch.Ticket(), prefetch.Read(1000)
	s.Delete(1, key)
	checkpoint(t, s, 2)
	s.Put(1, key, []byte("new"))
	s.Delete(1, key)
	prefetch.Add(page, ticket)
	if value, found := s.Get(1, key); found {
		t.Errorf("the deleted key has %q", value)
	}
}

func TestAKeptDigestIsNeverThatOfAnEarlierValue(t *testing.T) {
	s, key, first, second := openRoomy(t), []byte("key"), []byte("one"), []byte("two")
	s.SetSummed(1, key, first, SumOf(key, first))
	if s.Old(1, key).Sum != SumOf(key, first) {
		t.Error("the first sum is wrong")
	}
	if s.Set(1, key, second); s.Old(1, key).Sum != SumOf(key, second) {
		t.Error("the second sum is wrong")
	}
}

func TestAServiceThatOnlyAppendsDoesNotAddAFileWithEachCheckpoint(t *testing.T) {
	s := openRoomy(t)
	for n := range 600 {
		s.Put(1, benchKey(nil, n), nil)
		checkpoint(t, s, uint64(n))
	}
	for deadline := time.Now().Add(time.Minute); s.db.Metrics().Total().TablesCount > 150; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("there are %d tables", s.db.Metrics().Total().TablesCount)
		}
	}
}
