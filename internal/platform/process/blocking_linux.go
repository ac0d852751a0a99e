package process

import (
	"syscall"
	_ "unsafe" // for go:linkname
)

// BlockingSyscall makes a system call that waits for a disk. No argument may be a pointer.
//
// In an ordinary one the caller keeps its processor until Go's monitor notices, and in a busy process that looks only every 10 ms.
// With one core nothing else runs meanwhile, so each flush of a copy held up all calls. This gives the processor away first.
// See journal/tracing-an-order.md.
func BlockingSyscall(trap, a1, a2, a3, a4 uintptr) error {
	errno := syscall.EINTR
	for errno == syscall.EINTR {
		errno = blockingSyscall(trap, a1, a2, a3, a4)
	}
	if errno != 0 {
		return errno
	}
	return nil
}

//go:nosplit
//go:norace
func blockingSyscall(trap, a1, a2, a3, a4 uintptr) syscall.Errno {
	entersyscallblock()
	_, _, errno := syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
	exitsyscall()
	return errno
}

// The runtime promises to keep both for such use: go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
