// Package bulk lends the memory for a copy's pages while they travel. Were each a fresh allocation, both ends would collect
// their garbage several times a second, and calls would wait for that.
package bulk

import "sync"

// bufferBytes holds a full page and its head. No other memory is likely to have just this size.
const bufferBytes = 1<<20 + 4099

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// Take returns so many bytes, which may hold anything.
func Take(size int) []byte {
	if size < bufferBytes/3 || size > bufferBytes {
		return make([]byte, size)
	}
	return buffers.Get().(*[bufferBytes]byte)[:size]
}

// Give takes back what Take has returned, if nobody uses it any more. Calling it is optional.
func Give(b []byte) {
	if cap(b) == bufferBytes {
		buffers.Put((*[bufferBytes]byte)(b[:bufferBytes]))
	}
}
