package handover

import (
	"slices"
	"time"
)

// A Cause is something that calls wait for in a leader.
type Cause int

const (
	CPU     Cause = iota // for the process to be run
	Disk                 // for a write
	Network              // for a round trip to a majority
	Apply                // for the entries ahead to be applied, whatever slows that
	Store                // for a checkpoint, without which services may write no more
	Host                 // for the host of its virtual machine to run that
	causes
)

func (c Cause) String() string {
	return [...]string{"CPU time", "its disk", "its network", "entries to be applied", "its store's disk", "its virtual machine's host"}[c]
}

// HostDelay returns about how much longer calls wait for a leader whose host steals a part of its time: 30 ms if that is 15%.
//
// Such a machine waits for a processor each time that it wakes, which a call makes it do dozens of times, and a call that fans out waits for
// the slowest of many leaders. Ticks are too rare to show that until half of the time is gone. See journal/the-wait-on-small-machines.md.
func HostDelay(stolen float64) time.Duration {
	return time.Duration(stolen * float64(200*time.Millisecond))
}

// A Delay is how long calls would wait for a replica if it led, by cause.
type Delay [causes]time.Duration

// ratios say how many times as long a delay must be as another to be much worse. Leading is more work than following,
// so a smaller difference would move with the lead. That is so most of all in applying, where only a leader makes replies,
// and not at all of the part of its time that a host takes.
var ratios = [causes]time.Duration{CPU: 3, Disk: 3, Network: 3, Apply: 4, Store: 3, Host: 2}

// Total adds up the causes.
func (d Delay) Total() (total time.Duration) {
	for _, wait := range d {
		total += wait
	}
	return total
}

// Excess returns by how much d is much worse than other, less whatever other is worse in, and the chief cause. Each
// cause is compared by itself, so that a queue which both would have doesn't hide a fault that only one has.
func (d Delay) Excess(other Delay) (excess time.Duration, chief Cause) {
	var most time.Duration
	for c := range causes {
		over := max(0, d[c]-ratios[c]*other[c])
		if excess += over - max(0, other[c]-d[c]); over > most {
			most, chief = over, c
		}
	}
	return excess, chief
}

// A Meter averages a replica's recent delays.
type Meter struct{ samples []sample }

type sample struct {
	delay  Delay
	weight time.Duration // the time that it stands for
}

// leastSamples is how many a window holds, however late they come.
const leastSamples = 4

// Add takes the delay that was found after an interval, and forgets what is older than the window.
func (m *Meter) Add(d Delay, interval, window time.Duration) {
	m.samples = append(m.samples, sample{d, min(interval, window/leastSamples)})
	for i, s := range slices.Backward(m.samples) {
		if window -= s.weight; window <= 0 {
			m.samples = slices.Delete(m.samples, 0, i)
			return
		}
	}
}

// Mean leaves out each cause's worst sample: a single pause is over by the time that it is measured.
func (m *Meter) Mean(window time.Duration) (mean Delay) {
	for c := range causes {
		var worst time.Duration
		for i := range m.samples {
			if s := &m.samples[i]; s.delay[c] != 0 {
				share := time.Duration(float64(s.delay[c]) * float64(s.weight) / float64(window))
				mean[c], worst = mean[c]+share, max(worst, share)
			}
		}
		mean[c] -= worst
	}
	return mean
}

// Latest returns the last sample.
func (m *Meter) Latest() Delay {
	if len(m.samples) == 0 {
		return Delay{}
	}
	return m.samples[len(m.samples)-1].delay
}
