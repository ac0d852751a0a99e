package process

import "time"

// A low priority settles who runs first, and not how much runs. But a host that limits a machine, or a container, stops all of it once it has had
// its due, and counts work for it that the machine never sees. So work that can wait leaves some of the machine idle. See journal/at-the-limits.md.
const (
	leftIdle = 0.2 // of all the time
	// Its duty is the share of a core that it allows itself.
	leastDuty, dutyStep = 1.0 / 3, 1.0 / 6
	dutyInterval        = 100 * time.Millisecond // the kernel counts in steps of 10 ms
)

// A Restraint holds back a process with one processor. Its zero value is ready.
type Restraint struct {
	began    time.Time
	duty     float64
	lookedAt time.Duration
	looked   cpuTimes
	dueAt    time.Duration // when it will have rested for the time that it has used
	used     time.Duration
}

// Rest is called every few milliseconds with the CPU time that the process has used. None of its goroutines runs meanwhile.
func (r *Restraint) Rest(used time.Duration) {
	if r.began.IsZero() {
		r.began = time.Now()
	}
	holdProcessor(r.rest(time.Since(r.began), used, readCPUTimes))
}

func (r *Restraint) rest(now, used time.Duration, read func() cpuTimes) time.Duration {
	if r.duty == 0 {
		r.duty, r.looked, r.used = 1-2*dutyStep, read(), used
	} else if now-r.lookedAt >= dutyInterval {
		times, step := read(), dutyStep
		if float64(times.idle-r.looked.idle) < leftIdle*float64(times.all-r.looked.all) {
			step = -dutyStep
		}
		r.duty, r.lookedAt, r.looked = min(max(r.duty+step, leastDuty), 1), now, times
	}
	due := r.dueAt + time.Duration(float64(used-r.used)/r.duty) // time in which it was kept from the CPUs counts as rest
	r.dueAt, r.used = max(due, now), used
	return r.dueAt - now
}
