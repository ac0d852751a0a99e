package store

import (
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A tableCounter is a file system that counts the tables that are open for reading.
type tableCounter struct {
	vfs.FS
	mu        sync.Mutex
	now, most int
}

func (fs *tableCounter) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := fs.FS.Open(name, options...)
	if err != nil || !strings.HasSuffix(name, ".sst") {
		return f, err
	}
	fs.add(1)
	return countedTable{f, fs}, nil
}

func (fs *tableCounter) add(n int) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	fs.now += n
	fs.most = max(fs.most, fs.now)
}

type countedTable struct {
	vfs.File
	fs *tableCounter
}

func (f countedTable) Close() error {
	f.fs.add(-1)
	return f.File.Close()
}

// checkpointOverlapping writes a small checkpoint that overlaps all others of its kind.
func checkpointOverlapping(t *testing.T, s *Store, index uint64) {
	s.Put(1, []byte("a"), be.AppendUint64(nil, index))
	s.Put(1, []byte("z"), be.AppendUint64(nil, index))
	checkpoint(t, s, index)
}

// S58: an iterator holds every overlapping table, and each opened anew those that Pebble's file cache had no room for.
func TestOverlappingTablesAreNotOpenedAnewByEachIterator(t *testing.T) {
	const tables = 1200 // Pebble's default is room for 990
	mem := vfs.NewMem()
	s, err := Open(mem, "store", Options{})
	must(t, err)
	if !s.scheduler.takeIfFree() {
		t.Fatal("a new store is compacting")
	}
	for index := range uint64(tables) {
		checkpointOverlapping(t, s, index+1)
	}
	must(t, s.Close())

	stalling := stallingFS{mem, make(chan struct{}, 1), make(chan struct{})}
	fs := &tableCounter{FS: stalling}
	s, err = Open(fs, "store", Options{})
	must(t, err)
	<-stalling.stalled
	have := int(s.db.Metrics().Total().TablesCount)
	var closers []func() error
	for range 4 {
		it, err := s.db.NewIter(nil)
		must(t, err)
		it.First()
		closers = append(closers, it.Close)
	}
	fs.mu.Lock()
	most := fs.most
	fs.mu.Unlock()
	close(stalling.proceed)
	for _, c := range closers {
		must(t, c())
	}
	must(t, s.Close())
	if have < tables || most > 2*have { // a compaction opens its inputs once more, to read ahead
		t.Errorf("%d files were open at once, for %d tables", most, have)
	}
}
