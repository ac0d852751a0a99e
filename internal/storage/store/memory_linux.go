package store

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// populateHuge asks for one entry in the processor's table of pages instead of 512. Without them nearly
// every lookup in a large cache misses that table too, which on a virtual machine costs more than the lookup.
// It is only advice, and an older kernel may take none of it.
func populateHuge(b []byte, touch func([]byte)) {
	// A mapping is locked while one of its pages is cleared. Any mark keeps this one from being joined with its neighbours until then.
	_ = unix.Madvise(b, unix.MADV_DONTDUMP)
	_ = unix.Madvise(b, unix.MADV_HUGEPAGE)
	if touch != nil {
		touch(b)
	}
	_ = unix.Madvise(b, unix.MADV_DODUMP)
}

// mapMemory returns memory that the garbage collector doesn't count toward its pacing, or nil.
func mapMemory(size int) []byte {
	p, err := unix.MmapPtr(-1, 0, nil, uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	if err != nil {
		return nil
	}
	return unsafe.Slice((*byte)(p), size)
}

// unmapMemory takes any whole pages of that. It can fail only for lack of kernel memory, and then there is
// nothing better than to leak.
func unmapMemory(b []byte) { _ = unix.MunmapPtr(unsafe.Pointer(&b[0]), uintptr(len(b))) }
