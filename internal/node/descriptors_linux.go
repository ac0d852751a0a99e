package node

import "golang.org/x/sys/unix"

// expectedDescriptors is about as many as a store keeps open. Their table takes 128 KiB.
const expectedDescriptors = 1 << 14

// growDescriptorTable has Linux make room for many open files now. It would otherwise double the table whenever that is full,
// and all threads that open anything then wait for tens of milliseconds. An order of moves opens hundreds of tables.
func growDescriptorTable() {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil { // it is only a precaution, so every error is ignored
		return
	}
	if fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(limit.Cur, expectedDescriptors))-1); err == nil {
		_ = unix.Close(fd)
	}
}
