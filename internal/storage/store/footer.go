package store

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/sst"
)

var errTableFormat = fmt.Errorf("a table names a format that is never written: %w", pebble.ErrCorruption)

// A footedFile refuses to read the end of a table that names another format. Pebble would believe that, and panic,
// perhaps on a goroutine of its own.
type footedFile struct{ vfs.File }

func (f footedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	rest, magic := bytes.CutSuffix(p[:n], []byte(sst.Magic))
	if !magic || len(rest) < len(sst.Format) || bytes.HasSuffix(rest, []byte(sst.Format)) {
		return n, err
	}
	if info, err := f.Stat(); err != nil {
		return 0, err
	} else if offset+int64(n) == info.Size() { // or it is a value that looks like that
		return 0, errTableFormat
	}
	return n, err
}
