package process

import (
	"sync"
	"sync/atomic"
	"time"
)

// An uptime is a monotonic clock that goes on while the machine is suspended, as Go's own doesn't on Linux. A suspension then
// looks like any other pause of the process, and a lease runs out during it.
//
// The kernel's clock of that kind costs a system call. A suspension also moves the wall clock against Go's monotonic one,
// so the kernel is asked only after such a step.
type uptime struct {
	clocks    machineClocks
	bootAt    time.Duration
	setting   atomic.Int64 // the wall time less the time awake, when suspended was last measured
	suspended atomic.Int64
	measuring sync.Mutex
}

// machineClocks are what an uptime reads.
type machineClocks interface {
	// now returns the wall time, and for how long the machine has been awake since the uptime began.
	now() (wall, awake time.Duration)
	// sinceBoot includes suspensions.
	sinceBoot() time.Duration
}

// leastStep is the shortest suspension that is noticed at once. Shorter ones add up.
const leastStep = 10 * time.Millisecond

func newUptime(clocks machineClocks) *uptime {
	return &uptime{clocks: clocks, bootAt: clocks.sinceBoot()}
}

func (u *uptime) elapsed() time.Duration {
	wall, awake := u.clocks.now()
	if setting := wall - awake; (setting - time.Duration(u.setting.Load())).Abs() > leastStep {
		u.measure(setting)
	}
	return awake + time.Duration(u.suspended.Load())
}

// measure reads the clocks in an order in which a delay between two readings is never taken for a suspension.
func (u *uptime) measure(setting time.Duration) {
	u.measuring.Lock()
	defer u.measuring.Unlock()
	all := u.clocks.sinceBoot() - u.bootAt
	_, awake := u.clocks.now()
	u.suspended.Store(max(u.suspended.Load(), int64(all-awake)))
	u.setting.Store(int64(setting))
}

type realClocks struct{ born time.Time }

func (c realClocks) now() (wall, awake time.Duration) {
	now := time.Now()
	return time.Duration(now.UnixNano()), now.Sub(c.born)
}
