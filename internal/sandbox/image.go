package sandbox

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"meridian/internal/sandbox/wasm"
)

// A snapshot is an instance just after its initialisation. That is deterministic, so others can start from here.
type snapshot struct {
	Size    int         // of the guest's memory
	guest   []wasm.Data // its pages that are not zero; not exported, because gob would copy them thrice
	Globals []byte
	Inbox   uint64
	Ticks   uint64
}

// snapshot returns an initialised instance's state, which aliases its memory.
func (p *instance) snapshot() *snapshot {
	return &snapshot{p.memory.imageSize, usedPages(p.memory.guest), p.globals, pack(p.inbox.address, p.inbox.size), p.imageTicks}
}

func (s *snapshot) clone() *snapshot {
	c := *s
	c.guest = slices.Clone(s.guest)
	for i, run := range c.guest {
		c.guest[i].Bytes = bytes.Clone(run.Bytes)
	}
	return &c
}

// restore puts a new instance in the state that initialise would.
func (p *instance) restore(s *snapshot, shared *image) error {
	p.inbox.address, p.inbox.size = unpack(s.Inbox)
	p.globals, p.imageTicks = s.Globals, s.Ticks
	return p.memory.startFrom(shared)
}

// usedPages returns the runs of pages of b that are not zero.
func usedPages(b []byte) (runs []wasm.Data) {
	zero := make([]byte, os.Getpagesize())
	for from, at := 0, 0; at <= len(b); at += len(zero) {
		if at == len(b) || bytes.Equal(b[at:at+len(zero)], zero) {
			if from < at {
				runs = append(runs, wasm.Data{Offset: uint32(from), Bytes: b[from:at]})
			}
			from = at + len(zero)
		}
	}
	return runs
}

// extent returns the addresses between which some runs lie.
func extent(runs []wasm.Data) (from, to int) {
	if len(runs) == 0 {
		return 0, 0
	}
	last := runs[len(runs)-1]
	return int(runs[0].Offset), int(last.Offset) + len(last.Bytes)
}

func copyRuns(to []byte, runs []wasm.Data) (copied int) {
	for _, run := range runs {
		copied += copy(to[run.Offset:], run.Bytes)
	}
	return copied
}

func appendRuns(b []byte, runs []wasm.Data) []byte {
	for _, run := range runs {
		b = append(binary.LittleEndian.AppendUint64(b, pack(run.Offset, uint32(len(run.Bytes)))), run.Bytes...)
	}
	return b
}

// readRuns undoes appendRuns. The runs alias b.
func readRuns(b []byte) (runs []wasm.Data) {
	for len(b) > 0 {
		offset, size := unpack(binary.LittleEndian.Uint64(b))
		runs, b = append(runs, wasm.Data{Offset: offset, Bytes: b[8:][:size]}), b[8+size:]
	}
	return runs
}

func pack(address, size uint32) uint64 { return uint64(size)<<32 | uint64(address) }

// An image is what a guest's memory is put back to. It is zero beyond its end, as grown memory must be.
type image struct {
	bytes    []byte      // MaxMemory of them, outside the Go heap
	runs     []wasm.Data // the parts of those that are not zero
	resident int         // the most memory that it takes
	file     *os.File    // if not nil, holds the runs in memory for instances to map
}

// minMappedImage is the size, in bytes, from which an image is worth keeping a file open for.
const minMappedImage = 128 << 10

// newImage returns an image of one instance's own.
func newImage(runs []wasm.Data) (*image, error) {
	i, err := emptyImage(runs)
	if err == nil {
		i.resident = copyRuns(i.bytes, runs)
	}
	return i, err
}

// newSharedImage returns an image whose pages instances share until they write to them, if the system allows that.
func newSharedImage(runs []wasm.Data) (*image, error) {
	from, to := extent(runs)
	if to-from < minMappedImage {
		return newImage(runs)
	}
	i, err := emptyImage(runs)
	if err != nil {
		return nil, err
	}
	i.file, err = memoryFile()
	for _, run := range runs {
		if err == nil {
			_, err = i.file.WriteAt(run.Bytes, int64(run.Offset))
		}
	}
	if err != nil || i.fill(i.bytes) != nil {
		i.close()
		return newImage(runs)
	}
	i.resident = to - from // a hole in such a file takes a page once it is read
	return i, nil
}

func emptyImage(runs []wasm.Data) (*image, error) {
	b, err := reserve(MaxMemory)
	if err != nil {
		return nil, err
	}
	i := &image{bytes: b}
	for _, run := range runs {
		i.runs = append(i.runs, wasm.Data{Offset: run.Offset, Bytes: b[run.Offset:][:len(run.Bytes)]})
	}
	return i, nil
}

// fill maps the image's file over a guest's memory, to be copied on write.
func (i *image) fill(guest []byte) error {
	from, to := extent(i.runs)
	_, err := unix.MmapPtr(int(i.file.Fd()), int64(from), unsafe.Pointer(&guest[from]), uintptr(to-from), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_FIXED)
	if err != nil {
		return fmt.Errorf("mapping a guest's image: %w", err)
	}
	return nil
}

func (i *image) close() {
	if i == nil {
		return
	}
	_ = unix.Munmap(i.bytes) // fails only if it isn't mapped
	if i.file != nil {
		i.file.Close()
	}
}

// reserve returns zeroed memory of which only the pages that are written take room.
func reserve(size int) ([]byte, error) {
	b, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("reserving a guest's memory: %w", err)
	}
	keepPagesSmall(b)
	return b, nil
}
