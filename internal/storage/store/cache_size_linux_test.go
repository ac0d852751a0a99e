package store

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// The size of the cache may change speed and footprint, and never an answer.

// Adding a page's first pair makes room, and so evicts the newer value of its second.
func TestAPrefetchedPageDoesNotBringBackAValueThatItEvictsItself(t *testing.T) {
	for _, cache := range []int{512 << 20, 4 << 20} {
		t.Run(fmt.Sprint(cache>>20, " MiB"), func(t *testing.T) {
			fs, options := vfs.NewMem(), Options{CacheBytes: cache}
			s, err := Open(fs, "store", options)
			must(t, err)
			s.Set(1, []byte("a"), make([]byte, 700<<10))
			s.Set(1, []byte("b"), []byte("old"))
			checkpoint(t, s, 1)
			must(t, s.Close())
			s, err = Open(fs, "store", options)
			must(t, err)
			defer s.Close()

			p := s.Prefetch(1)
			ticket, pairs := p.Ticket(), p.Read(1<<20)
			newer := bytes.Repeat([]byte("new"), 340<<10)
			s.Set(1, []byte("b"), newer)
			for n := range 24 {
				s.Set(1, fmt.Append(nil, "other ", n), make([]byte, 100<<10))
			}
			checkpoint(t, s, 2)
			p.Add(pairs, ticket)
			if value, _ := s.Get(1, []byte("b")); !bytes.Equal(value, newer) {
				t.Fatalf("the key has gone back to %.10q", value)
			}
		})
	}
}

// A service takes each item from its queue as soon as it has put it there, so it never stores more than one. Each takes
// a chunk's number until it is swept, and nothing is swept while there is room.
func TestALargeCacheDoesNotRunOutOfAddresses(t *testing.T) {
	s, err := Open(vfs.NewMem(), "store", Options{CacheBytes: 16 << 30})
	if err != nil {
		t.Skip(err) // refusing that size is as good
	}
	defer s.Close()
	n, item, page := 0, make([]byte, 64<<10), os.Getpagesize()
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatalf("item %d: panic: %v", n, cause)
		}
	}()
	for ; n < 140_000; n++ {
		key := fmt.Append(nil, n)
		s.Set(1, key, item)
		s.Remove(1, key, len(item))
		if r := s.partOf(1).cache.find(1, key); r.record != nil && int(r.size) > page {
			_ = unix.Madvise(r.bytes()[page:], unix.MADV_DONTNEED) // so that the test needs a sixteenth of the memory
		}
		if s.Trim(); n%1000 == 0 {
			checkpoint(t, s, uint64(n+1))
		}
	}
}

// A chunk is unmapped by itself, and with it all others that share its page.
func TestATinyCacheIsGivenNoPiecesOfPages(t *testing.T) {
	s, err := Open(vfs.NewMem(), "store", Options{CacheBytes: 32 << 10})
	must(t, err)
	defer s.Close()
	s.Provide()
	if c := s.room.takeChunk(); c.mapped && len(c.memory)%os.Getpagesize() != 0 {
		t.Fatalf("a mapped chunk has %d bytes", len(c.memory))
	}
}

// On a crowded machine a page can take a second, and in a rollout calls wait for the store to close.
func TestAStoreClosesWhileItWaitsForFreshMemory(t *testing.T) {
	touching, closed, provided := make(chan struct{}), make(chan struct{}), make(chan struct{})
	s, err := Open(vfs.NewMem(), "store", Options{Touch: func([]byte) { close(touching); <-closed }})
	must(t, err)
	room := s.room
	go func() {
		s.Provide()
		close(provided)
	}()
	<-touching
	must(t, s.Close())
	close(closed)
	if <-provided; len(room.spare) > 0 {
		t.Fatalf("a closed store keeps %d chunks", len(room.spare))
	}
}
