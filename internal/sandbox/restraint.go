package sandbox

import (
	"fmt"
	"os"
	"time"
)

// A low priority settles who runs first, and not how much runs. But a host that limits a machine stops all of it once it has had its due,
// and counts work for it that the machine never sees. So a demoted child leaves some of the machine idle. See journal/at-the-limits.md.
const (
	leftIdle = 0.2 // of its cores
	// Its duty is the share of a core that it allows itself.
	leastDuty, dutyStep = 1.0 / 3, 1.0 / 6
	dutyInterval        = 100 * time.Millisecond // the kernel counts in steps of 10 ms
)

// A restraint holds back a process with one processor.
type restraint struct {
	cores    int
	readIdle func() (time.Duration, error)

	duty           float64 // 0 at first
	lookedAt, idle time.Duration
	dueAt          time.Duration // when it will have rested for the time that it has used
	used           time.Duration
}

// rest is called every few milliseconds with the CPU time that the process has used, and returns for how long it must now stop.
func (r *restraint) rest(now, used time.Duration) time.Duration {
	if r.duty == 0 {
		r.idle, _ = r.readIdle()
		r.duty, r.lookedAt, r.dueAt, r.used = 1-2*dutyStep, now, now, used
	} else if passed := now - r.lookedAt; passed >= dutyInterval {
		step := dutyStep
		idle, err := r.readIdle()
		if err == nil && float64(idle-r.idle) < leftIdle*float64(r.cores)*float64(passed) {
			step = -dutyStep
		}
		r.duty, r.lookedAt, r.idle = min(max(r.duty+step, leastDuty), 1), now, idle
	}
	due := r.dueAt + time.Duration(float64(used-r.used)/r.duty) // time in which it was kept from the CPUs counts as rest
	r.dueAt, r.used = max(due, now), used
	return r.dueAt - now
}

// machinesIdleTime adds up that of all its CPUs.
func machinesIdleTime() (time.Duration, error) {
	var up, idle float64
	text, err := os.ReadFile("/proc/uptime")
	if err == nil {
		_, err = fmt.Sscan(string(text), &up, &idle)
	}
	return time.Duration(idle * float64(time.Second)), err
}
