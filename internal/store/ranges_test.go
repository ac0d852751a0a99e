package store

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"meridian/internal/diskspace"
)

// There is no space for a compaction, so what is freed is freed by the checkpoint alone.
func TestADroppedRangeIsFreedOnAFullDisk(t *testing.T) {
	s, allow := openRanked(t)
	allow(diskspace.Checkpoint)
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 4<<10)
	const tables, pairs = 32, 64
	for index := range uint64(tables) {
		for i := range pairs {
			_, _ = random.Read(value)
			s.Set(1, fmt.Appendf(nil, "d%02d %02d", index, i), value)
		}
		if index == 0 {
			s.Set(1, []byte("a"), []byte("before"))
		} else if index == tables-1 {
			s.Set(1, []byte("e"), []byte("after"))
		}
		checkpoint(t, s, index+1)
	}
	s.Set(1, []byte("d"), []byte("unwritten"))
	s.DropRanges(1, []Range{{[]byte("d"), []byte("e")}})
	if !s.Dropping() {
		t.Fatal("no checkpoint is wanted")
	}
	checkpoint(t, s, tables+1)
	if got := fmt.Sprint(readAll(t, space(s, 1))); got != "map[a:before e:after]" {
		t.Fatalf("the space has %.100s", got)
	}
	runs, err := s.listRuns(spaceRange(1))
	must(t, err)
	if len(runs) > 4 { // the first, the last, and both ends of the drop's own
		t.Fatalf("%d of %d tables are left", len(runs), tables)
	}
}
