package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/testing/knownbug"
)

// A query keeps the machine lane out for the whole of one Next.
func TestOneReadOfAViewTakesFewSteps(t *testing.T) {
	if knownbug.Open(t, "H4209", `one read has taken \d+ steps`) {
		return
	}
	const keys = 50_000
	s := openSmall(t, vfs.NewMem())
	for n := range keys {
		s.Insert(1, numbered(n), nil)
	}
	checkpoint(t, s, 1)
	for n := range keys {
		s.Unset(1, numbered(n))
	}
	var v View
	v.Open(s, 1, 'k', 1<<20)
	defer v.Close()
	before := s.ScanSteps()
	if v.Next(nil, nil); s.ScanSteps()-before > keys/5 {
		t.Errorf("one read has taken %d steps", s.ScanSteps()-before)
	}
}
