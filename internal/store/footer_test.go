package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/knownbug"
)

// A table ends with its format's number, in four bytes, and eight of magic.
func TestAFlippedBitInATablesFormatIsReportedAsDamage(t *testing.T) {
	if knownbug.Open(t, "S282", `unknown key schema`) {
		return
	}
	fs := vfs.NewMem()
	s := openSmall(t, fs)
	s.Set(1, []byte("k"), []byte("v"))
	checkpoint(t, s, 1)
	runs, err := s.listRuns(spaceRange(1))
	must(t, errors.Join(err, s.Close()))
	data := readFile(t, fs, runs[0].path)
	data[len(data)-12] ^= 1
	writeFile(t, fs, runs[0].path, data)
	if err := use(fs, func(s *Store) { s.Get(1, []byte("k")) }); !errors.Is(err, ErrDamaged) {
		t.Fatalf("reading gave %v", err)
	}
}
