package store

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func (w *twin) reopenWithCache(t *testing.T, bytes int) {
	must(t, w.Close())
	s, err := Open(w.fs, "store", Options{CacheBytes: bytes, BlockCacheBytes: 64 << 10, IngestBytes: 16 << 10, HistoryBytes: 64 << 20})
	must(t, err)
	t.Cleanup(func() { s.Close() })
	w.Store = s
}

// missesOfWrites counts the keys of the first service whose next write would read the disk.
func (w *twin) missesOfWrites(keys int) int {
	for n := range keys {
		w.Old(1, fmt.Append(nil, n))
	}
	return w.partOf(1).misses[1]
}

// largeTwins have one service that is larger than half of their caches. The peer has since changed every so many of its keys.
func largeTwins(t *testing.T, keys, every int) (behind, peer *twin) {
	behind, peer = newTwin(t), newTwin(t)
	for _, w := range []*twin{behind, peer} {
		for n := range keys {
			w.put(1, fmt.Sprint(n), strings.Repeat("a", 500))
		}
		w.save(t, 1)
		w.put(2, "other", "")
		w.save(t, 2)
	}
	for n := 0; n < keys; n += every {
		peer.put(1, fmt.Sprint(n), strings.Repeat("b", 500))
	}
	peer.save(t, 3)
	return behind, peer
}

func TestADeltaLeavesALargeServiceInTheCache(t *testing.T) {
	const keys = 10_000
	for name, c := range map[string]struct {
		every            int
		restarts, missed bool
	}{
		"that had it":                       {every: 1000},
		"that restarted, with many changes": {every: 10, restarts: true},
		"but reads little for few changes":  {every: 1000, restarts: true, missed: true},
	} {
		t.Run(name, func(t *testing.T) {
			behind, peer := largeTwins(t, keys, c.every)
			if c.restarts {
				must(t, behind.Rewind())
			}
			behind.take(t, peer, Plan{Since: 2}, behind.Install)
			if misses := behind.missesOfWrites(keys); c.missed && misses < keys/3 || !c.missed && misses > 0 {
				t.Errorf("%d of %d keys were read from the disk", misses, keys)
			}
			behind.expectSame(t, peer)
		})
	}
}

func TestADeltaOrARollbackLeavesNothingInTheCacheThatTheDiskLacks(t *testing.T) {
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		behind, peer := newTwin(t), newTwin(t)
		behind.reopenWithCache(t, 16<<10<<rng.IntN(8))
		behind.run(t, seed, 0, 44, 7)
		if rng.IntN(2) == 0 { // so that the install passes through spaces of which the cache has a little
			must(t, behind.Rewind())
			behind.Get(1, []byte("brief44"))
		}
		// Writes that the peer never makes, of which some are in a checkpoint that is never written.
		stray := func() {
			for range 200 {
				sp, key := SpaceID(1+rng.IntN(lastSpace)), fmt.Sprint(rng.IntN(1000))
				if behind.Get(sp, []byte(key)); rng.IntN(2) == 0 {
					behind.put(sp, key, "stray")
				} else {
					behind.remove(sp, key)
				}
			}
		}
		if stray(); rng.IntN(2) == 0 {
			behind.Cut(45, nil)
			stray()
		}
		if seed%3 == 0 {
			peer.run(t, seed, 0, 44, 10)
			must(t, behind.RollBack())
			behind.expectSame(t, peer)
			continue
		}
		peer.run(t, seed, 0, 60, 10)
		plan := Plan{Since: 40 * uint64(rng.IntN(2))}
		in, _ := behind.take(t, peer, plan, behind.Install)
		if rng.IntN(2) == 0 {
			peer.run(t, seed, 60, 70, 10)
			behind.take(t, peer, Plan{Since: 60}, in.Again)
		}
		behind.expectSame(t, peer)
		if dirty := behind.Dirty(); dirty != 0 {
			t.Fatalf("seed %d: %d bytes are still to be written", seed, dirty)
		}
	}
}

func TestADeltaKeepsTheCacheOfAServiceThatHasArrivedButNotOfACopy(t *testing.T) {
	const arrived, copied, keys = 1, 20, 3 * mergedKeys / 2
	source, peer := largeTwins(t, keys, 1000)
	behind := newTwin(t)
	behind.reopenWithCache(t, 64<<20)
	for _, sp := range []SpaceID{arrived, copied} {
		in, err := behind.Ingest(sp)
		must(t, err)
		in.Warm(CacheValues)
		must(t, pump(in, -1, space(source.Store, arrived)))
		in.Close()
		behind.Adopt(sp)
	}
	behind.Own(arrived)
	behind.state[arrived] = source.state[arrived]
	behind.save(t, 2)
	if len(behind.adopted) != 2 {
		t.Fatalf("%d caches were adopted", len(behind.adopted))
	}
	behind.take(t, peer, Plan{Spared: []SpaceID{copied}}, behind.Install)
	if behind.adopted[arrived] == nil || behind.adopted[copied] != nil || len(behind.parts) != Parts+1 {
		t.Fatalf("the adopted caches are %v", behind.adopted)
	}
	if misses := behind.missesOfWrites(keys); misses > 0 {
		t.Errorf("%d keys were read from the disk", misses)
	}
	must(t, behind.Discard(copied))
	behind.expectSame(t, peer)
}

func TestARollbackKeepsTheCache(t *testing.T) {
	const keys = 10_000
	w, _ := largeTwins(t, keys, keys)
	w.Set(1, []byte("7"), nil)
	must(t, w.RollBack())
	if misses := w.missesOfWrites(keys); misses != 1 {
		t.Errorf("%d keys were read from the disk, and only one had been written", misses)
	}
}
