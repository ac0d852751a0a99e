package process

import "time"

// Work that is spread costs a sixth more, in wake-ups and cold caches. On a machine of its own a replica has the cores to
// spare. On one that other processes fill, it would only take their time, and lower what the machine can carry. So there
// a lane spreads its work only if it can't keep up alone, and some CPU is still idle. See journal/spreading.md.
const (
	crowdInterval = 200 * time.Millisecond
	crowdedShare  = 0.75 // of the CPUs' time, that other processes use
	pressedShare  = 0.7  // of the lane's time, that the work takes
	leastIdle     = 0.05
)

// cpuTimes count up, for the CPUs that this process may use.
type cpuTimes struct{ all, idle, own time.Duration }

// A crowd decides whether to spread work. It belongs to the lane that does.
type crowd struct {
	lookedAt time.Duration
	looked   cpuTimes
	worked   time.Duration // since
	alone    bool
}

// look is given a function that returns nothing if the system doesn't say.
func (c *crowd) look(now time.Duration, read func() cpuTimes) {
	if now-c.lookedAt < crowdInterval {
		return
	}
	times := read()
	all, idle, own := float64(times.all-c.looked.all), float64(times.idle-c.looked.idle), float64(times.own-c.looked.own)
	crowded := c.looked.all > 0 && all > 0 && all-idle-own > crowdedShare*all
	pressed := float64(c.worked) > pressedShare*float64(now-c.lookedAt)
	*c = crowd{lookedAt: now, looked: times, alone: crowded && !(pressed && idle > leastIdle*all)}
}
