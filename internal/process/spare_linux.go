package process

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cpuTimes returns the idle time and all the time of the CPUs that this process may use, or zeros.
func cpuTimes() (idle, total float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := proc.Stat() // it has no CPUs after an error
	for number, c := range stat.CPU {
		if allowed.IsSet(int(number)) {
			idle += c.Idle + c.Iowait
			total += c.Idle + c.Iowait + c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
		}
	}
	return idle, total
}

// threadTime returns the CPU time that the calling thread has used, or zero.
func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}
