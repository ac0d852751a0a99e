package sandbox

import (
	"syscall"
	"time"
	"unsafe"
)

// holdProcessor sleeps without telling Go, so no other goroutine gets the caller's processor.
func holdProcessor(span time.Duration) {
	left := syscall.NsecToTimespec(int64(span))
	for errno := syscall.EINTR; span > 0 && errno == syscall.EINTR; {
		_, _, errno = syscall.RawSyscall(syscall.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&left)), uintptr(unsafe.Pointer(&left)), 0)
	}
}
