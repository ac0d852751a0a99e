package process

import "time"

// Work that is spread costs a sixth more, in wake-ups and cold caches. On a machine of its own a replica has the cores to
// spare. On one that other processes fill, it would only take their time, and lower what the machine can carry. So
// a lane gives up one of its threads for each quarter of the CPUs that they take, unless it can't keep up and some CPU is still idle.
// See journal/spreading.md.
const (
	crowdInterval = 200 * time.Millisecond
	pressedShare  = 0.7 // of the lane's time, that the work takes
	leastIdle     = 0.05
)

// cpuTimes count up, for the CPUs that this process may use. Yielding is the time of threads that have a lower priority than it.
type cpuTimes struct{ all, idle, own, yielding time.Duration }

// A crowd decides how widely to spread work. It belongs to the lane that does.
type crowd struct {
	lookedAt time.Duration
	looked   cpuTimes
	worked   time.Duration // since

	// How many of maxParallelism threads it gives up; and for work in spare time, to which no other thread yields.
	forgone, forgoneInSpareTime int
}

// look is given a function that returns nothing if the system doesn't say.
func (c *crowd) look(now time.Duration, read func() cpuTimes) {
	if now-c.lookedAt < crowdInterval {
		return
	}
	times := read()
	all, idle, own := float64(times.all-c.looked.all), float64(times.idle-c.looked.idle), float64(times.own-c.looked.own)
	pressed := float64(c.worked) > pressedShare*float64(now-c.lookedAt)
	forgone := func(free float64) int {
		if c.looked.all <= 0 || all <= 0 || pressed && free > leastIdle*all {
			return 0
		}
		return min(max(int(maxParallelism*(all-free-own)/all), 0), maxParallelism-1)
	}
	*c = crowd{lookedAt: now, looked: times, forgone: forgone(idle + float64(times.yielding-c.looked.yielding)), forgoneInSpareTime: forgone(idle)}
}
