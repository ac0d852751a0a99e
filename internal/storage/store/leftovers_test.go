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
