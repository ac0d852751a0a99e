package store

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestACompactionGivesTurnsAsItReadsAndAScanGivesNone(t *testing.T) {
	const keys, valueBytes = 4000, 500
	var turns atomic.Int64
	s, err := Open(vfs.NewMem(), "store", Options{BlockCacheBytes: 64 << 10, GiveTurn: func() { turns.Add(1) }})
	must(t, err)
	defer s.Close()
	for index := range uint64(2) { // so that the tables overlap
		for n := range keys {
			s.Set(1, benchKey(nil, n), make([]byte, valueBytes))
		}
		checkpoint(t, s, index+1)
	}
	turns.Store(0)
	if s.Scan(1, nil, nil, func(_, _ []byte) bool { return true }); turns.Load() > 0 {
		t.Errorf("a scan on the machine lane has waited for %d turns", turns.Swap(0))
	}
	all := spaceRange(1)
	must(t, s.db.Compact(context.Background(), all.Start, all.End, false))
	if turns.Load() < keys*valueBytes/readAheadBytes {
		t.Errorf("the compaction gave %d turns", turns.Load())
	}
}
