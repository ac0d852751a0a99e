package process

import (
	"runtime"
	"sync"
	"time"
)

// A copy's work is done by every replica at both ends at once, and would take all the CPU time that it can get.
// Calls then suffer long before the last CPU is busy, because their threads share cores and caches with it. So
// bulk work runs at full speed only while the CPUs that this process may use have plenty of idle time, and rests
// more and more as that runs out. It never stops. journal/pacing-copies.md has the measurements.
const (
	plentyIdle = 0.35 // the share of idle time above which bulk work never rests
	scarceIdle = 0.10 // and below which it rests most
	mostRest   = 7    // times as long as it has worked

	shortestRest = 500 * time.Microsecond // that is worth a sleep
	longestRest  = 50 * time.Millisecond  // after one function, so that a peer which waits for a page doesn't time out
	idleWindow   = 100 * time.Millisecond // over which idle time is measured; the kernel counts it in steps of 10 ms
)

// restAfter returns how long bulk work rests after it has worked, when a share of the CPUs' time is idle.
func restAfter(worked time.Duration, idle float64) time.Duration {
	scarcity := min(max((plentyIdle-idle)/(plentyIdle-scarceIdle), 0), 1)
	return min(time.Duration(float64(worked)*mostRest*scarcity*scarcity), longestRest)
}

// callAndRest counts only CPU time as work. The end of a small copy is mostly a wait for the disk.
func (l *lane) callAndRest(f func()) {
	runtime.LockOSThread()
	before := threadTime()
	l.call(f)
	worked := threadTime() - before
	runtime.UnlockOSThread()
	if rest := restAfter(worked, l.world.idle.idleShare(l.world.Elapsed())); rest >= shortestRest {
		time.Sleep(rest)
	}
}

// An idleMeter measures the share of idle time. It reads the kernel's counters only when it is asked.
type idleMeter struct {
	mu          sync.Mutex
	readAt      time.Duration
	idle, total float64 // the counters then
	share       float64
}

func (m *idleMeter) idleShare(now time.Duration) float64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if now-m.readAt < idleWindow && m.readAt != 0 {
		return m.share
	}
	idle, total := cpuTimes()
	if m.share = 1; total > m.total {
		m.share = (idle - m.idle) / (total - m.total)
	}
	m.readAt, m.idle, m.total = now, idle, total
	return m.share
}
