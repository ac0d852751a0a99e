package sandbox

import "golang.org/x/sys/cpu"

// zeroLines returns how many bytes b starts with, in whole steps of scanStep, that are known to be zero. A Go guest has 10 KB of
// marks, of which a handler sets five, and bytes.IndexByte alone took a tenth of its run.
func zeroLines(b []byte) int {
	if !cpu.X86.HasAVX2 {
		return 0
	}
	return zeroLinesAVX2(b)
}

//go:noescape
func zeroLinesAVX2(b []byte) int
