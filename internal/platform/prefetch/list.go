package prefetch

import "unsafe"

// A List is memory that is asked for again and again. It keeps none of that alive, and may outlast it: asking for an address
// that is not mapped does no harm.
type List []span

type span struct{ start, bytes uintptr }

// Add appends a slice.
func (l *List) Add(b []byte) { l.AddAt(unsafe.Pointer(unsafe.SliceData(b)), uintptr(len(b))) }

// AddAt appends so many bytes.
func (l *List) AddAt(start unsafe.Pointer, bytes uintptr) { *l = append(*l, span{uintptr(start), bytes}) }

// Fetch asks for all of it.
func (l List) Fetch() {
	for _, s := range l {
		far(s.start, s.bytes)
	}
}
func (l List) Starts() {
	for _, s := range l {
		far(s.start, 1)
		for a := s.start|4095 + 1; a < s.start+s.bytes; a += 4096 {
			far(a, 1)
		}
	}
}
func far(start, bytes uintptr)
