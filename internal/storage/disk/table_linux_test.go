package disk

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/store"
)

// A flushCounter is a file on XFS, where each of these is a full flush.
type flushCounter struct {
	vfs.File
	flushes int
}

func (f *flushCounter) Sync() error                { f.flushes++; return nil }
func (f *flushCounter) SyncData() error            { return f.Sync() }
func (f *flushCounter) SyncTo(int64) (bool, error) { return true, f.Sync() }

func TestATableIsNotFlushedWhileItIsWritten(t *testing.T) {
	file, err := vfs.Default.Create(filepath.Join(t.TempDir(), "1.sst"), store.CategoryIngest)
	must(t, err)
	defer file.Close()
	counter := &flushCounter{File: file}
	_, err = (&trickle{file: counter, yield: func() time.Duration { return 0 }}).Write(make([]byte, 8*tableBufferBytes))
	if must(t, err); counter.flushes > 0 {
		t.Errorf("it was flushed %d times", counter.flushes)
	}
}

// BenchmarkTable writes to the file system of $TMPDIR.
func BenchmarkTable(b *testing.B) {
	table := make([]byte, 32<<20)
	b.SetBytes(int64(len(table)))
	for name := filepath.Join(b.TempDir(), "1.sst"); b.Loop(); {
		file, err := FS().Create(name, store.CategoryIngest)
		must(b, err)
		_, err = file.Write(table)
		must(b, err)
		must(b, file.Sync())
		must(b, file.Close())
	}
}
