package node

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortenTimeSlices asks Linux, from 6.12 on, to give this process's threads their share of a busy processor
// in short pieces, and so sooner after they wake. A call wakes some twenty-five threads on its way, and each
// could otherwise wait 4 ms behind a neighbour. Threads that start later inherit it.
func shortenTimeSlices(timeSlice time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task") // it is only a hint, so every error is ignored
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(timeSlice)
			_ = unix.SchedSetAttr(id, attr, 0)
		}
	}
}
