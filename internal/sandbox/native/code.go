// Package native keeps a module's machine code apart from the compiler that made it.
//
// wazero copies all of a module's code into private memory, and keeps its WebAssembly as well: over 20 MiB for a Go
// module, of which a handler runs a fiftieth. Here the code is mapped from a file, as a shared library is. Only the pages
// that run take memory, and all processes of a machine share them. journal/many-modules.md has the figures.
package native

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"unsafe"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"
)

// ErrDamaged means that code doesn't match its checksum.
var ErrDamaged = errors.New("compiled code is damaged")

// minMapped is the size, in bytes, from which code is worth keeping a file open for.
const minMapped = 256 << 10

// A Sum identifies some code. It guards against accidents only.
type Sum struct {
	Size int
	Hash xxh3.Uint128
}

// SumOf returns the Sum of some code.
func SumOf(code []byte) Sum { return Sum{len(code), xxh3.Hash128(code)} }

// Code is machine code in executable memory.
type Code struct {
	sum   Sum
	bytes []byte

	mu   sync.Mutex
	file *os.File // that bytes are mapped from, or nil if they are a private copy
	held *os.File // that they were copied from. It stays open for its lock
}

// Copy returns a private copy of the code at the start of r.
func Copy(r io.ReaderAt, sum Sum) (*Code, error) {
	b, err := mmap(-1, sum.Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON)
	if err != nil {
		return nil, err
	}
	c := &Code{sum: sum, bytes: b}
	if n, _ := r.ReadAt(b, 0); SumOf(b[:n]) != sum {
		err = ErrDamaged
	} else {
		err = unix.Mprotect(b, unix.PROT_READ|unix.PROT_EXEC)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// CopyOf makes some code executable.
func CopyOf(code []byte) (*Code, error) { return Copy(bytes.NewReader(code), SumOf(code)) }

// Map returns the code at the start of f, and takes over closing that.
//
// No later change to the file may reach running code: the replicas of one machine would all go wrong alike. So it is
// mapped only under a lease, by which the system holds a writer back until the code has been copied. Where there are no
// leases, or the file system allows no execution, it is copied at once.
func Map(f *os.File, sum Sum) (*Code, error) {
	if c := (&Code{sum: sum, file: f}); sum.Size >= minMapped && c.mapFile() {
		return c, nil
	}
	c, err := Copy(f, sum)
	if err == nil && sum.Size >= minMapped {
		c.held = f
	} else {
		f.Close()
	}
	return c, err
}

func (c *Code) mapFile() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.takeLease() && c.fileMatches() {
		c.bytes, _ = mmap(int(c.file.Fd()), c.sum.Size, unix.PROT_READ|unix.PROT_EXEC, 0)
	}
	if c.bytes == nil {
		c.endLease()
		c.file = nil
	}
	return c.bytes != nil
}

// fileMatches reads the file and not the mapping, whose pages would then all count as this process's.
func (c *Code) fileMatches() bool {
	h := xxh3.New()
	n, _ := io.CopyBuffer(h, io.NewSectionReader(c.file, 0, int64(c.sum.Size)), make([]byte, 128<<10))
	return Sum{int(n), h.Sum128()} == c.sum
}

// Intact reports whether the disk still has what was mapped.
func (c *Code) Intact() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.file == nil || c.fileMatches()
}

// Bytes returns the code, which can't be written to.
func (c *Code) Bytes() []byte { return c.bytes }

// PrivateBytes returns the memory that the system can't take back.
func (c *Code) PrivateBytes() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.file != nil {
		return 0
	}
	return len(c.bytes)
}

// Close frees the code, which must not run again.
func (c *Code) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	_ = unix.MunmapPtr(c.start(), uintptr(len(c.bytes))) // fails only if it isn't mapped
	if c.closeFile(); c.held != nil {
		c.held.Close()
	}
}

func (c *Code) closeFile() {
	if c.file != nil {
		c.endLease()
		c.file.Close()
		c.file = nil
	}
}

func (c *Code) start() unsafe.Pointer { return unsafe.Pointer(unsafe.SliceData(c.bytes)) }

func mmap(fd, size, protection, flags int) ([]byte, error) {
	start, err := unix.MmapPtr(fd, 0, nil, uintptr(size), protection, flags|unix.MAP_PRIVATE)
	if err != nil {
		return nil, fmt.Errorf("mapping compiled code: %w", err)
	}
	return unsafe.Slice((*byte)(start), size), nil
}
