package process

import (
	"runtime/metrics"
	"time"
)

const (
	// asidePause is long enough for a processor to find that it has nothing to run.
	asidePause     = 40 * time.Microsecond
	maxAsidePauses = 20
)

// goroutines returns how many are running, the caller among them, and how many wait for a processor.
func goroutines() (running, runnable int) {
	counts := [...]metrics.Sample{{Name: "/sched/goroutines/running:goroutines"}, {Name: "/sched/goroutines/runnable:goroutines"}}
	metrics.Read(counts[:])
	return int(counts[0].Value.Uint64()), int(counts[1].Value.Uint64())
}

// crowded reports whether a goroutine waits for a processor, or none is left to look at the sockets.
func crowded(processors int) bool {
	running, runnable := goroutines()
	return running >= processors || runnable > 0
}

// stepAside is yield for two processors. Whatever an entry wakes is queued on the entry's own, and the other takes it from there only
// when it has nothing else to do. Work that merely yields always has, so it would keep the entry's helper, the log and the timers waiting.
func stepAside() {
	yield()()
	for range maxAsidePauses {
		if _, runnable := goroutines(); runnable == 0 {
			return
		}
		over := make(chan struct{})
		afterFunc(asidePause, func() { close(over) })
		select {
		case <-over:
		case <-time.After(time.Millisecond): // the alarm's goroutine may be running a lane that waits for us
		}
	}
}

// An idleMeter belongs to the lane that asks for IdleCores.
type idleMeter struct {
	lookedAt time.Duration
	looked   cpuTimes
}

// IdleCores serves world.IdleCores.
func (w *World) IdleCores() float64 {
	cores := theTurns().cores
	if cores == 1 {
		return 0
	}
	return w.idle.look(w.Elapsed(), readCPUTimes(), cores)
}

// look counts only what both the machine and the process's own number of cores leave. Time that a host has denied is not idle.
func (m *idleMeter) look(now time.Duration, times cpuTimes, cores int) float64 {
	passed := now - m.lookedAt
	idle := min(times.idle-m.looked.idle, time.Duration(cores)*passed-(times.own-m.looked.own))
	m.lookedAt, m.looked = now, times
	return float64(max(idle, 0)) / float64(passed+1)
}
