package disk

import (
	"os"

	"golang.org/x/sys/unix"
)

func fallocate(file *os.File, offset, bytes int64) error {
	return unix.Fallocate(int(file.Fd()), 0, offset, bytes)
}

// grainOf returns the pieces in which a ballast in this folder must be allocated and cut, or 0 if any will do. Btrfs frees
// no part of an extent until all of it is unused, and commits a transaction for each that is wanted back at once.
func grainOf(dir string) int64 {
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) == nil && uint32(stat.Type) == unix.BTRFS_SUPER_MAGIC {
		return 256 << 10
	}
	return 0
}
