package process

import (
	"bytes"
	"os"
	"runtime"
	"sync"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

func TestTouchedMemoryHasAllItsPages(t *testing.T) {
	const pages = 300
	var w World
	var all sync.WaitGroup
	for range 4 {
		memory, err := unix.Mmap(-1, 0, pages*os.Getpagesize(), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
		if err != nil {
			t.Fatal(err)
		}
		defer unix.Munmap(memory)
		all.Go(func() {
			w.Touch(memory)
			present := make([]byte, pages)
			_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&memory[0])), uintptr(len(memory)), uintptr(unsafe.Pointer(&present[0])))
			if missing := bytes.IndexByte(present, 0); errno != 0 || missing >= 0 {
				t.Errorf("page %d is missing: %v", missing, errno)
			}
		})
	}
	all.Wait()
	runtime.GC() // which must not wait for the thread
}
