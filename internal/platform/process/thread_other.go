//go:build !linux

package process

import (
	"time"

	"golang.org/x/sys/unix"
)

// threadDelays knows nothing on this system.
type threadDelays struct{}

func (*threadDelays) read() (thread int, delay time.Duration) { return 0, 0 }

func (*threadDelays) close() {}

// ThreadTime returns the CPU time that the calling thread has used.
func ThreadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // it fails only for an unknown clock
	return time.Duration(t.Nano())
}
