//go:build !linux

package process

import "time"

func threadTime() time.Duration       { return 0 }
func cpuTimes() (idle, total float64) { return 0, 0 }
