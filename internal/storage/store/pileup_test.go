package store

import (
	"errors"
	"runtime"
	"testing"

	"meridian/internal/storage/diskspace"
)

// awaitCompactions returns once none is running.
func awaitCompactions(s *Store) {
	free := func() bool {
		s.scheduler.mu.Lock()
		defer s.scheduler.mu.Unlock()
		return s.scheduler.free
	}
	for !free() && !s.compactions.keepsSlot() {
		runtime.Gosched()
	}
}

// A read opens every overlapping table, so without a bound on them a process runs out of files in the end.
func TestTablesDoNotPileUpWhileCompactionsWaitForSpace(t *testing.T) {
	const checkpoints = 400
	s, allow := openRanked(t)
	for index := range uint64(checkpoints) {
		allow(diskspace.Checkpoint)
		checkpointOverlapping(t, s, index+1)
		s.RetryCompactions()
		awaitCompactions(s)
		if tables := s.db.Metrics().Total().TablesCount; tables > checkpoints/2 {
			t.Fatalf("%d tables have piled up in %d checkpoints", tables, index+1)
		}
	}
}

func TestTablesDoNotPileUpWhileAnImageIsPinned(t *testing.T) {
	o := smallOptions
	o.MaxPile = 32 * 32
	s, allow := openRankedWith(t, o)
	allow(diskspace.Growth)
	snapshot, err := s.Pin()
	must(t, err)
	defer snapshot.Close()
	for index := range uint64(100) {
		checkpointOverlapping(t, s, index+1)
		s.RetryCompactions()
		awaitCompactions(s)
		if tables := s.db.Metrics().Total().TablesCount; tables > 50 {
			t.Fatalf("%d tables have piled up in %d checkpoints", tables, index+1)
		}
	}
}

// tooLarge is a value for which no compaction has space, once a test has left it only the last of the disk.
var tooLarge = make([]byte, testReserve/16)

// On real disks, the one that was too large followed a catch-up, and would have rewritten the whole store.
func TestACompactionThatIsTooLargeDoesNotKeepOutTheOthers(t *testing.T) {
	s, allow := openRanked(t)
	allow(diskspace.Growth)
	s.Put(2, []byte("m"), tooLarge)
	index := uint64(1)
	for ; !s.compactions.keepsSlot(); index++ {
		s.Put(2, []byte("a"), be.AppendUint64(nil, index))
		s.Put(2, []byte("z"), be.AppendUint64(nil, index))
		checkpoint(t, s, index)
		allow(diskspace.Compaction)
		awaitCompactions(s)
	}
	for range 100 {
		index++
		checkpointOverlapping(t, s, index)
		awaitCompactions(s)
		if tables := s.db.Metrics().Total().TablesCount; tables > 50 {
			t.Fatalf("%d tables have piled up in %d checkpoints", tables, index)
		}
	}
}

func TestTheNewestTablesAreMergedThoughTheLevelBelowIsTooLarge(t *testing.T) {
	o := smallOptions
	o.MaxPile = 32 * 32
	s, allow := openRankedWith(t, o)
	s.Put(1, []byte("m"), tooLarge)
	checkpointOverlapping(t, s, 1)
	allow(diskspace.Checkpoint)
	for index := range uint64(100) {
		checkpointOverlapping(t, s, index+2)
		awaitCompactions(s)
		s.RetryCompactions()
		awaitCompactions(s)
		if tables := s.db.Metrics().Total().TablesCount; tables > 50 {
			t.Fatalf("%d tables have piled up in %d checkpoints", tables, index+1)
		}
	}
	if value, _ := s.Get(1, []byte("m")); len(value) != len(tooLarge) || s.Err() != nil {
		t.Fatal(len(value), s.Err())
	}
}

func TestThePileHasABoundThoughNoCompactionFits(t *testing.T) {
	o := smallOptions
	o.MaxPile = 64
	s, allow := openRankedWith(t, o)
	checkpointOverlapping(t, s, 1)
	s.Put(1, []byte("m"), tooLarge)
	checkpointOverlapping(t, s, 2)
	allow(diskspace.Checkpoint)
	index := uint64(2)
	fillUpTo := func(tables int) {
		for s.countPile().Levels[0].TablesCount < int64(tables) {
			if index++; index > 2*uint64(o.MaxPile) {
				t.Fatal("the tables were compacted")
			}
			checkpointOverlapping(t, s, index)
			awaitCompactions(s)
		}
	}
	if fillUpTo(o.MaxPile / 2); s.Piled() {
		t.Error("half of the pile is left, and calls are to be refused")
	}
	if fillUpTo(o.MaxPile - 8); !s.Piled() {
		t.Error("nothing is kept for deleting and moving services")
	}
	fillUpTo(o.MaxPile)

	s.Drop(2)
	checkpointOverlapping(t, s, index+1)
	s.Put(1, []byte("a"), nil)
	c := s.Cut(index+2, nil)
	if err := c.Write(); !errors.Is(err, ErrNoSpace) || s.Err() != nil {
		t.Fatalf("a checkpoint beyond the bound ended with %v, and the store with %v", err, s.Err())
	}

	awaitCompactions(s)
	allow(diskspace.Growth)
	s.RetryCompactions()
	awaitCompactions(s)
	must(t, c.Write())
	if s.Finish(c); s.Piled() {
		t.Error("the pile has outlasted the lack of space")
	}
}
