package replica

import (
	"time"

	"meridian/internal/protocol/control"
)

// A leader that doesn't reach all replicas may commit, and yet lack a majority for the next step: to verify its entries, or to fetch a
// move's copy. Those that it doesn't reach are usually dead, and then no other leader would do better. So it gives way only to a
// follower that has taken that step itself, and that one of them has just answered (canvass.go).

// A standstill is a leader's record of when its entries were last seen to get verified.
type standstill struct {
	verified   uint64
	verifiedAt time.Duration // when that rose, or was all that is applied
}

// followVerification is called at each tick.
func (f *observations) followVerification() {
	s := &f.r.state
	if verified := s.verification.verified.index; verified != f.standstill.verified || verified >= s.applied || f.standstill.verifiedAt == 0 {
		f.standstill = standstill{verified, f.r.world.Elapsed()}
	}
}

// mayEndStandstill reports whether some step has long lacked a majority, and a follower has taken it.
func (f *observations) mayEndStandstill(follower int) bool {
	r := f.r
	long := func(since time.Duration) bool {
		return r.cfg.Limits.Consensus.CommitTimeout.Reached((r.world.Elapsed() - since) / 2)
	}
	switch {
	case long(f.standstill.verifiedAt):
		return f.maySucceed(follower, (*control.ReplicaStatus).GetSound) && r.leader.appliedBy(follower) >= r.state.applied
	case f.stalled.move != 0 && long(f.stalledAt):
		return f.statuses[follower].GetSound() && f.maySucceed(follower, reached(f.stalled.move, f.stalled.stage))
	}
	return false
}

// betterConnected returns a follower that should try to lead. It is any such one, since the first may reach too few as well.
func (f *observations) betterConnected() (follower int, ok bool) {
	var able []int
	for i, at := range f.canvass.beyondAt[:len(f.statuses)] {
		if at != 0 && f.r.world.Elapsed()-at < f.r.cfg.Limits.Consensus.ElectionTimeout.Get() && f.mayEndStandstill(i) {
			able = append(able, i)
		}
	}
	if len(able) == 0 {
		return 0, false
	}
	return able[f.r.world.Random()%uint64(len(able))], true
}
