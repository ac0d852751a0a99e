//go:build !amd64 && !arm64

package native

func prefetch(_, _ uintptr) {}
