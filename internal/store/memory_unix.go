//go:build unix

package store

import "syscall"

// mapMemory returns memory that the garbage collector doesn't count toward its pacing, or nil.
func mapMemory(size int) []byte {
	b, err := syscall.Mmap(-1, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	if err != nil {
		return nil
	}
	return b
}

// unmapMemory can fail only for lack of kernel memory, and then there is nothing better than to leak.
func unmapMemory(b []byte) { _ = syscall.Munmap(b) }
