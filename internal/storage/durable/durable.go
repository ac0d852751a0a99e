// Package durable makes changes to a folder outlast a power cut, on a real or a simulated file system.
package durable

import (
	"errors"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir flushes the names in a folder.
func SyncDir(fsys vfs.FS, dir string) error {
	f, err := fsys.OpenDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// SyncPath makes a directory's name durable, and its ancestors' names too. It stops at an ancestor
// that can't be synced for lack of rights, since this process can't have changed that one.
func SyncPath(fsys vfs.FS, dir string) error {
	for parent := fsys.PathDir(dir); parent != dir; dir, parent = parent, fsys.PathDir(parent) {
		if err := SyncDir(fsys, parent); errors.Is(err, fs.ErrPermission) || errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// Exists reports whether there is a file or folder. With an error that is not known.
func Exists(fsys vfs.FS, path string) (bool, error) {
	_, err := fsys.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}
