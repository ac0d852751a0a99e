package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// P804: no compaction follows the drop in a store that is quiet.
func TestManySmallDropsReturnTheDisk(t *testing.T) {
	const spaces, kept, pairs = 40, 7, exciseBytes / 8 / benchValueBytes
	s, err := Open(vfs.NewMem(), "store", Options{})
	must(t, err)
	defer s.Close()
	for sp := SpaceID(1); sp <= spaces; sp++ {
		for n := range pairs {
			s.Set(sp, benchKey(nil, n), make([]byte, benchValueBytes))
		}
	}
	checkpoint(t, s, 1)
	for sp := SpaceID(1); sp <= spaces; sp++ {
		if sp != kept {
			s.Drop(sp)
		}
	}
	checkpoint(t, s, 2)
	for began := time.Now(); s.db.Metrics().Total().TablesSize > exciseBytes/2; time.Sleep(time.Millisecond) {
		if s.FreeLeftovers(); time.Since(began) > time.Minute {
			t.Fatalf("%d bytes are still live", s.db.Metrics().Total().TablesSize)
		}
	}
	if got := len(readAll(t, space(s, kept))); got != pairs {
		t.Errorf("the space that was kept has %d pairs of %d", got, pairs)
	}
}

func TestSmallDropsWaitWhileServicesMove(t *testing.T) {
	s, err := Open(vfs.NewMem(), "store", Options{})
	must(t, err)
	defer s.Close()
	s.SetMoving(true)
	s.Set(1, []byte("k"), make([]byte, exciseBytes/2))
	checkpoint(t, s, 1)
	s.leftovers.add(1)
	if s.FreeLeftovers(); len(s.leftovers.spaces) != 1 {
		t.Error("a space was cut out during a move")
	}
	s.SetMoving(false)
	s.RetryCompactions()
	for ; len(s.leftovers.spaces) > 0; time.Sleep(time.Millisecond) {
		s.FreeLeftovers()
	}
}
