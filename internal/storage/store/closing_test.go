package store

import (
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// slowCompactions holds each compaction at its first table, until the store is being closed.
type slowCompactions struct {
	vfs.FS
	store   *Store
	begun   atomic.Bool
	written atomic.Int64
}

func (fs *slowCompactions) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if category != CategoryCompaction {
		return file, err
	}
	for fs.begun.Store(true); fs.store.life.TryRLock(); runtime.Gosched() {
		fs.store.life.RUnlock()
	}
	return talliedFile{file, &fs.written}, err
}

type talliedFile struct {
	vfs.File
	written *atomic.Int64
}

func (f talliedFile) Write(p []byte) (int, error) {
	f.written.Add(int64(len(p)))
	return f.File.Write(p)
}

// P952.
func TestClosingGivesUpACompaction(t *testing.T) {
	fs := &slowCompactions{FS: vfs.NewMem()}
	s, err := Open(fs, "store", smallOptions)
	must(t, err)
	fs.store = s
	index := uint64(0)
	for !fs.begun.Load() {
		index++
		writePairs(s, 1+index%10)
		checkpoint(t, s, index)
	}
	if must(t, s.Close()); fs.written.Load() > 0 {
		t.Errorf("the compaction has written %d bytes", fs.written.Load())
	}
	s, err = Open(fs.FS, "store", smallOptions)
	must(t, err)
	defer s.Close()
	if saved, _, err := s.Saved(); saved != index || err != nil {
		t.Errorf("the store opens at %d, not %d: %v", saved, index, err)
	}
}
