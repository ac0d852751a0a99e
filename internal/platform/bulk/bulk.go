// Package bulk lends the memory for a copy's pages while they travel. Were each a fresh allocation, both ends would collect
// their garbage several times a second, and calls would wait for that.
package bulk

import (
	"sync"
	"unsafe"
)

const (
	// The buffers of each size hold twice as much as those of the one before, and the largest a full page.
	smallestBytes, sizes = 32 << 10, 6
	// headBytes are added for a page's head. No other memory is likely to have just such a size.
	headBytes = 4099
)

var buffers [sizes]sync.Pool // of their first bytes

func capacity(size int) int { return smallestBytes<<size + headBytes }

// Take returns so many bytes, which may hold anything.
func Take(bytes int) []byte {
	if bytes < smallestBytes/2 || bytes > capacity(sizes-1) {
		return make([]byte, bytes)
	}
	size := 0
	for capacity(size) < bytes {
		size++
	}
	if first, ok := buffers[size].Get().(*byte); ok {
		return unsafe.Slice(first, capacity(size))[:bytes]
	}
	return make([]byte, bytes, capacity(size))
}

// Give takes back what Take has returned, if nobody uses it any more. Calling it is optional.
func Give(b []byte) {
	for size := range buffers {
		if cap(b) == capacity(size) {
			buffers[size].Put(unsafe.SliceData(b))
		}
	}
}
