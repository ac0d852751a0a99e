//go:build !linux

package disk

import (
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// These leave that to the system, which has no call for it that is less than a full flush.
func startWriteBack(vfs.File, int64, int64) error { return nil }
func awaitWriteBack(vfs.File, int64) error        { return nil }

func syncFile(file vfs.File) error { return file.Sync() }
func syncData(file vfs.File) error { return file.SyncData() }

func flushFileSystem(*os.File) error { return syscall.Sync() }
