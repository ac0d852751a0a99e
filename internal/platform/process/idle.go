package process

import (
	"sync"
	"time"
)

// An idleMeter finds the time within a piece of work in which the whole process used no CPU. It samples while the work goes on,
// or the time of several busy threads would hide a pause.
type idleMeter struct {
	mu      sync.Mutex
	timer   *time.Timer
	running bool
	from    time.Time     // what is before this has been judged, or is no part of the work
	readAt  time.Time     // of used
	used    time.Duration // of CPU time
	idle    time.Duration
}

// idleSample is well over a tick of the kernel, by which the time of other threads lags.
const idleSample = 20 * time.Millisecond

// IdleIn calls f, and returns for how long the process didn't run meanwhile. Only one lane may use it.
func (w *World) IdleIn(f func()) time.Duration {
	w.idleMeter.start()
	f()
	return w.idleMeter.stop()
}

func (m *idleMeter) start() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.running, m.from, m.idle = true, time.Now(), 0; m.from.Sub(m.readAt) >= idleSample {
		m.readAt, m.used = m.from, cpuTime()
	}
	if m.timer == nil {
		m.timer = time.AfterFunc(idleSample, m.tick)
	} else {
		m.timer.Reset(idleSample)
	}
}

func (m *idleMeter) tick() {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.running {
		m.sample()
		m.timer.Reset(idleSample)
	}
}

func (m *idleMeter) stop() time.Duration {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.running = false
	m.timer.Stop()
	m.sample()
	return m.idle
}

// sample passes over what a crowded machine takes from any busy process.
func (m *idleMeter) sample() {
	now := time.Now()
	if passed := now.Sub(m.from); passed >= idleSample {
		used := cpuTime()
		if idle := passed - (used - m.used); idle > idleSample-idleSample/4 {
			m.idle += idle
		}
		m.from, m.readAt, m.used = now, now, used
	}
}
