//go:build !linux

package process

func readCPUTimes() cpuTimes { return cpuTimes{} }
