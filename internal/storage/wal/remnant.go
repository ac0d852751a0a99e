package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// Remnant reports whether too little is left in a folder for any build to read an entry. That takes a label and a segment.
func Remnant(fs vfs.FS, dir string) bool {
	d := &disk{fs: fs, dir: dir}
	segments, listErr := d.listSegments()
	labelled, err := d.readLabel()
	return listErr == nil && err == nil && (!labelled || len(segments) == 0)
}
