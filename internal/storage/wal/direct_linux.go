package wal

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A directFile writes past the page cache, and through the disk's own cache, in one request.
type directFile struct {
	*os.File
	size int64 // at its opening
}

func openDirect(path string) (file, error) {
	f, err := os.OpenFile(path, os.O_RDWR|syscall.O_DIRECT|syscall.O_DSYNC, 0)
	if err != nil {
		return nil, err
	}
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return nil, err
	}
	return directFile{f, info.Size()}, nil
}

// overwriteInPlace turns copy-on-write off for the files that will be made in a folder. On btrfs a segment that is used again would
// else need new space, which a full disk lacks. That also turns off the file system's checksums, but the log has its own.
func overwriteInPlace(dir string) {
	const noCopyOnWrite = 0x00800000 // FS_NOCOW_FL
	f, err := os.Open(dir)
	if err != nil {
		return
	}
	defer f.Close()
	if flags, err := unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS); err == nil && flags&noCopyOnWrite == 0 {
		_ = unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWrite)) // most file systems have no such flag, and need none
	}
}

func (f directFile) info() (os.FileInfo, error) { return f.Stat() }

func (f directFile) Preallocate(offset, bytes int64) error {
	if offset+bytes <= f.size {
		return nil
	}
	return unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, offset, bytes)
}

func (f directFile) writeDurably(p []byte, offset int64) error {
	// A write that lengthens the file is never asynchronous.
	if q := theQueue(); q != nil && offset+int64(len(p)) <= f.size && q.mu.TryLock() {
		defer q.mu.Unlock()
		if submitted, err := q.write(f.File, p, offset); submitted {
			return err
		}
	}
	_, err := f.WriteAt(p, offset)
	return err
}

// A queue hands the kernel one write at a time, and hears of its end through Go's network poller.
//
// A blocking write costs more in the scheduler than on the disk: it wakes the runtime's monitor, which
// takes the processor away and starts another thread for it. This way a follower receives an entry, writes
// it and acknowledges it on one thread. journal/cost-of-an-entry.md has the figures.
type queue struct {
	mu      sync.Mutex
	context uintptr
	signal  syscall.RawConn // an eventfd
	fd      uint32
	// After the kernel has refused a write, we go the slow way for a while.
	shunnedUntil time.Time

	request  request
	requests [1]*request
	event    struct{ data, request, result, _ int64 }
	noWait   unix.Timespec
}

// request is the kernel's struct iocb.
type request struct {
	_              uint64
	_, _           uint32
	opcode         uint16
	_              int16
	fd             uint32
	buffer, length uint64
	offset         int64
	_              uint64
	flags, signal  uint32
}

const (
	opcodeWrite = 1
	flagSignal  = 1
	shunTime    = 10 * time.Second
)

// theQueue is nil where the kernel has none to give. A process has one log, so it needs only one.
var theQueue = sync.OnceValue(func() *queue {
	q := new(queue)
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil
	}
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	if q.signal, err = os.NewFile(uintptr(fd), "log").SyscallConn(); err != nil {
		return nil
	}
	q.fd, q.requests[0] = uint32(fd), &q.request
	return q
})

// write returns when p is durable, unless it reports that the kernel didn't take it.
func (q *queue) write(f *os.File, p []byte, offset int64) (submitted bool, err error) {
	if time.Now().Before(q.shunnedUntil) {
		return false, nil
	}
	var pinner runtime.Pinner
	defer pinner.Unpin()
	pinner.Pin(&p[0])
	q.request = request{
		opcode: opcodeWrite, fd: uint32(f.Fd()), flags: flagSignal, signal: q.fd,
		buffer: uint64(uintptr(unsafe.Pointer(&p[0]))), length: uint64(len(p)), offset: offset,
	}
	// Submitting blocks for as long as the file system does. In a raw call that would hold up a collection, and so the whole process.
	if n, _, _ := unix.Syscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&q.requests))); n != 1 {
		q.shunnedUntil = time.Now().Add(shunTime)
		return false, nil
	}
	// The poller is edge-triggered and each completion is an edge, so the eventfd itself is never read.
	var failure error
	err = q.signal.Read(func(uintptr) bool {
		n, errno := uintptr(0), unix.EINTR
		for errno == unix.EINTR {
			n, _, errno = unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 0, 1, uintptr(unsafe.Pointer(&q.event)), uintptr(unsafe.Pointer(&q.noWait)), 0)
		}
		if errno != 0 {
			failure = errno
		}
		return n != 0
	})
	switch {
	case err != nil || failure != nil:
		// The write may still end, and must not be taken for the next one's.
		q.shunnedUntil = time.Now().AddDate(100, 0, 0)
		return true, errors.Join(err, failure)
	case q.event.result < 0:
		return true, &os.PathError{Op: "write", Path: f.Name(), Err: syscall.Errno(-q.event.result)}
	case q.event.result != int64(len(p)):
		return true, io.ErrShortWrite
	}
	return true, nil
}

// isUnclean reports whether a file system has found its own records damaged.
func isUnclean(err error) bool { return errors.Is(err, syscall.EUCLEAN) }
