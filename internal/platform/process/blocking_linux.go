package process

import (
	"io"
	"runtime"
	"syscall"
	"unsafe"
)

// BlockingSyscall makes a system call that waits for a disk. No argument may be a pointer.
//
// In an ordinary one the caller keeps its processor until Go's monitor notices, and in a busy process that looks only every 10 ms.
// With one core nothing else runs meanwhile, so each flush of a copy held up all calls. This gives the processor away first.
// See journal/tracing-an-order.md.
func BlockingSyscall(trap, a1, a2, a3, a4 uintptr) error {
	_, err := untilUninterrupted(trap, a1, a2, a3, a4)
	return err
}

// BlockingWrite writes all of p to a file in that way.
func BlockingWrite(fd uintptr, p []byte) (written int, err error) {
	var pinned runtime.Pinner
	defer pinned.Unpin()
	pinned.Pin(unsafe.SliceData(p))
	for n := 0; written < len(p) && err == nil; written += n {
		if n, err = untilUninterrupted(syscall.SYS_WRITE, fd, uintptr(unsafe.Pointer(&p[written])), uintptr(len(p)-written), 0); n == 0 && err == nil {
			err = io.ErrShortWrite
		}
	}
	return written, err
}

func untilUninterrupted(trap, a1, a2, a3, a4 uintptr) (int, error) {
	for {
		switch result, errno := blockingSyscall(trap, a1, a2, a3, a4); errno {
		case 0:
			return int(result), nil
		case syscall.EINTR:
		default:
			return 0, errno
		}
	}
}

//go:nosplit
//go:norace
func blockingSyscall(trap, a1, a2, a3, a4 uintptr) (uintptr, syscall.Errno) {
	entersyscallblock()
	result, _, errno := syscall.RawSyscall6(trap, a1, a2, a3, a4, 0, 0)
	exitsyscall()
	return result, errno
}

// The runtime promises to keep both for such use: go.dev/issue/67401.

//go:linkname entersyscallblock runtime.entersyscallblock
func entersyscallblock()

//go:linkname exitsyscall runtime.exitsyscall
func exitsyscall()
