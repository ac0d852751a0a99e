package disk

import (
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

func isBtrfs(dir string) bool {
	var stat unix.Statfs_t
	return unix.Statfs(dir, &stat) == nil && uint32(stat.Type) == unix.BTRFS_SUPER_MAGIC
}

// grainOf returns the pieces in which a ballast in this folder must be allocated and cut, or 0 if any will do. Btrfs frees
// no part of an extent until all of it is unused, and commits a transaction for each that is wanted back at once.
func grainOf(dir string) int64 {
	if isBtrfs(dir) {
		return 256 << 10
	}
	return 0
}

const (
	reclaimInterval = 250 * time.Millisecond
	btrfsStartSync  = 0x80089418 // BTRFS_IOC_START_SYNC, which needs no privilege
)

// A reclaimer has btrfs commit its transaction. Only then does it report the space of deleted files as free, and by itself
// it commits every 30 s. A replica that is waiting for space writes nothing, and so would wait that long after it was given some.
type reclaimer struct{ resting atomic.Bool }

func (r *reclaimer) reclaim(dir string) {
	if !isBtrfs(dir) || r.resting.Swap(true) {
		return
	}
	go func() {
		if folder, err := os.Open(dir); err == nil {
			_ = unix.IoctlSetInt(int(folder.Fd()), btrfsStartSync, 0) // or the space comes later
			folder.Close()
		}
		time.AfterFunc(reclaimInterval, func() { r.resting.Store(false) })
	}()
}
