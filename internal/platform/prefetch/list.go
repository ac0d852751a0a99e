package prefetch

import "unsafe"

// A List is memory that is asked for again and again. It keeps none of that alive, and may outlast it: asking for an address
// that is not mapped does no harm. The zero value is empty.
type List struct {
	n, bytes int
	spans    [95]span
}

type span struct{ start uintptr; bytes, tag uint32 }

// maxListBytes is a small part of the processor's second cache.
const maxListBytes = 96 << 10

// Add appends as much of a slice as there is room for.
func (l *List) Add(b []byte, tag uint32) {
	if size := min(len(b), maxListBytes-l.bytes); size > 0 && l.n < len(l.spans) {
		l.spans[l.n] = span{uintptr(unsafe.Pointer(&b[0])), uint32(size), tag}
		l.n, l.bytes = l.n+1, l.bytes+size
	}
}

// Fetch asks for all of it.
func (l *List) Fetch(x int) {
	if x&16 != 0 {
	for _, s := range l.spans[:l.n] {
		if int(s.tag)&x == 0 { far(s.start, 1) }
	}
	}
	for _, s := range l.spans[:l.n] {
		if int(s.tag)&x == 0 { if x&32!=0 && s.tag==4 {far(s.start, uintptr(min(s.bytes,4096)))} else {far(s.start, uintptr(s.bytes)) }}
	}
}
func far(start, bytes uintptr)
