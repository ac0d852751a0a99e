package x64

import (
	"sync"
	"unsafe"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"
)

// Supported reports whether this machine can run what Compile makes. Each instance reserves over 4 GiB of addresses, so those
// must have no limit.
func Supported() bool {
	var addresses unix.Rlimit
	return cpu.X86.HasSSE41 && cpu.X86.HasPOPCNT && unix.Getrlimit(unix.RLIMIT_AS, &addresses) == nil && addresses.Cur == unix.RLIM_INFINITY
}

// run calls a guest's function on the workspace's stack, and returns minus a Trap.
func run(c *control, w *Workspace, function uintptr) int32

// faultHandler returns the address of the handler in fault_linux_amd64.s.
func faultHandler() uintptr

// nextHandler is given all faults that are not a guest's. It is Go's own.
//
//lint:ignore U1000 the handler reads it, in assembly
var nextHandler uintptr

// catchFaults puts a handler of SIGSEGV before Go's, which can't go on after a fault in code that it doesn't know.
var catchFaults = sync.OnceValue(func() error {
	var action struct{ handler, flags, restorer, mask uintptr }
	_, _, errno := unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGSEGV), 0, uintptr(unsafe.Pointer(&action)), unsafe.Sizeof(action.mask), 0, 0)
	if errno == 0 {
		nextHandler, action.handler = action.handler, faultHandler()
		_, _, errno = unix.RawSyscall6(unix.SYS_RT_SIGACTION, uintptr(unix.SIGSEGV), uintptr(unsafe.Pointer(&action)), 0, unsafe.Sizeof(action.mask), 0, 0)
	}
	if errno != 0 {
		return errno
	}
	return nil
})

// reserve returns addresses that fault. Once they are allowed, only the pages that are written take room.
func reserve(size int) ([]byte, error) {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err == nil {
		_ = unix.Madvise(b, unix.MADV_NOHUGEPAGE) // or one byte would take 2 MiB. It fails only where there are no huge pages
	}
	return b, err
}
