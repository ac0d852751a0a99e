package transport

import (
	"syscall"
	"unsafe"
)

// These calls never block, so the scheduler isn't told of them. If it were, it would wake its monitor
// thread for each that follows a quiet moment, and that thread would hand our processor to a third.
// Unlike read and write, the socket calls skip the file layer's checks, and raise no SIGPIPE.

func systemRead(fd uintptr, b []byte) (int, error) { return rawCall(syscall.SYS_RECVFROM, fd, b, 0) }

func systemWrite(fd uintptr, b []byte) (int, error) {
	return rawCall(syscall.SYS_SENDTO, fd, b, syscall.MSG_NOSIGNAL)
}

func rawCall(call, fd uintptr, b []byte, flags uintptr) (int, error) {
	n, _, errno := syscall.RawSyscall6(call, fd, uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}
