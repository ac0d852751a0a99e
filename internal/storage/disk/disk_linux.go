package disk

import (
	"errors"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"meridian/internal/platform/process"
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
	var err error
	if flags == unix.SYNC_FILE_RANGE_WRITE {
		err = unix.SyncFileRange(int(file.Fd()), from, end-from, flags)
	} else {
		err = process.BlockingSyscall(unix.SYS_SYNC_FILE_RANGE, file.Fd(), uintptr(from), uintptr(end-from), uintptr(flags))
	}
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
}

// syncFile is the file's Sync, and syncData its SyncData, but calls go on meanwhile.
func syncFile(file vfs.File) error {
	return os.NewSyscallError("fsync", process.BlockingSyscall(unix.SYS_FSYNC, file.Fd(), 0, 0, 0))
}

func syncData(file vfs.File) error {
	return os.NewSyscallError("fdatasync", process.BlockingSyscall(unix.SYS_FDATASYNC, file.Fd(), 0, 0, 0))
}

func flushFileSystem(of *os.File) error {
	return os.NewSyscallError("syncfs", unix.Syncfs(int(of.Fd())))
}
