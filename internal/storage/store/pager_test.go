package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAPagerGivesWhatAFreshReadingWould(t *testing.T) {
	s, random := openSmall(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 2))
	pager, resumed := Pager{Store: s}, 0
	var from []byte
	for index := uint64(1); index < 60; index++ {
		for range 100 {
			if sp, key := SpaceID(1+random.IntN(2)), benchKey(nil, random.IntN(300)); random.IntN(4) == 0 {
				s.Unset(sp, key)
			} else {
				s.Set(sp, key, bytes.Repeat([]byte{byte(index)}, random.IntN(50)))
			}
		}
		checkpoint(t, s, index)
		for range 10 {
			sp := SpaceID(1)
			switch random.IntN(20) {
			case 0:
				sp = 2
			case 1:
				from = benchKey(nil, random.IntN(300))
			case 2:
				must(t, s.Rewind())
			}
			before := pager.snapshot
			got, err := pager.ReadStripe(sp, from, nil, 300)
			must(t, err)
			want, err := s.ReadPage(sp, from, 300)
			if must(t, err); !bytes.Equal(got.Pairs, want.Pairs) || !bytes.Equal(got.Next, want.Next) || got.Index != index {
				t.Fatalf("from %q at index %d it gave %v, want %v", from, index, got, want)
			}
			if from = got.Next; before != nil && pager.snapshot == before {
				resumed++
			}
		}
	}
	if resumed < 200 {
		t.Errorf("only %d pages found their tables open", resumed)
	}
}

// BenchmarkServing reads a space in stripes, while six checkpoints lie over it.
func BenchmarkServing(b *testing.B) {
	const keys, valueBytes = 100_000, 2 << 10
	s, err := Open(vfs.Default, b.TempDir(), Options{CacheBytes: 1 << 30})
	must(b, err)
	defer s.Close()
	for index, step := uint64(1), 1; index <= 7; index, step = index+1, 50 {
		for n := int(index); n < keys; n += step {
			s.Set(1, benchKey(nil, n), make([]byte, valueBytes))
		}
		checkpoint(b, s, index)
	}
	for name, reopen := range map[string]bool{"kept open": false, "opened for each page": true} {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(keys * valueBytes)
			for pager, splitter := (Pager{Store: s}), (Splitter{Store: s}); b.Loop(); {
				var from, end []byte
				for more := true; more; more = from != nil {
					if bytes.Equal(from, end) {
						end, err = splitter.SplitKey(1, from, 8<<20)
						must(b, err)
					}
					page, err := pager.ReadStripe(1, from, end, 1<<20)
					must(b, err)
					if page.Release(); reopen {
						pager.Close()
					}
					from = page.Next
				}
			}
		})
	}
}
