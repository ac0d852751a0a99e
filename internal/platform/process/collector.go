package process

import _ "unsafe" // for go:linkname

// The runtime promises to keep this for such use: go.dev/issue/67401. No metric says whether a collection is under way.
//
//go:linkname writeBarrier runtime.writeBarrier
var writeBarrier struct {
	enabled bool
	_       [3]byte
	_       uint64
}

// collecting reports whether the garbage collector is marking.
func collecting() bool { return writeBarrier.enabled }
