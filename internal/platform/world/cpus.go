package world

import "time"

// CPUs is what the CPUs that a node may use have done with their time, for whichever process.
type CPUs struct {
	Used, Idle time.Duration
	Stolen     time.Duration // by a hypervisor, while they had work
}

// Since returns what has been added to earlier totals.
func (c CPUs) Since(earlier CPUs) CPUs {
	return CPUs{max(c.Used-earlier.Used, 0), max(c.Idle-earlier.Idle, 0), max(c.Stolen-earlier.Stolen, 0)}
}

// ReadCPUs returns the totals so far, which are zero in a world that can't tell.
func ReadCPUs(w World) CPUs {
	if w, ok := w.(interface{ ReadCPUs() CPUs }); ok {
		return w.ReadCPUs()
	}
	return CPUs{}
}
