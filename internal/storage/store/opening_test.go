package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestALargeCopysFirstReadsOpenNoTable(t *testing.T) {
	const tables, keysEach = 20, 64
	s, err := Open(vfs.NewMem(), "store", Options{IngestBytes: keysEach << 10})
	must(t, err)
	defer s.Close()
	in, err := s.Ingest(1)
	must(t, err)
	key := func(n int) []byte { return be.AppendUint32(nil, uint32(n)) }
	for table := range tables {
		page := Page{Index: 1}
		for n := range keysEach {
			page.Pairs = AppendPair(page.Pairs, key(table*keysEach+n), make([]byte, 1<<10))
		}
		if table < tables-1 {
			page.Next = key((table + 1) * keysEach)
		}
		must(t, in.Add(page, 1))
	}
	in.Close()
	snapshot, err := s.PinSpace(1)
	must(t, err)
	defer snapshot.Close()
	must(t, snapshot.OpenTables(Sum{Bytes: openAboveBytes}))
	before := s.db.Metrics().FileCache.Misses
	for n := 7; n < tables*keysEach; n += keysEach {
		if _, found := s.Get(1, key(n)); !found {
			t.Fatalf("key %d is missing", n)
		}
	}
	if opened := s.db.Metrics().FileCache.Misses - before; opened > 0 {
		t.Errorf("the reads opened %d tables", opened)
	}
}
