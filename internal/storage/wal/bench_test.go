package wal

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// BenchmarkFlush runs many logs on one disk, each flushing 16 KiB at a time. An operation is one
// flush by every log.
func BenchmarkFlush(b *testing.B) {
	for _, logs := range []int{1, 28} {
		for _, direct := range []bool{false, true} {
			b.Run(fmt.Sprintf("logs=%d/direct=%v", logs, direct), func(b *testing.B) {
				var all []*Log
				for range logs {
					l, err := Open(vfs.Default, b.TempDir(), Options{Direct: direct})
					must(b, err)
					defer l.Close()
					write(b, l, 1000) // until it recycles its segments
					all = append(all, l)
				}
				b.ResetTimer()
				var wg sync.WaitGroup
				for _, l := range all {
					wg.Go(func() { write(b, l, b.N) })
				}
				wg.Wait()
				b.StopTimer()
				b.ReportMetric(float64(logs*b.N)/b.Elapsed().Seconds(), "flushes/s")
			})
		}
	}
}

func write(b *testing.B, l *Log, flushes int) {
	data := make([]byte, 16<<10-256)
	for range flushes {
		l.Append([]Entry{{Index: l.Last() + 1, Term: 1, Data: data}})
		l.Truncate(l.IndexKeeping(4<<20) - 1)
		if err := l.Pending().Flush(); err != nil {
			b.Error(err)
			return
		}
	}
}
