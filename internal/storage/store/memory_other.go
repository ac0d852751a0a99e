//go:build !linux

package store

func populateHuge([]byte, func([]byte)) {}
func mapMemory(int) []byte              { return nil }
func unmapMemory([]byte)                {}
