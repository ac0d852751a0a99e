package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestThousandsOfSmallDropsTakeFewRangesAndLeaveNoKey(t *testing.T) {
	const spaces, large = 8 * freeRanges, 8*freeRanges - 1
	s, err := Open(vfs.NewMem(), "store", Options{})
	must(t, err)
	defer s.Close()
	pairs := func(sp SpaceID) int {
		if sp == large {
			return fewKeys + 1
		}
		return 1 + int(sp)%9
	}
	for sp := SpaceID(1); sp <= spaces; sp++ {
		for n := range pairs(sp) {
			s.Set(sp, benchKey(nil, n), []byte("value"))
		}
	}
	checkpoint(t, s, 1)
	for sp := SpaceID(1); sp <= spaces; sp += 2 {
		s.Set(sp, []byte("unwritten"), nil)
		s.Drop(sp)
	}
	checkpoint(t, s, 2)
	levels, err := s.db.SSTables(pebble.WithProperties())
	must(t, err)
	ranges := uint64(0)
	for _, tables := range levels {
		for _, table := range tables {
			ranges += table.Properties.NumRangeDeletions
		}
	}
	if ranges > 2*freeRanges {
		t.Errorf("the tables delete %d ranges", ranges)
	}
	for sp := SpaceID(1); sp <= spaces; sp++ {
		if got, want := len(readAll(t, space(s, sp))), pairs(sp)*int(1-sp%2); got != want {
			t.Fatalf("space %d has %d pairs, want %d", sp, got, want)
		}
	}
}
