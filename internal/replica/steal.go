package replica

import (
	"slices"
	"time"

	"meridian/internal/grid/control"
)

// A hypervisor may deny a virtual machine much of the CPU time that it wants, for minutes on end. Calls never wait for
// one such follower, but they all wait for the leader, and most of all during a move, when it needs that time. So a leader
// whose machine is losing CPU time hands over to a follower whose machine is not. See journal/stolen-time.md.

// A stealMeter follows how much CPU time a machine is denied, over the last few seconds.
type stealMeter struct {
	used, stolen float64 // seconds in all, at the last sample
	had, lost    float64 // the same for each second, lately
}

const (
	stealMemory = 4 // samples, one for each second
	// stealFloor is the least that a machine is taken to have had. The share of one that is nearly idle would mean nothing.
	stealFloor = 0.25
	// stealRatio is how many times as large the leader's share must be as its successor's. If all lose alike, nothing is gained.
	stealRatio = 3
)

func (m *stealMeter) sample(used, stolen float64) {
	if m.used != 0 {
		m.had += (max(0, used-m.used) - m.had) / stealMemory
		m.lost += (max(0, stolen-m.stolen) - m.lost) / stealMemory
	}
	m.used, m.stolen = used, stolen
}

// percent returns the share of the time that it wanted which the machine has lost.
func (m *stealMeter) percent() uint32 {
	return uint32(100 * m.lost / (m.lost + max(m.had, stealFloor)))
}

// measureSteal is called once a second.
func (r *Replica) measureSteal() {
	if r.cfg.CPUTimes == nil {
		return
	}
	r.chore.Do(func() {
		used, stolen := r.cfg.CPUTimes()
		r.control.Do(func() { r.steal.sample(used, stolen) })
	})
}

// leastStolen returns the follower that should lead instead, if the leader's machine is denied much CPU time.
func (f *facts) leastStolen() (successor int, ok bool) {
	if !f.r.limits.StolenTime.Reached(time.Duration(f.r.steal.lost * float64(time.Second))) {
		return 0, false
	}
	least := f.r.steal.percent() / stealRatio
	for i, s := range f.standings {
		if s.GetStolenPercent() <= least && f.maySucceed(i, f.keepsUp) && !f.gaveBack(i) {
			successor, ok, least = i, true, s.StolenPercent
		}
	}
	return successor, ok
}

// gaveBack reports whether we have lately handed over to a follower for relief, and lead again. It may be unable to
// commit anything, and each try then stops the group for seconds.
func (f *facts) gaveBack(index int) bool {
	const tenures = 30
	at := f.r.relievedAt[index]
	return at != 0 && at < f.r.leader.since && f.r.world.Elapsed()-at < tenures*f.r.limits.LeastTenure.Get()
}

// keepsUp reports whether a replica could serve at once if it were to lead, and would not hand over for lack of a copy.
func (f *facts) keepsUp(s *control.Standing) bool {
	for _, c := range f.r.state.chores.Checks {
		if !slices.Contains(s.GetVerified(), uint64(c.Move)) {
			return false
		}
	}
	return s.GetSound() && !f.r.limits.ScribeMaxLag.Exceeded(f.r.state.applied-min(f.r.state.applied, s.Applied))
}
