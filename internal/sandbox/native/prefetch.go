//go:build amd64 || arm64

package native

// prefetch asks for each line of 64 bytes that a range touches.
func prefetch(start, bytes uintptr)
