package disk

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Apart reports whether two folders exist, and draw on different free space. The subvolumes of one btrfs have
// devices of their own, but share their space.
func Apart(a, b string) bool {
	var statA, statB syscall.Stat_t
	usageA, errA := vfs.Default.GetDiskUsage(a)
	usageB, errB := vfs.Default.GetDiskUsage(b)
	if errA != nil || errB != nil || syscall.Stat(a, &statA) != nil || syscall.Stat(b, &statB) != nil {
		return false
	}
	return statA.Dev != statB.Dev && !(isBtrfs(a) && isBtrfs(b) && usageA.TotalBytes == usageB.TotalBytes)
}
