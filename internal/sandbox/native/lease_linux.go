package native

import (
	"fmt"
	"os"
	"os/signal"
	"sync"

	"golang.org/x/sys/unix"
)

// leased has each *Code that holds a lease.
var leased sync.Map

// watchLeases answers SIGIO, by which the system says that somebody waits to write to one of the leased files.
var watchLeases = sync.OnceFunc(func() {
	broken := make(chan os.Signal, 1)
	signal.Notify(broken, unix.SIGIO)
	go func() {
		for range broken {
			for c := range leased.Range {
				c.(*Code).yieldToWriter()
			}
		}
	}()
})

func (c *Code) takeLease() bool {
	watchLeases()
	leased.Store(c, nil)
	// Without an owner the lease takes this thread for one, and nobody is told of a writer once the thread has ended.
	_, err := unix.FcntlInt(c.file.Fd(), unix.F_SETOWN, os.Getpid())
	if err == nil {
		_, err = unix.FcntlInt(c.file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	}
	return err == nil
}

func (c *Code) endLease() {
	leased.Delete(c)
	_, _ = unix.FcntlInt(c.file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // fails only if there is none
}

// yieldToWriter puts a copy in place of the mapping, if the file has a writer. That is one step, so the code may be running.
func (c *Code) yieldToWriter() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.file == nil {
		return
	}
	if lease, _ := unix.FcntlInt(c.file.Fd(), unix.F_GETLEASE, 0); lease == unix.F_RDLCK {
		return
	}
	private, err := Copy(c.file, c.sum)
	if size := uintptr(c.sum.Size); err == nil {
		_, err = unix.MremapPtr(private.start(), size, c.start(), size, unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED)
	}
	if err != nil {
		// A writer waits for 45 s at most, and this process may have been paused for longer. Only its end is safe now.
		panic(fmt.Errorf("%s was written to while its code was in use: %w", c.file.Name(), err))
	}
	c.closeFile()
}
