package node

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// lastingID names a folder in a way that no boot changes, or returns nothing if its file system keeps no times of birth.
func lastingID(path string) string {
	var stat unix.Statx_t
	var fs unix.Statfs_t
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_INO|unix.STATX_BTIME, &stat) != nil || unix.Statfs(path, &fs) != nil ||
		stat.Mask&unix.STATX_BTIME == 0 || stat.Btime.Sec == 0 {
		return ""
	}
	id := fmt.Sprintf("%d-%d.%09d", stat.Ino, stat.Btime.Sec, stat.Btime.Nsec)
	// These two date their root only to the second, but derive their id from their UUID. That of XFS is the device's number.
	if kind := uint32(fs.Type); kind == unix.EXT4_SUPER_MAGIC || kind == unix.BTRFS_SUPER_MAGIC {
		id += fmt.Sprintf("-%08x%08x", uint32(fs.Fsid.Val[0]), uint32(fs.Fsid.Val[1]))
	}
	return id
}
