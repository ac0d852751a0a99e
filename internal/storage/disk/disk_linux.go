package disk

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// writeBack waits for the part of a file that is on its way to the disk, and starts the rest up to a length. It makes
// nothing durable. The file's own SyncTo does that only on ext4, and is a full flush anywhere else.
func writeBack(file vfs.File, length int64) error {
	if length == 0 { // which would mean the whole file
		return nil
	}
	err := unix.SyncFileRange(int(file.Fd()), 0, length, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}

func flushFileSystem(of *os.File) error {
	return os.NewSyscallError("syncfs", unix.Syncfs(int(of.Fd())))
}
