package bench

import "github.com/prometheus/procfs"

// cpuTimes returns the seconds of CPU time that this machine has ever used, and those that it wanted and was denied by
// its hypervisor. Both are 0 on a system that doesn't say.
func cpuTimes() (used, stolen float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0
	}
	t := stat.CPUTotal
	return t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ, t.Steal
}
