package process

import (
	"fmt"
	"os"
	"runtime"
	"strconv"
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
	if runtime.GOMAXPROCS(0) <= fewCores {
		return // it gives turns instead, each of which would cost two changes of thread
	}
	runtime.LockOSThread()
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Policy, attr.Runtime = unix.SCHED_BATCH, uint64(backgroundSlice)
		_ = unix.SchedSetAttr(0, attr, 0) // it is only a hint
	}
}

// spareNice leaves a thread a tenth of a share of a busy CPU.
const spareNice = 10

// runInSpareTime gives the calling goroutine a thread of its own for as long as it lives, with a low priority.
func runInSpareTime() {
	runtime.LockOSThread()
	if attr, err := unix.SchedGetAttr(0, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Policy, attr.Runtime, attr.Nice = unix.SCHED_BATCH, uint64(backgroundSlice), attr.Nice+spareNice
		_ = unix.SchedSetAttr(0, attr, 0) // it is only a hint
	}
}

// GiveWay has this whole process leave the CPUs to any other that wants them, but for a tenth of a share.
func GiveWay() { giveWay(os.Getpid(), backgroundSlice) }

// childSlice is short, since a node that has had its share waits for the end of it.
const childSlice = 500 * time.Microsecond

// Demote is GiveWay for a child process (journal/compiling-apart.md). It is also the first to end if the machine runs out of memory.
func Demote(pid int) {
	giveWay(pid, childSlice)
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0) // it is only a hint
}

func giveWay(pid int, slice time.Duration) {
	lower := func(thread int) {
		if attr, err := unix.SchedGetAttr(thread, 0); err == nil && (attr.Policy == unix.SCHED_NORMAL || attr.Policy == unix.SCHED_BATCH) {
			attr.Policy, attr.Runtime, attr.Nice = unix.SCHED_BATCH, uint64(slice), max(attr.Nice, spareNice)
			_ = unix.SchedSetAttr(thread, attr, 0) // it is only a hint
		}
	}
	lower(pid) // first, since it may be starting the others, which inherit this
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid))
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		lower(id)
	}
}
