package wal

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/durable"
)

func openReal(t *testing.T, dir string, o Options) *Log {
	l, err := Open(vfs.Default, dir, o)
	must(t, err)
	t.Cleanup(func() { l.Close() })
	return l
}

// unpackReal replaces a folder's files with another's, as tar does.
func unpackReal(t *testing.T, from, to string) {
	entries, err := os.ReadDir(from)
	must(t, err)
	for _, entry := range entries {
		must(t, vfs.Copy(vfs.Default, filepath.Join(from, entry.Name()), filepath.Join(to, entry.Name())))
	}
}

// L802: writes to an open file succeed wherever it has gone.
func TestAFlushFailsIfTheNextOpeningWouldNotFindIt(t *testing.T) {
	for name, displace := range map[string]func(dir, copied string) error{
		"folder": func(dir, copied string) error { return errors.Join(os.Rename(dir, dir+".old"), os.Rename(copied, dir)) },
		"files":  func(dir, copied string) error { unpackReal(t, copied, dir); return nil },
	} {
		for _, direct := range []bool{false, true} {
			dir, copied := filepath.Join(t.TempDir(), "log"), filepath.Join(t.TempDir(), "copy")
			l := openReal(t, dir, Options{Direct: direct})
			extend(t, l, 2)
			must(t, os.CopyFS(copied, os.DirFS(dir)))
			must(t, displace(dir, copied))
			l.Append([]Entry{entry(3, 100)})
			if err := l.Pending().Flush(); !errors.Is(err, durable.ErrDisplaced) || l.Flushed() != 2 {
				t.Errorf("%s, direct %v: the flush ended with %v, at entry %d", name, direct, err, l.Flushed())
			}
		}
	}
}

// L803: an operator copies a node's folder to its host for a second time, at any moment.
func TestALogSurvivesItsFoundingDiskBeingUnpackedOverIt(t *testing.T) {
	shipped := t.TempDir()
	founder := openReal(t, shipped, Options{SegmentBytes: smallOptions.SegmentBytes, Founding: true})
	extend(t, founder, 1)
	must(t, founder.Close())
	for name, wiped := range map[string]bool{"founded": false, "begun anew": true} {
		t.Run(name, func(t *testing.T) {
			for moment := 1; moment < 24; moment += 2 {
				dir := t.TempDir()
				if !wiped {
					unpackReal(t, shipped, dir)
				}
				l := openReal(t, dir, smallOptions)
				for range moment {
					extend(t, l, 1)
					l.Truncate(max(l.Last(), 5) - 5)
				}
				unpackReal(t, shipped, dir)
				extend(t, l, 1)
				last := l.Last()
				must(t, l.Close())
				if l = openReal(t, dir, smallOptions); l.Damaged() || l.Last() != last {
					t.Fatalf("of %d entries it has %d, and is damaged: %v", last, l.Last(), l.Damaged())
				}
			}
		})
	}
}
