package store

import (
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Remnant reports whether too little is left in a folder to open a state, which takes a manifest, and nothing there names another format.
func Remnant(fs vfs.FS, dir string) bool {
	names, err := fs.List(dir)
	return err == nil && !slices.ContainsFunc(names, func(name string) bool {
		return strings.HasPrefix(name, "MANIFEST") || isOtherFormat(name)
	})
}
