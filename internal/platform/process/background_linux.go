package process

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// backgroundSlice is far longer than the time slices of a node's other threads.
const backgroundSlice = 20 * time.Millisecond

// RunInBackground gives the calling goroutine a thread of its own for as long as it lives, and tells Linux that nobody
// is waiting for that thread. It then never interrupts another when it wakes, and a thread with a call's work interrupts it
// at once. It keeps its full share of a busy CPU: a copy is needed most when the machine is full, and a starved thread
// would hold up the garbage collector, and with that all others. See journal/background-threads.md.
func RunInBackground() {
	if runtime.GOMAXPROCS(0) == 1 {
		return // only one thread runs at a time, and changing between threads has a cost
	}
	runtime.LockOSThread()
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Policy, attr.Runtime = unix.SCHED_BATCH, uint64(backgroundSlice)
		_ = unix.SchedSetAttr(0, attr, 0) // it is only a hint
	}
}
