// Package cpus follows what a replica's machine does with its CPU time: what part is idle, and what part its hypervisor takes.
//
// Idle time can buy shorter gaps between entries (package pacing), and stolen time makes a poor leader (package handover).
// The package has no clock.
package cpus

import (
	"time"

	"meridian/internal/platform/world"
)

const (
	// interval is the least time between readings. The kernel counts in steps of 10 ms.
	interval = 200 * time.Millisecond
	// These are over about how long the readings are averaged. A hand-over costs more than a short spell of stolen time does.
	idleMemory   = 400 * time.Millisecond
	stolenMemory = time.Second
	// leastUse is the part of a core that a machine is taken to have used anyway, so that an idle one's few counts say nothing.
	leastUse = 0.1
)

// A Meter serves one replica. The zero value knows of no idle time, and of no stolen time.
type Meter struct {
	Idle   float64 // of all the time
	Stolen float64 // of the time that the machine has wanted

	readAt time.Duration // 0 if there is no reading
	totals world.CPUs
	age    time.Duration // of its first reading, at the last
}

// Settled reports whether it has read for long enough. Until then its averages are too low.
func (m *Meter) Settled() bool { return m.age >= 2*stolenMemory }

// Tick calls read now and then while the replica has entries to run. An idle one reads nothing, and forgets.
func (m *Meter) Tick(now time.Duration, working bool, read func() world.CPUs) {
	passed := now - m.readAt
	switch {
	case !working && passed >= stolenMemory:
		*m = Meter{}
	case working && passed >= interval:
		totals := read()
		if t := totals.Since(m.totals); m.readAt != 0 {
			m.age += passed
			m.Idle += (float64(t.Idle)/float64(t.Idle+t.Used+t.Stolen+1) - m.Idle) * min(float64(passed)/float64(idleMemory), 1)
			m.Stolen += (float64(t.Stolen)/(float64(t.Stolen+t.Used)+leastUse*float64(passed)) - m.Stolen) * min(float64(passed)/float64(stolenMemory), 1)
		}
		m.readAt, m.totals = now, totals
	}
}
