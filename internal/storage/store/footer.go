package store

import (
	"bytes"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// A table ends with its format's number, which no checksum covers, and Pebble's magic. The store writes only one format.
const (
	tableFormat = "\x04\x00\x00\x00"
	tableMagic  = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"
)

var errTableFormat = fmt.Errorf("a table names a format that is never written: %w", pebble.ErrCorruption)

// A footedFile refuses to read the end of a table that names another format. Pebble would believe that, and panic,
// perhaps on a goroutine of its own.
type footedFile struct{ vfs.File }

func (f footedFile) ReadAt(p []byte, offset int64) (int, error) {
	n, err := f.File.ReadAt(p, offset)
	rest, magic := bytes.CutSuffix(p[:n], []byte(tableMagic))
	if !magic || len(rest) < len(tableFormat) || bytes.HasSuffix(rest, []byte(tableFormat)) {
		return n, err
	}
	if info, err := f.Stat(); err != nil {
		return 0, err
	} else if offset+int64(n) == info.Size() { // or it is a value that looks like that
		return 0, errTableFormat
	}
	return n, err
}
