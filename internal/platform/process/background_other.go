//go:build !linux

package process

import "time"

// RunInBackground does nothing here.
func RunInBackground() {}

// RunApart does nothing here.
func RunApart() {}

func runInSpareTime() {}

func holdProcessor(time.Duration) {}

// GiveWay does nothing but on Linux.
func GiveWay() {}

// Demote does nothing but on Linux.
func Demote(int) {}
