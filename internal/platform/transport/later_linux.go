package transport

import (
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

type delayed struct {
	at time.Time
	f  func()
}

var line = sync.OnceValue(func() chan delayed {
	c := make(chan delayed, 1<<16)
	fd, _ := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK)
	file := os.NewFile(uintptr(fd), "delay")
	go func() {
		var b [8]byte
		for d := range c {
			if wait := time.Until(d.at); wait > 20*time.Microsecond {
				unix.TimerfdSettime(fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(wait))}, nil)
				file.Read(b[:])
			}
			d.f()
		}
	}()
	return c
})

// later stands in for distance.
func later(d time.Duration, f func()) { line() <- delayed{time.Now().Add(d), f} }
