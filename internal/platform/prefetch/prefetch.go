// Package prefetch asks the processor for memory that will soon be needed. It waits for nothing and changes nothing, so the
// waits for many lines overlap with each other, and with other work. Go has no such instruction outside its runtime.
package prefetch

import "unsafe"

// Value asks for all that p points to.
func Value[T any](p *T) { lines(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Start asks for the first bytes of what p points to.
func Start[T any](p *T, bytes uintptr) { lines(unsafe.Pointer(p), bytes) }

// Bytes asks for a slice, as far as the processor's nearest cache is likely to keep it.
func Bytes(b []byte) { lines(unsafe.Pointer(unsafe.SliceData(b)), uintptr(min(len(b), 16<<10))) }
