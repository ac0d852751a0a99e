//go:build !amd64

package sandbox

func zeroLines([]byte) int { return 0 }
