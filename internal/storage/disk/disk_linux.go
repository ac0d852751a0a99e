package disk

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// startWriteBack sends a part of a file on its way to the disk. It makes nothing durable. The file's own SyncTo does
// that only on ext4, and is a full flush anywhere else.
func startWriteBack(file vfs.File, from, end int64) error {
	return syncRange(file, from, end, unix.SYNC_FILE_RANGE_WRITE)
}

// awaitWriteBack waits for what is on its way, of a file up to a length.
func awaitWriteBack(file vfs.File, length int64) error {
	return syncRange(file, 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE)
}

func syncRange(file vfs.File, from, end int64, flags int) error {
	if end <= from { // a length of 0 would mean the whole file
		return nil
	}
	err := unix.SyncFileRange(int(file.Fd()), from, end-from, flags)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}

func flushFileSystem(of *os.File) error {
	return os.NewSyscallError("syncfs", unix.Syncfs(int(of.Fd())))
}
