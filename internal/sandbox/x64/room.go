package x64

import (
	"golang.org/x/sys/unix"

	"meridian/internal/sandbox/meter"
)

// A room is as much writable memory as a guest can grow by. It is never touched, so it takes no page, but it counts where the
// system limits what a process may map: under RLIMIT_DATA, or strict overcommit.
//
// A call that is in the log must run, and a replica that is refused its memory can only stop. So the memory is claimed beforehand,
// and freed just as a guest needs it. Then the guest doesn't use up what is left for Go either, which would end the process.
type room struct{ held []byte }

// smallGrowth, in bytes, is not worth the two system calls.
const smallGrowth = 1 << 20

// keep claims the memory, unless that is held. If the system refuses, the next run does without.
func (r *room) keep() {
	if r.held == nil {
		r.held, _ = unix.Mmap(-1, 0, meter.MaxMemory, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	}
}

func (r *room) free() {
	if r.held != nil {
		_ = unix.Munmap(r.held) // fails only if it isn't mapped
		r.held = nil
	}
}
