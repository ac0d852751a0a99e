package native

import "unsafe"

// A Footprint is memory that the processor is asked for ahead of need. It keeps none of that alive, and may outlast it: asking for an address
// that is not mapped does no harm. The zero value is empty.
type Footprint struct {
	spans []span
	bytes int
}

type span struct{ start, bytes uintptr }

// A Footprint holds a small part of what the processor's second cache does.
const maxFootprintSpans, maxFootprintBytes = 192, 96 << 10

// Add appends as much of a slice as there is room for.
func (f *Footprint) Add(b []byte) {
	if size := min(len(b), maxFootprintBytes-f.bytes); size > 0 && len(f.spans) < maxFootprintSpans {
		f.spans, f.bytes = append(f.spans, span{uintptr(unsafe.Pointer(&b[0])), uintptr(size)}), f.bytes+size
	}
}

// Clear empties it.
func (f *Footprint) Clear() { *f = Footprint{spans: f.spans[:0]} }

// Bytes returns the size of all that is listed.
func (f *Footprint) Bytes() int { return f.bytes }

// Fetch asks for it, to be brought as far as the second cache. That one holds code as well as data.
func (f *Footprint) Fetch() {
	for _, s := range f.spans {
		prefetch(s.start, s.bytes)
	}
}
