package program

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// deathSignal is what this process gets when its parent ends. Only the first thread has it, which runs the initialisers.
var deathSignal = func() (signal int32) {
	unix.RawSyscall(unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, uintptr(unsafe.Pointer(&signal)), 0)
	return signal
}()

// keepDeathSignal gives it to the calling thread, the only one that an exec leaves. Or a node would outlive its `meridian up`.
func keepDeathSignal() { _ = unix.Prctl(unix.PR_SET_PDEATHSIG, uintptr(deathSignal), 0, 0, 0) }
