package process

import (
	"runtime"
	"time"
)

// A Stopwatch measures the CPU time of short pieces of one goroutine's work. Time in which the thread was kept from
// running must not count, but asking the system for a thread's time costs ten times what reading the clock does. So it
// asks only about a lap that seems too long.
type Stopwatch struct {
	origin time.Time
	lapAt  time.Duration
	cpu    time.Duration // the most that the thread's time can have been at lapAt
}

// Start ties the goroutine to its thread until Stop.
func (s *Stopwatch) Start() {
	runtime.LockOSThread()
	s.cpu, s.origin, s.lapAt = ThreadTime(), time.Now(), 0
}

// Stop ends what Start began.
func (s *Stopwatch) Stop() { runtime.UnlockOSThread() }

// Lap returns the time since Start or the last Lap, if that is no more than is allowed, and otherwise the CPU time.
func (s *Stopwatch) Lap(allowed time.Duration) time.Duration {
	now := time.Since(s.origin)
	lap := now - s.lapAt
	if s.lapAt = now; lap <= allowed {
		s.cpu += lap
		return lap
	}
	before := s.cpu
	s.cpu = ThreadTime()
	return min(max(s.cpu-before, 0), lap)
}
