//go:build !linux

package process

func runInBackground() {}
