//go:build !linux

package process

// RunInBackground does nothing here.
func RunInBackground() {}

func runInSpareTime() {}

// GiveWay does nothing but on Linux.
func GiveWay() {}

// Demote does nothing but on Linux.
func Demote(int) {}
