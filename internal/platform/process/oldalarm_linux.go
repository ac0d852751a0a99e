package process

import (
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An idle Go process waits for its timers in epoll_wait, which counts whole milliseconds. So they are up to a millisecond late,
// and a call passes several. An alarm is a timerfd that Go's poller watches and nobody reads: it only ends that wait on time.
type oldAlarm struct {
	file *os.File // keeps fd open
	fd   uintptr

	mu  sync.Mutex
	due []time.Time // in order; the timerfd is set for the first
}

// theOldAlarm is nil if the kernel has none to give.
var theOldAlarm = sync.OnceValue(func() *oldAlarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	return &oldAlarm{file: os.NewFile(uintptr(fd), "alarm"), fd: uintptr(fd)}
})

// oldAfterFunc is time.AfterFunc, but punctual for short delays.
func oldAfterFunc(d time.Duration, f func()) {
	a := theOldAlarm()
	if d <= 0 || d >= preciseBelow || a == nil {
		time.AfterFunc(d, f)
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	var at time.Time
	time.AfterFunc(d, func() {
		a.remove(&at)
		f()
	})
	at = time.Now().Add(d) // no earlier than Go's timer
	if len(a.due) < maxAlarms {
		i, _ := slices.BinarySearchFunc(a.due, at, time.Time.Compare)
		if a.due = slices.Insert(a.due, i, at); i == 0 {
			a.set()
		}
	}
}

func (a *oldAlarm) remove(at *time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if i, found := slices.BinarySearchFunc(a.due, *at, time.Time.Compare); found {
		if a.due = slices.Delete(a.due, i, i+1); i == 0 && len(a.due) > 0 {
			a.set()
		}
	}
}

// set can't block, so the scheduler isn't told. If it fails, a timer is only late.
func (a *oldAlarm) set() {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(a.due[0]), 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}
