//go:build !linux

package node

func lastingID(string) string { return "" }
