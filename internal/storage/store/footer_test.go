package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/sst"
	"meridian/internal/testing/crashfs"
)

const footerBytes = 53

// A table ends with its format's number, in four bytes, and eight of magic.
func TestAFlippedBitInATablesFormatIsReportedAsDamage(t *testing.T) {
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

// A footer has no checksum. Each of its bits is noticed, by Pebble and by a repair, or changes nothing.
func TestEveryBitOfACopysFooterCostsAtMostThatCopy(t *testing.T) {
	t.Parallel()
	whole := crashfs.New()
	s := layouts["by a compaction after a restart"](t, whole)
	before := contentsOf(t, s)
	files, _ := tablesOf(t, s)
	data := readFile(t, whole, files[0])
	for bit := range 8 * footerBytes {
		fs, flipped, what := whole.CrashClone(vfs.CrashCloneCfg{}), slices.Clone(data), fmt.Sprint("bit ", bit)
		flipped[len(data)-footerBytes+bit/8] ^= 1 << (bit % 8)
		writeFile(t, fs, files[0], flipped)
		found := use(fs, readBack)
		erased, err := repair(fs)
		switch {
		case err == nil && found == nil && len(erased) == 0:
			must(t, use(fs, func(s *Store) {
				if !maps.EqualFunc(contentsOf(t, s), before, maps.Equal) {
					t.Fatalf("%s changed what the store holds", what)
				}
			}))
		case err == nil && errors.Is(found, ErrDamaged) && slices.Equal(erased, []SpaceID{arriving}):
			expectOnlyTheCopyGone(t, fs, before, what)
		default:
			t.Fatalf("%s: reading gave %v, and a repair erased %v: %v", what, found, erased, err)
		}
	}
}

// A service chooses its values, and a read may end anywhere in one.
func TestOnlyTheEndOfAFileIsTakenForAFooter(t *testing.T) {
	const other = "\x05\x00\x00\x00" + sst.Magic
	fs := vfs.NewMem()
	must(t, fs.MkdirAll("store", 0o700))
	writeFile(t, fs, "store/table", []byte(other+other))
	f, err := fs.Open("store/table")
	must(t, err)
	defer f.Close()
	p := make([]byte, len(other))
	_, err = footedFile{f}.ReadAt(p, 0)
	must(t, err)
	if _, err = (footedFile{f}).ReadAt(p, int64(len(other))); !errors.Is(err, errTableFormat) {
		t.Fatalf("reading the end gave %v", err)
	}
}
