//go:build !linux

package process

// RunInBackground does nothing here.
func RunInBackground() {}

// GiveWay does nothing but on Linux.
func GiveWay() {}
