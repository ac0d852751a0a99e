package handover

import "time"

const (
	// deniedTicks in a row are more than one pause.
	deniedTicks = 2
	// deniedUse is the Use from which a process may have made its own ticks late.
	deniedUse = 0.25
	// countedCores are those that a replica's calls can keep busy.
	countedCores = 3
)

// Use returns the part of its cores' time in an interval that a process has used, up to 1.
func Use(used, interval time.Duration, cores int) float64 {
	return min(1, float64(used)/float64(max(1, interval))/float64(min(cores, countedCores)))
}

// A Denial is a run of ticks that were late while the process used little CPU time. Its load can't have caused that, and a mean
// over a whole window would show it only after calls had waited for most of a second.
type Denial struct {
	Lasted time.Duration // 0 if the last tick was not such a one
	Latest time.Duration // the delay of the last of those ticks

	ticks int
	least time.Duration // of their delays
}

// Note takes a tick that is very late. It has come after an interval, in which the process has had some Use.
func (d *Denial) Note(delay, interval time.Duration, use float64) {
	if use >= deniedUse {
		*d = Denial{}
		return
	}
	if d.ticks == 0 || delay < d.least {
		d.least = delay
	}
	d.ticks, d.Lasted, d.Latest = d.ticks+1, d.Lasted+interval, delay
}

// Delay returns how long calls wait for a replica that is being denied CPU time, and otherwise 0.
func (d *Denial) Delay() time.Duration {
	if d.ticks < deniedTicks {
		return 0
	}
	return d.least
}
