package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const prefetchKeys = 1000

// reopened returns a store with an empty cache, whose space 1 has prefetchKeys keys on the disk.
func reopened(t *testing.T) *Store {
	fs, options := vfs.NewMem(), Options{CacheBytes: 1 << 20}
	s, err := Open(fs, "store", options)
	must(t, err)
	for n := range prefetchKeys {
		s.Put(1, benchKey(nil, n), []byte("old"))
	}
	checkpointNow(t, s)
	must(t, s.Close())
	s, err = Open(fs, "store", options)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

func checkpointNow(t *testing.T, s *Store) {
	c := s.Cut(1, nil)
	must(t, c.Write())
	s.Finish(c)
}

func TestAPrefetchedSpaceMissesNoMore(t *testing.T) {
	s := reopened(t)
	s.Get(1, benchKey(nil, 0))
	s.Put(1, benchKey(nil, 1), []byte("new"))
	if sp, misses := s.MostMissed(); sp != 1 || misses != 2 {
		t.Fatalf("space %d has most misses: %d", sp, misses)
	}
	p := s.Prefetch(1)
	for pairs := p.Read(1000); pairs != nil; pairs = p.Read(1000) {
		p.Add(pairs, p.Ticket())
	}
	p.End()
	for n := range prefetchKeys {
		if value, _ := s.Get(1, benchKey(nil, n)); bytes.Equal(value, []byte("new")) != (n == 1) {
			t.Fatalf("key %d has the value %q", n, value)
		}
	}
	if _, misses := s.MostMissed(); misses != 0 {
		t.Errorf("%d keys were read from the disk", misses)
	}
}

func TestAPrefetchedPageDoesNotBringBackAValueThatWasEvicted(t *testing.T) {
	s, key := reopened(t), benchKey(nil, 0)
	p := s.Prefetch(1)
	ticket, pairs := p.Ticket(), p.Read(1000)
	s.Put(1, key, []byte("new"))
	checkpointNow(t, s)
	for c := s.partOf(1).cache; len(c.values.full) > 0; {
		c.sweep(c.takeOldest(&c.values), keepNone)
	}
	p.Add(pairs, ticket)
	if value, _ := s.Get(1, key); string(value) != "new" {
		t.Errorf("the key has the value %q", value)
	}
}

func TestEachKeySparesOneReadBetweenTwoCuts(t *testing.T) {
	s, key := reopened(t), benchKey(nil, 0)
	s.Put(1, key, []byte("new")) // which does read the disk
	for want := range int64(3) {
		s.Get(1, key)
		s.Put(1, key, []byte("newer"))
		if got := s.SparedReads(); got != want {
			t.Fatalf("after %d cuts, %d reads were spared", want, got)
		}
		checkpointNow(t, s)
	}
}
