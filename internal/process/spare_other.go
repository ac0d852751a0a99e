//go:build !linux

package process

func cpuTimes() (idle, total float64) { return 0, 0 }
