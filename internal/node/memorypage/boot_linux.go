package memorypage

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// thisBoot fails unless pages would be in memory.
func thisBoot() (boot, error) {
	var fs unix.Statfs_t
	var uptime unix.Timespec
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err = errors.Join(err, unix.Statfs(dir, &fs), unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime)); err == nil && fs.Type != unix.TMPFS_MAGIC {
		err = errors.New(dir + " is not a tmpfs")
	}
	return boot{string(id), time.Now().Add(-time.Duration(uptime.Nano())).Round(0)}, err
}
