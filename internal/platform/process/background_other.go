//go:build !linux

package process

// RunInBackground does nothing here.
func RunInBackground() {}

// RunApart does nothing here.
func RunApart() {}

func runInSpareTime() {}

// GiveWay does nothing but on Linux.
func GiveWay() {}

// Demote does nothing but on Linux.
func Demote(int) {}
