package pacing

// usualTicks is over about how many ticks Shares averages.
const usualTicks = 8

// Shares tells what a leader's calls take of its time from what moves and backups do. Those have what the gaps leave, and not the reverse.
//
// Such work makes entries longer: some of it is in them, some runs whenever they yield, and all of it empties the processor's caches.
// A longer gap makes none of that cheaper, and a call waits for about six gaps. So while there is such work, calls are taken to cost
// what they did before it, for each unit of their fuel. See journal/a-large-orders-stall.md.
//
// All figures are parts of a tick.
type Shares struct {
	busy, fuel, idle float64 // while there were only calls
}

// Calls returns their part of the time in which the state machine has worked, given the time that their fuel stands for.
func (s *Shares) Calls(busy, fuel float64, working bool) float64 {
	if !working {
		s.busy += (busy - s.busy) / usualTicks
		s.fuel += (fuel - s.fuel) / usualTicks
	}
	if !working || s.fuel == 0 {
		return busy
	}
	return min(busy, fuel*s.busy/s.fuel)
}

// Idle returns the time that calls leave, given what is idle and what other work has taken. That includes its waits for the disk,
// so no more is taken to be idle than was before.
func (s *Shares) Idle(idle, taken float64, working bool) float64 {
	if working {
		return min(s.idle, idle+taken)
	}
	s.idle += (idle - s.idle) / usualTicks
	return idle
}
