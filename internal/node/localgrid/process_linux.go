package localgrid

import (
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// parentThread runs functions on a thread that never ends. A child's death signal follows the thread
// that started it, not the process, and Go ends threads when it likes.
var parentThread = sync.OnceValue(func() chan<- func() {
	work := make(chan func())
	go func() {
		runtime.LockOSThread()
		for f := range work {
			f()
		}
	}()
	return work
})

// spawn starts a process on the given CPUs, or on any. It is in a session of its own, so that Ctrl-C
// reaches only its parent, which then stops it.
func spawn(cmd *exec.Cmd, cpus []int, detach bool) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: detach, Setpgid: !detach}
	if !detach {
		cmd.SysProcAttr.Pdeathsig = syscall.SIGKILL
	}
	done := make(chan error, 1)
	parentThread() <- func() { done <- startOn(cmd, cpus) }
	return <-done
}

// startOn lets a child inherit its CPUs, so that all its threads have them from the first.
func startOn(cmd *exec.Cmd, cpus []int) error {
	if len(cpus) == 0 {
		return cmd.Start()
	}
	var before, set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	if err := errors.Join(unix.SchedGetaffinity(0, &before), unix.SchedSetaffinity(0, &set)); err != nil {
		return err
	}
	defer unix.SchedSetaffinity(0, &before)
	return cmd.Start()
}

// allowedCPUs lists the CPUs that this process may run on.
func allowedCPUs() (cpus []int) {
	var set unix.CPUSet
	if unix.SchedGetaffinity(0, &set) != nil {
		return nil
	}
	for cpu := 0; len(cpus) < set.Count(); cpu++ {
		if set.IsSet(cpu) {
			cpus = append(cpus, cpu)
		}
	}
	return cpus
}

func usageOf(pid int) (u Usage) {
	// A process's CPU clock counts nanoseconds, where /proc counts hundredths of a second.
	const schedulerClock = 2
	var t unix.Timespec
	if unix.ClockGettime(int32(^pid<<3|schedulerClock), &t) == nil {
		u.CPU = time.Duration(t.Nano())
	}
	if p, err := procfs.NewProc(pid); err == nil {
		if status, err := p.NewStatus(); err == nil {
			u.PeakRSS = int64(status.VmHWM)
		}
	}
	return u
}

func residentOf(pid int) int64 {
	if p, err := procfs.NewProc(pid); err == nil {
		if stat, err := p.Stat(); err == nil {
			return int64(stat.ResidentMemory())
		}
	}
	return 0
}

// anyThread reports whether a process has a thread in none of the given states.
func anyThread(pid int, except ...string) bool {
	threads, _ := procfs.AllThreads(pid)
	return slices.ContainsFunc(threads, func(t procfs.Proc) bool {
		stat, err := t.Stat()
		return err == nil && !slices.Contains(except, stat.State)
	})
}

// dying reports whether a process that has let go of its lock may still hold ports or write files.
func dying(pid int) bool { return pid > 0 && anyThread(pid, "Z", "X") }

// awaitStopped waits until every thread of a paused process has stopped.
func awaitStopped(pid int) error {
	for deadline := time.Now().Add(stopTimeout); anyThread(pid, "T", "t", "Z", "X"); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			return fmt.Errorf("process %d has not paused after %v", pid, stopTimeout)
		}
	}
	return nil
}
