package disk

import (
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/platform/process"
	"meridian/internal/storage/store"
)

func (d *disk) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	f, err := d.FS.Open(name, options...)
	if err != nil || !slices.Contains(options, store.BulkRead) {
		return f, err
	}
	return bulkReader{f}, nil
}

// A bulkReader is a table that no call waits for.
type bulkReader struct{ vfs.File }

func (r bulkReader) ReadAt(p []byte, offset int64) (int, error) {
	process.GiveTurn()
	return r.File.ReadAt(p, offset)
}
