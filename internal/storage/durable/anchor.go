package durable

import (
	"errors"
	"io/fs"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ErrDisplaced means that a path no longer leads to the file or folder that was opened by it. Writes to that would
// succeed, and the next start would not find them.
var ErrDisplaced = errors.New("it has been removed, replaced, or hidden by a mount, while it was in use")

// An Anchor ties a real file or folder to its path. The file must be kept open, or another could take its number.
// The zero Anchor always holds.
type Anchor struct {
	path string
	file fileID
}

type fileID struct{ device, inode uint64 }

func idOf(info fs.FileInfo) fileID {
	stat := info.Sys().(*syscall.Stat_t)
	return fileID{uint64(stat.Dev), stat.Ino}
}

// NewAnchor takes the path by which a file was opened, and what the open file says of itself.
func NewAnchor(path string, info fs.FileInfo) Anchor { return Anchor{path, idOf(info)} }

// Check returns nil if the path still leads to the file.
func (a Anchor) Check() error {
	if a.path == "" {
		return nil
	}
	info, err := os.Stat(a.path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && idOf(info) != a.file {
		return &fs.PathError{Op: "using", Path: a.path, Err: ErrDisplaced}
	}
	return err
}

// InPlace checks the anchors of a file system's folders, if it keeps any.
func InPlace(fsys vfs.FS) error {
	for ; fsys != nil; fsys = fsys.Unwrap() {
		if anchored, ok := fsys.(interface{ InPlace() error }); ok {
			return anchored.InPlace()
		}
	}
	return nil
}
