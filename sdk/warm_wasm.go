package sdk

import (
	"runtime"
	"unsafe"
)

// Every message starts from the image that is taken after warmUp. Whatever the
// runtime does on first use, it would otherwise do again for each of them.

const (
	warmHeap     = 512 << 10 // bytes that a handler can allocate before memory must grow
	warmStack    = 24 << 10  // bytes of stack that it can use before that must move
	warmBytes    = 4096      // the largest size without pointers whose span is ready
	warmPointers = 512       // and with pointers
	spanPage     = 8192      // spans start at multiples of this
)

// escaped makes an allocation real.
var escaped unsafe.Pointer

func warmUp() {
	// Collecting leaves the pages free, and puts the next collection megabytes away.
	escaped = data(make([]byte, 2*warmHeap))
	escaped = nil
	runtime.GC()

	growStack(warmStack)
	for size := 8; size <= warmBytes; size += 8 {
		size = cap(append([]byte(nil), make([]byte, size)...)) // the top of its size class
		startSpan(size, func() unsafe.Pointer { return data(make([]byte, size)) })
		if size <= warmPointers {
			startSpan(size, func() unsafe.Pointer { return unsafe.Pointer(&make([]*byte, size/8)[0]) })
		}
	}
	escaped = nil
}

// startSpan allocates until it gets the first object of a page, so that the
// allocator's span for that size has room for more.
func startSpan(size int, allocate func() unsafe.Pointer) {
	for range 4 * spanPage / size {
		if escaped = allocate(); uintptr(escaped)%spanPage == 0 {
			return
		}
	}
}

//go:noinline
func growStack(size int) byte {
	var frame [1024]byte
	if size > len(frame) {
		frame[size%len(frame)] = growStack(size - len(frame))
	}
	return frame[size%len(frame)]
}
