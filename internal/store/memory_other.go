//go:build !unix

package store

func mapMemory(int) []byte { return nil }
func unmapMemory([]byte)   {}
