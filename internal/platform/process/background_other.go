//go:build !linux

package process

// RunInBackground does nothing here.
func RunInBackground() {}
