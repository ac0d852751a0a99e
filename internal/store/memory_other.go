//go:build !linux

package store

func adviseHugePages([]byte) {}
func mapMemory(int) []byte   { return nil }
func unmapMemory([]byte)     {}
