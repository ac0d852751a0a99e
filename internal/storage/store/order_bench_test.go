package store

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkOrder times both ends of an order of one-round copies, without the network. The source has a few checkpoints that it has yet to compact.
func BenchmarkOrder(b *testing.B) {
	for _, shape := range []struct{ copies, stateBytes, valueBytes int }{{500, 200 << 10, 384}, {120, 1600 << 10, 384}, {4, 24 << 20, 48}, {6, 30 << 20, 2048}} {
		b.Run(fmt.Sprintf("%dx%dKiB/%dB", shape.copies, shape.stateBytes>>10, shape.valueBytes), func(b *testing.B) {
			source, err := Open(vfs.Default, b.TempDir(), Options{CacheBytes: 512 << 20})
			must(b, err)
			defer source.Close()
			source.SetMoving(true)
			keys, value, key := shape.stateBytes/(shape.valueBytes+12), make([]byte, shape.valueBytes), []byte(nil)
			write := func(step int) {
				for sp := range shape.copies {
					for n := rand.IntN(step); n < keys; n += step {
						key = benchKey(key, n)
						source.Set(SpaceID(sp+1), key, value)
					}
				}
			}
			for index, step := range []int{1, 50, 50, 50} {
				write(step)
				checkpoint(b, source, uint64(index+1))
			}
			write(100)
			var read, written, adopted, scrubbed time.Duration
			timed := func(total *time.Duration, work func()) {
				began := time.Now()
				work()
				*total += time.Since(began)
			}
			for b.Loop() {
				s, err := Open(vfs.Default, b.TempDir(), Options{CacheBytes: 512 << 20})
				must(b, err)
				for i := range shape.copies {
					sp := SpaceID(i + 1)
					pager := Pager{Store: source, Unwritten: source.Unwritten(sp, 4, 5, math.MaxInt64)}
					in, err := s.Ingest(sp)
					must(b, err)
					in.KeepSum()
					in.Warm(CacheValues)
					for page := (Page{}); !in.Progress().Done; page.Release() {
						timed(&read, func() { page, err = pager.ReadStripe(sp, page.Next, nil, 1<<20) })
						must(b, err)
						timed(&written, func() {
							if must(b, in.Add(page, 5)); s.WantsMemory() {
								s.Provide()
							}
						})
					}
					in.Close()
					timed(&adopted, func() { s.Adopt(sp) })
					timed(&scrubbed, func() { _, err = (&Scrub{Store: s, Space: sp}).Step(math.MaxInt64) })
					must(b, err)
				}
				must(b, s.Close())
			}
			for name, took := range map[string]time.Duration{"read": read, "write": written, "adopt": adopted, "scrub": scrubbed} {
				b.ReportMetric(took.Seconds()*(1<<30)/float64(b.N*shape.copies*shape.stateBytes), "s/GiB-"+name)
			}
		})
	}
}
