package store

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func numbered(n int) []byte { return fmt.Appendf(nil, "k%06d", n) }

// first returns the first key from one on, and the steps that finding it took.
func first(s *Store, from []byte) (key []byte, steps int64) {
	before := s.ScanSteps()
	s.Scan(1, from, nil, func(k, _ []byte) bool { key = bytes.Clone(k); return false })
	return key, s.ScanSteps() - before
}

func TestADeletedKeyIsSteppedOverOnlyOnce(t *testing.T) {
	const keys, scans = 5000, 200
	attacks := map[string]func(s *Store, i int) (from []byte){
		"each from a lower bound":  func(_ *Store, i int) []byte { return fmt.Appendf(nil, "a%06d", scans-i) },
		"each from inside the gap": func(_ *Store, i int) []byte { return numbered(keys - 1 - i*keys/scans) },
		"with the gap split and joined": func(s *Store, i int) []byte {
			s.Set(1, numbered(i), nil)
			s.Unset(1, numbered(i))
			return nil
		},
		"behind a key that is only in the cache": func(s *Store, i int) []byte {
			key := fmt.Appendf(nil, "a%06d", scans-i)
			s.Set(1, key, nil)
			return key
		},
	}
	for name, attack := range attacks {
		for checkpoints, where := range []string{"never on disk", "deleted in the cache", "deleted on disk"} {
			s := openSmall(t, vfs.NewMem())
			for n := range keys {
				s.Insert(1, numbered(n), nil)
			}
			if first(s, nil); checkpoints > 0 {
				checkpoint(t, s, 1)
			}
			for n := range keys {
				s.Unset(1, numbered(n))
			}
			if checkpoints > 1 {
				checkpoint(t, s, 2)
			}
			for i := range scans {
				first(s, attack(s, i))
			}
			if steps := s.ScanSteps(); steps > 2*keys+worthwhileGap*scans {
				t.Errorf("%s, %s: %d scans over %d deleted keys took %d steps", name, where, scans, keys, steps)
			}
		}
	}
}

func TestAScanSortsFewKeysHoweverManyWereWritten(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	for round := range 2 {
		for n := range 3 * maxUnsorted {
			s.Insert(1, numbered(2*n+round), nil)
		}
		c := s.parts[0].cache
		before, found := c.dirty.sorted[1].keys.Len(), 0
		s.Scan(1, nil, nil, func(_, _ []byte) bool { found++; return true })
		if sorted := c.dirty.sorted[1].keys.Len() - before; sorted > maxUnsorted || found != (round+1)*3*maxUnsorted {
			t.Fatalf("the scan sorted %d keys, and found %d", sorted, found)
		}
	}
}

func TestDeletionsThatReachTheDiskBringACheckpointNearer(t *testing.T) {
	s := openSmall(t, vfs.NewMem())
	value := make([]byte, 100_000)
	s.Insert(1, []byte("old"), value)
	checkpoint(t, s, 1)
	s.Insert(1, []byte("new"), value)
	if s.Remove(1, []byte("new"), len(value)); s.Dirty() > deletionBytes {
		t.Fatalf("a key that the disk never had counts for %d bytes", s.Dirty())
	}
	if s.Remove(1, []byte("old"), len(value)); s.Dirty() < len(value) {
		t.Fatalf("a key that the disk has counts for %d bytes", s.Dirty())
	}
}

// The model test rarely deletes long runs of keys. This does little else.
func TestGapsHideNoKey(t *testing.T) {
	const keys = 600
	s, rng := openSmall(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 1))
	live := make([]bool, keys)
	for step := range uint64(20_000) {
		from := rng.IntN(keys)
		to := from + rng.IntN(min(keys-from, 1<<rng.IntN(10))+1)
		switch choice := rng.IntN(100); {
		case choice == 0:
			checkpoint(t, s, step+1)
		case choice < 30:
			for n := from; n < to; n++ {
				if live[n] = choice < 12; live[n] {
					s.Put(1, numbered(n), nil)
				} else {
					s.Delete(1, numbered(n))
				}
			}
		default:
			got := make([]bool, keys)
			s.Scan(1, numbered(from), numbered(to), func(key, _ []byte) bool {
				var n int
				_, err := fmt.Sscanf(string(key), "k%06d", &n)
				got[n] = err == nil && !got[n]
				return true
			})
			if !slices.Equal(got[from:to], live[from:to]) {
				t.Fatalf("step %d: a scan from %d to %d is wrong", step, from, to)
			}
		}
	}
}

func TestGapsAreBounded(t *testing.T) {
	var gs gaps
	gs.add(1, []byte("a"), []byte("b"))
	gs.add(2, nil, nil)
	for n := range 2 * maxGapBytes / gapOverhead {
		if gs.fill(2, numbered(n)); gs.bytes > maxGapBytes {
			t.Fatalf("%d bytes of gaps", gs.bytes)
		}
	}
	if _, ok := gs.spaces[1].next(nil); !ok {
		t.Fatal("one space has cost another its gap")
	}
}
