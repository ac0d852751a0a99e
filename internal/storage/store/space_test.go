package store

import (
	"errors"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/diskspace"
)

const testReserve = 16 << 20

// A gauge is a file system that reports whatever free space it is told to.
type gauge struct {
	vfs.FS
	free atomic.Int64
}

func (g *gauge) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: uint64(g.free.Load()), TotalBytes: 1 << 40}, nil
}

// openRanked returns a store, and a function that leaves space for a rank and none for those before it.
func openRanked(t *testing.T) (s *Store, allow func(diskspace.Rank)) {
	return openRankedWith(t, smallOptions)
}

func openRankedWith(t *testing.T, o Options) (s *Store, allow func(diskspace.Rank)) {
	fs := &gauge{FS: vfs.NewMem()}
	o.Space = diskspace.New(fs, "store", testReserve, nil)
	allow = func(rank diskspace.Rank) {
		fs.free.Store(testReserve/32 - diskspace.Usage{Reserve: testReserve}.Spare(rank))
		o.Space.Measure()
	}
	allow(diskspace.Growth)
	s, err := Open(fs, "store", o)
	must(t, err)
	t.Cleanup(func() { s.Close() })
	return s, allow
}

func TestACheckpointThatFindsNoSpaceIsWrittenLater(t *testing.T) {
	s, allow := openRanked(t)
	allow(diskspace.Essential)
	writePairs(s, 3)
	c := s.Cut(3, nil)
	if err := c.Write(); !errors.Is(err, ErrNoSpace) || s.Err() != nil {
		t.Fatalf("the write ended with %v, and the store with %v", err, s.Err())
	}
	allow(diskspace.Checkpoint)
	must(t, c.Write())
	s.Finish(c)
	if index, _, err := s.Saved(); index != 3 || err != nil {
		t.Fatal(index, err)
	}
}

func TestAMovesCopyStopsAtTheReserveAndARestoreGoesFurther(t *testing.T) {
	source := sourceStore(t)
	s, allow := openRanked(t)
	allow(diskspace.CatchUp)
	in, err := s.Ingest(2)
	must(t, err)
	if err := pump(in, -1, space(source, 1)); !errors.Is(err, ErrNoSpace) || s.Err() != nil {
		t.Fatalf("the copy ended with %v, and the store with %v", err, s.Err())
	}
	in.Close()

	allow(diskspace.Essential) // a restore begins by freeing the store, so it can begin on any disk
	in, err = s.Restore(ImageID{Pin: 1})
	must(t, err)
	defer in.Close()
	allow(diskspace.CatchUp)
	must(t, pump(in, -1, image(t, source)))
}

func image(t *testing.T, s *Store) pageSource {
	snapshot, err := s.Pin()
	must(t, err)
	return func(from []byte) (Page, error) { return snapshot.ReadPage(from, 4<<10) }
}

func TestACompactionWaitsForSpace(t *testing.T) {
	s, allow := openRanked(t)
	allow(diskspace.Checkpoint)
	expectCompactionWaits(t, s, func() { allow(diskspace.Growth) })
}

func TestACompactionLeavesTheReserveAloneWhileAnImageIsPinned(t *testing.T) {
	s, allow := openRanked(t)
	allow(diskspace.Write)
	snapshot, err := s.Pin()
	must(t, err)
	expectCompactionWaits(t, s, snapshot.Close)
}

// expectCompactionWaits writes until a compaction is refused, and holds that it runs after relieve has been called.
func expectCompactionWaits(t *testing.T, s *Store, relieve func()) {
	refused := func() bool {
		s.compactions.mu.Lock()
		defer s.compactions.mu.Unlock()
		return s.compactions.needed > 0
	}
	for index := uint64(1); !refused(); index++ {
		writePairs(s, 1+index%10)
		checkpoint(t, s, index)
	}
	waiting := s.db.Metrics().Levels[0].Sublevels
	relieve()
	for s.db.Metrics().Levels[0].Sublevels >= waiting {
		s.RetryCompactions()
		must(t, s.Err())
		runtime.Gosched()
	}
}
