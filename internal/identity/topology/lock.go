package topology

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// Lock claims the folder for this process, until the result is closed or the process ends. It is a
// POSIX record lock because the kernel then knows the holder, where a pid file would go stale.
func (f Folder) Lock() (*os.File, error) {
	file, err := os.OpenFile(f.Path(LockFile), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_SETLK, &syscall.Flock_t{Type: syscall.F_WRLCK}); err != nil {
		file.Close()
		if pid, _ := f.Holder(); pid != 0 {
			return nil, fmt.Errorf("process %d is already running from %s: stop it first", pid, f)
		}
		return nil, fmt.Errorf("locking %s: %w", f, err)
	}
	return file, nil
}

// Holder returns the id of the process that runs from the folder, or 0. The holder itself must not ask:
// closing any descriptor of a file ends a process's locks on it.
func (f Folder) Holder() (pid int, err error) {
	file, err := os.Open(f.Path(LockFile))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil || lock.Type == syscall.F_UNLCK {
		return 0, err
	}
	return int(lock.Pid), nil
}
