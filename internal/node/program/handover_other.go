//go:build !linux

package program

func keepDeathSignal() {}
