package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/testing/crashfs"
)

const benchValueBytes = 256

func benchKey(buf []byte, n int) []byte {
	return be.AppendUint64(append(buf[:0], "key/"...), uint64(n))
}

// benchPages yields the even keys below 2*keys, so that odd ones are absent but in range.
func benchPages(keys int) pageSource {
	var page, key []byte
	value := make([]byte, benchValueBytes)
	return func(from []byte) (Page, error) {
		var next []byte
		n := 0
		if len(from) > 0 {
			n = int(be.Uint64(from[4:]))
		}
		for page = page[:0]; n < 2*keys && len(page) < 1<<20; n += 2 {
			key = benchKey(key, n)
			page = AppendPair(page, key, value)
		}
		if n < 2*keys {
			next = benchKey(nil, n)
		}
		return Page{Pairs: page, Next: next}, nil
	}
}

func benchStore(b *testing.B, cacheBytes, keys int) *Store {
	s, err := Open(vfs.Default, b.TempDir(), Options{CacheBytes: cacheBytes, BlockCacheBytes: 64 << 20})
	must(b, err)
	b.Cleanup(func() { must(b, s.Err()); s.Close() })
	fillSpace(b, s, 1, keys)
	b.ReportAllocs()
	return s
}

func fillSpace(t tester, s *Store, sp SpaceID, keys int) {
	in, err := s.Ingest(sp)
	must(t, err)
	defer in.Close()
	must(t, pump(in, -1, benchPages(keys)))
}

func checkpoint(t tester, s *Store, index uint64) {
	t.Helper()
	c := s.Cut(index, [][]byte{be.AppendUint64(nil, index)})
	must(t, c.Write())
	s.Finish(c)
}

// A checkpointer follows a replica's rule for when to checkpoint and when to wait.
type checkpointer struct {
	store   *Store
	every   int
	running *Checkpoint
	done    chan error
}

func (c *checkpointer) step(t tester) {
	if c.running != nil && (len(c.done) > 0 || c.store.Dirty() > 2*c.every) {
		c.wait(t)
	}
	if c.running == nil && c.store.Dirty() > c.every {
		running, done := c.store.Cut(1, nil), make(chan error, 1)
		c.running, c.done = running, done
		go func() { done <- running.Write() }()
	}
}

func (c *checkpointer) wait(t tester) {
	if c.running != nil {
		must(t, <-c.done)
		c.store.Finish(c.running)
		c.running = nil
	}
}

func BenchmarkCached(b *testing.B) {
	const keys = 500_000
	s := benchStore(b, 256<<20, 0)
	var key []byte
	value := make([]byte, benchValueBytes)
	for n := range keys {
		key = benchKey(key, n)
		s.Set(1, key, value)
	}
	checkpoint(b, s, 1)
	b.Run("Get", func(b *testing.B) {
		for b.Loop() {
			key = benchKey(key, rand.IntN(keys))
			s.Get(1, key)
		}
	})
	b.Run("Put with checkpoints", func(b *testing.B) {
		c := checkpointer{store: s, every: 32 << 20}
		for b.Loop() {
			key = benchKey(key, rand.IntN(keys))
			s.Put(1, key, value)
			c.step(b)
		}
		c.wait(b)
	})
}

// BenchmarkUncached reads 1 GB that lies under a few checkpoints.
func BenchmarkUncached(b *testing.B) {
	const keys = 4_000_000
	s := benchStore(b, 1<<20, keys)
	var key []byte
	value := make([]byte, benchValueBytes)
	for index := range uint64(3) {
		for range 20_000 {
			key = benchKey(key, 2*rand.IntN(keys))
			s.Set(1, key, value)
		}
		checkpoint(b, s, index+1)
	}
	for odd, name := range []string{"present", "absent"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				key = benchKey(key, 2*rand.IntN(keys)+odd)
				s.Get(1, key)
			}
		})
	}
	b.Run("ReadPage", func(b *testing.B) {
		b.SetBytes(1 << 20)
		var from []byte
		for b.Loop() {
			page, err := s.ReadPage(1, from, 1<<20)
			must(b, err)
			from = page.Next
		}
	})
}

// BenchmarkOverwrite rewrites random keys of 1 GB. Give it millions of iterations.
func BenchmarkOverwrite(b *testing.B) {
	const keys = 4_000_000
	s := benchStore(b, 128<<20, keys)
	before := s.db.Metrics().Total()
	c := checkpointer{store: s, every: 8 << 20}
	var key []byte
	value := make([]byte, benchValueBytes)
	for b.Loop() {
		key = benchKey(key, 2*rand.IntN(keys))
		s.Put(1, key, value)
		c.step(b)
	}
	c.wait(b)
	after := s.db.Metrics().Total()
	if ingested := after.TableBytesIngested - before.TableBytesIngested; ingested > 0 {
		b.ReportMetric(1+float64(after.TableBytesCompacted-before.TableBytesCompacted)/float64(ingested), "write-amp")
	}
	b.ReportMetric(float64(after.TablesSize)/float64(before.TablesSize), "space-amp")
}

// BenchmarkQueue adds at one end of a range and takes from the other, leaving deleted keys behind.
func BenchmarkQueue(b *testing.B) {
	const length = 100_000
	s := benchStore(b, 64<<20, length)
	c := checkpointer{store: s, every: 4 << 20}
	var key []byte
	value := make([]byte, benchValueBytes)
	for n := 2 * length; b.Loop(); n += 2 {
		s.Scan(1, nil, nil, func(first, _ []byte) bool {
			key = append(key[:0], first...)
			return false
		})
		s.Delete(1, key)
		key = benchKey(key, n)
		s.Put(1, key, value)
		c.step(b)
	}
	c.wait(b)
}

// BenchmarkStep walks a range with one scan for each key, and rewrites each.
func BenchmarkStep(b *testing.B) {
	s := benchStore(b, 64<<20, 200_000)
	c := checkpointer{store: s, every: 16 << 20}
	var from, key []byte
	value := make([]byte, benchValueBytes)
	for b.Loop() {
		key = key[:0]
		s.Scan(1, from, nil, func(next, _ []byte) bool {
			key = append(key, next...)
			return false
		})
		if from = from[:0]; len(key) > 0 {
			s.Put(1, key, value)
			from = append(append(from, key...), 0)
		}
		c.step(b)
	}
	c.wait(b)
}

func BenchmarkIngest(b *testing.B) {
	const keys = 500_000
	s := benchStore(b, 1<<20, 0)
	b.SetBytes(keys * (benchValueBytes + 12))
	for sp := SpaceID(2); b.Loop(); sp++ {
		fillSpace(b, s, sp, keys)
	}
}

func BenchmarkCheckpoint(b *testing.B) {
	s := benchStore(b, 64<<20, 0)
	var key []byte
	value := make([]byte, benchValueBytes)
	for b.Loop() {
		for range 20_000 {
			key = benchKey(key, rand.IntN(1<<20))
			s.Set(SpaceID(rand.IntN(1000)), key, value)
		}
		checkpoint(b, s, 1)
	}
}

// BenchmarkSimulated has the costs that matter to a simulation.
func BenchmarkSimulated(b *testing.B) {
	open := func() *Store {
		s, err := Open(crashfs.New(), "store", Options{CacheBytes: 16 << 10, BlockCacheBytes: 256 << 10})
		must(b, err)
		return s
	}
	b.Run("Open", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			must(b, open().Close())
		}
	})
	b.Run("Checkpoint", func(b *testing.B) {
		b.ReportAllocs()
		s := open()
		defer s.Close()
		for b.Loop() {
			s.Put(1, benchKey(nil, rand.IntN(100)), []byte("value"))
			checkpoint(b, s, 1)
		}
	})
}

// BenchmarkWalk reads a range as a handler does, with one scan for each key. Eight checkpoints have each rewritten some of it.
func BenchmarkWalk(b *testing.B) {
	const keys = 100_000
	s := benchStore(b, 64<<20, keys)
	for round := range 8 {
		for n := round; n < keys; n += 50 {
			s.Set(1, benchKey(nil, 2*n), make([]byte, benchValueBytes))
		}
		checkpoint(b, s, 1)
	}
	for n := 9; n < keys; n += 50 {
		s.Set(1, benchKey(nil, 2*n), make([]byte, benchValueBytes))
	}
	var from, next []byte
	for b.Loop() {
		from, next = next, from[:0]
		s.Scan(1, from, nil, func(key, _ []byte) bool {
			next = append(append(next, key...), 0)
			return false
		})
	}
}

// BenchmarkSizes reads or rewrites values at random, in a state that fits the cache or is four times as large.
func BenchmarkSizes(b *testing.B) {
	const cacheBytes = 64 << 20
	for _, stateBytes := range []int{cacheBytes / 4, cacheBytes * 4} {
		for _, size := range []int{1 << 10, 16 << 10, 128 << 10, 1 << 20} {
			b.Run(fmt.Sprintf("state=%dMiB,value=%dKiB", stateBytes>>20, size>>10), func(b *testing.B) {
				s, keys, value := benchStore(b, cacheBytes, 0), stateBytes/size, make([]byte, size)
				c := checkpointer{store: s, every: cacheBytes / 8}
				var key []byte
				write := func(n int) {
					key = benchKey(key, n)
					s.Old(2, key)
					s.SetSummed(2, key, value, SumOf(key, value))
					s.Trim()
					c.step(b)
				}
				for n := range keys {
					write(n)
				}
				c.wait(b)
				b.Run("read", func(b *testing.B) {
					for b.SetBytes(int64(size)); b.Loop(); s.Trim() {
						key = benchKey(key, rand.IntN(keys))
						got, _ := s.Get(2, key)
						copy(value, got)
					}
				})
				b.Run("write", func(b *testing.B) {
					for b.SetBytes(int64(size)); b.Loop(); {
						write(rand.IntN(keys))
					}
					c.wait(b)
				})
			})
		}
	}
}

// BenchmarkScatteredPuts writes in batches to a cache that is far larger than the processor's.
func BenchmarkScatteredPuts(b *testing.B) {
	const keys = 3_000_000
	s, err := Open(vfs.NewMem(), "store", Options{CacheBytes: 512 << 20})
	must(b, err)
	defer s.Close()
	puts, value := make([]Put, FetchKeys), make([]byte, 64)
	write := func(key func() int) {
		for i := range puts {
			n := key()
			puts[i] = Put{Key: Key{SpaceID(1).In(n % Parts), benchKey(puts[i].Name[:0], n)}, Value: value}
		}
		if s.PutAll(puts); s.WantsMemory() {
			s.Provide()
		}
	}
	for n := 0; n < keys; {
		write(func() int { n++; return n })
	}
	for b.Loop() {
		write(func() int { return 1 + rand.IntN(keys) })
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(puts)), "ns/put")
}
