// Package x holds switches that can be thrown while a grid runs. Some of them are unsafe.
package x

import (
	"os"
	"sync/atomic"
	"syscall"
	"unsafe"
)

// The switches, in the order of internal/x/sweep.py.
const (
	Gap = iota // µs; replaces the pacer's
	CostPercent
	BusyMicros
	Spare // followers, plus 1
	Flush // 1: no flush of the device (unsafe); 2: through another file; 3: blocking
	LogLast
	Delay // µs, each way
	Spread
	LeaderLazy
)

var cells = func() *[64]atomic.Int64 {
	f, err := os.OpenFile(os.Getenv("X_SWITCHES"), os.O_RDWR, 0)
	if err != nil {
		return new([64]atomic.Int64)
	}
	b, err := syscall.Mmap(int(f.Fd()), 0, 512, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*[64]atomic.Int64)(unsafe.Pointer(&b[0]))
}()

// Get returns a switch, or def if it is 0.
func Get(i int, def int64) int64 {
	if v := cells[i].Load(); v != 0 {
		return v
	}
	return def
}
