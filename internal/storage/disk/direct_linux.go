package disk

import (
	"os"
	"sync"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"meridian/internal/platform/process"
)

const directAlign = 4096

var directBuffers = sync.Pool{New: func() any {
	b := make([]byte, copyInFlightBytes+directAlign)
	skip := -int(uintptr(unsafe.Pointer(&b[0]))) & (directAlign - 1)
	return (*[copyInFlightBytes]byte)(b[skip:])
}}

// A directTable writes a copy's table past the page cache. One buffer is on its way to the disk while the next is filled. The
// table's end, which has its filter and index, goes through the cache.
type directTable struct {
	vfs.File
	buffer   []byte
	written  int64
	direct   bool
	inFlight chan error // or nil
}

func (t *directTable) Write(p []byte) (n int, err error) {
	process.GiveTurn()
	for n < len(p) && err == nil {
		if t.buffer == nil {
			t.buffer = directBuffers.Get().(*[copyInFlightBytes]byte)[:0]
		}
		taken := min(len(p)-n, cap(t.buffer)-len(t.buffer))
		if t.buffer, n = append(t.buffer, p[n:n+taken]...), n+taken; len(t.buffer) == cap(t.buffer) {
			err = t.start(true)
		}
	}
	return n, err
}

func (t *directTable) start(direct bool) error {
	if err := t.await(); err != nil || t.buffer == nil {
		return err
	}
	if direct != t.direct {
		flags := 0
		if t.direct = direct; direct {
			flags = unix.O_DIRECT
		}
		_, _ = unix.FcntlInt(t.Fd(), unix.F_SETFL, flags) // a file system that can't goes on through the cache
	}
	b, at, done := t.buffer, t.written, make(chan error, 1)
	t.buffer, t.written, t.inFlight = nil, at+int64(len(b)), done
	go func() {
		err := process.BlockingSyscall(unix.SYS_PWRITE64, t.Fd(), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), uintptr(at))
		directBuffers.Put((*[copyInFlightBytes]byte)(b[:cap(b)]))
		done <- os.NewSyscallError("pwrite", err)
	}()
	return nil
}

func (t *directTable) await() (err error) {
	if t.inFlight != nil {
		err, t.inFlight = <-t.inFlight, nil
	}
	return err
}

func (t *directTable) flushed(then func(vfs.File) error) error {
	if err := t.start(false); err != nil {
		return err
	} else if err := t.await(); err != nil {
		return err
	}
	return then(t.File)
}

func (t *directTable) Sync() error                { return t.flushed(syncFile) }
func (t *directTable) SyncData() error            { return t.flushed(syncData) }
func (t *directTable) Close() error               { return t.flushed(vfs.File.Close) }
func (t *directTable) SyncTo(int64) (bool, error) { return false, nil }
