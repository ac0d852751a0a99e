//go:build amd64 || arm64

package prefetch

import "unsafe"

// lines asks for each line of 64 bytes that a range touches.
//
//go:noescape
func lines(start unsafe.Pointer, bytes uintptr)
