package store

import (
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/diskspace"
	"meridian/internal/testing/crashfs"
)

// fetch copies all of the source's space 1 into a space.
func fetch(t *testing.T, s *Store, sp SpaceID, source *Store) {
	t.Helper()
	in, err := s.Ingest(sp)
	must(t, err)
	defer in.Close()
	must(t, pump(in, -1, space(source, 1)))
}

func isDone(t *testing.T, s *Store, sp SpaceID) bool {
	t.Helper()
	p, err := s.Arrived(sp)
	must(t, err)
	return p.Done
}

func TestADiscardedCopyCanBeFetchedAgain(t *testing.T) {
	source := sourceStore(t)
	s, allow := openRanked(t)
	fetch(t, s, 2, source)
	writePairs(s, 3)
	s.Set(2, []byte("saved"), nil)
	checkpoint(t, s, 3)
	writePairs(s, 4)
	s.Set(2, []byte("unsaved"), nil)
	s.Own(2)
	read, err := s.Pin()
	must(t, err)

	allow(diskspace.Essential)
	must(t, s.Discard(2))
	allow(diskspace.Growth)
	must(t, read.MarkVerified(2))
	if p, err := s.Arrived(2); err != nil || p.Done || p.Verified || len(readAll(t, space(s, 2))) > 0 {
		t.Fatalf("the copy is still there: %+v, %v", p, err)
	}
	fetch(t, s, 2, source)
	must(t, read.MarkVerified(2))
	if p, err := s.Arrived(2); err != nil || p.Verified {
		t.Fatalf("the reading of the old copy has vouched for the new one: %+v, %v", p, err)
	}
	checkpoint(t, s, 5)
	if !isDone(t, s, 2) || !maps.Equal(readAll(t, space(s, 2)), pairsAt(20)) || !maps.Equal(readAll(t, space(s, 1)), pairsAt(3)) {
		t.Fatal("the store is not the last checkpoint and the new copy")
	}
}

func TestAnOwnedSpaceIsNoCopyFromTheNextCheckpointOn(t *testing.T) {
	fs := crashfs.New()
	s := openSmall(t, fs)
	fetch(t, s, 2, sourceStore(t))
	read, err := s.Pin()
	must(t, err)
	defer read.Close()
	s.Own(2)
	if !isDone(t, openSmall(t, fs.CrashClone(vfs.CrashCloneCfg{})), 2) {
		t.Fatal("a replay would miss the copy")
	}
	checkpoint(t, s, 1)
	if err := read.MarkVerified(2); !errors.Is(err, ErrDropped) {
		t.Fatalf("a late mark: %v", err)
	}
	s = openSmall(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	if isDone(t, s, 2) || !maps.Equal(readAll(t, space(s, 2)), pairsAt(20)) {
		t.Fatal("the record is still there, or the pairs are not")
	}
}

func TestACheckpointsTablesAreFlushedTogether(t *testing.T) {
	const spaces = 20
	most := 0
	s, err := Open(vfs.NewMem(), "state", Options{Overlap: func(n int, wait func(int)) {
		most = max(most, n)
		for i := range n {
			wait(i)
		}
	}})
	if err != nil {
		t.Fatal(err)
	}
	defer s.Close()
	var tracked []Tracked
	for sp := range SpaceID(spaces) {
		tracked = append(tracked, Tracked{Space: sp + 1, KeepBytes: 1 << 20})
		s.Set(sp+1, []byte("key"), []byte("value"))
	}
	s.Track(tracked)
	if err := s.Cut(1, nil).Write(); err != nil || most < spaces {
		t.Fatalf("%d tables of %d were flushed together: %v", most, spaces, err)
	}
}
