package process

import (
	"meridian/internal/x"
	"os"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An idle Go process waits for its timers in epoll_wait, which counts whole milliseconds. So they are up to a millisecond late,
// and a call passes several. Each also wakes two or three threads, and starts a goroutine whose stack has to grow. An alarm
// is a timerfd, for which one goroutine waits as it would for a socket.
type alarm struct {
	fd uintptr

	mu  sync.Mutex
	due []ring // in order; the timerfd is set for the first
}

type ring struct {
	at time.Time
	f  func()
}

const (
	// preciseBelow is the delay from which a millisecond more doesn't matter.
	preciseBelow = 5 * time.Millisecond
	maxAlarms    = 64
)

// theAlarm is nil if the kernel has none to give.
var theAlarm = sync.OnceValue(func() *alarm {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil
	}
	file := os.NewFile(uintptr(fd), "alarm")
	signal, err := file.SyscallConn()
	if err != nil || file.SetReadDeadline(time.Time{}) != nil { // which fails unless Go's poller has taken it
		file.Close()
		return nil
	}
	a := &alarm{fd: uintptr(fd)}
	// The poller is edge-triggered, and setting the timerfd clears it, so it is never read.
	go signal.Read(func(uintptr) (done bool) {
		for f := a.next(); f != nil; f = a.next() {
			f()
		}
		return false
	})
	return a
})

// afterFunc is time.AfterFunc, but punctual for short delays. Those share a goroutine, so f must not block.
func afterFunc(d time.Duration, f func()) {
	if x.Get(x.B, 0) != 0 && d < preciseBelow {
		oldAfterFunc(d, f)
		return
	}
	if a := theAlarm(); d >= preciseBelow || a == nil || !a.add(ring{time.Now().Add(d), f}) {
		time.AfterFunc(d, f)
	}
}

func (a *alarm) add(r ring) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.due) == maxAlarms {
		return false
	}
	i, _ := slices.BinarySearchFunc(a.due, r, func(a, b ring) int { return a.at.Compare(b.at) })
	if a.due = slices.Insert(a.due, i, r); i == 0 {
		a.set()
	}
	return true
}

// next returns a function that is due. If there is none, it sets the timerfd for the first that will be.
func (a *alarm) next() (f func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	switch {
	case len(a.due) == 0:
	case time.Until(a.due[0].at) > 0:
		a.set()
	default:
		f = a.due[0].f
		a.due = slices.Delete(a.due, 0, 1)
	}
	return f
}

// set can't block, so the scheduler isn't told. It fails only for a bad argument.
func (a *alarm) set() {
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(a.due[0].at), 1)))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, a.fd, 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}
