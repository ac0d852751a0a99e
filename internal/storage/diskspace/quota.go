package diskspace

import (
	"errors"
	"sync/atomic"
	"syscall"
)

// A user's or a group's quota doesn't show in a disk's free space, and the call that reads it is closed to a confined
// service. So it is learnt of from the first write that it refuses, which is like another program filling the disk. From then
// on its room is measured by allocating it for a moment, until there is plenty again.
type quota struct {
	near atomic.Bool
	room int64 // with the ballast's, as last measured; under the Space's lock
}

// plentyReserves is the room at which no rank is refused.
const plentyReserves = 4

func (q *quota) note(err error) {
	if errors.Is(err, syscall.EDQUOT) {
		q.near.Store(true)
	}
}

// limit returns how much of the disk's free space may be used.
func (q *quota) limit(free, ballast int64) int64 {
	if !q.near.Load() {
		return free
	}
	return min(free, max(0, q.room-ballast))
}

func (s *Space) soundQuota() {
	if !s.quota.near.Load() {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	held, plenty := s.ballast.Size(), plentyReserves*s.reserve
	defer s.ballast.Resize(held) // or the next refill does
	if err := s.ballast.Resize(held + plenty); !refused(err) {
		s.quota.near.Store(false)
		s.quota.room = 0
		return
	}
	for step := plenty / 2; step >= s.step; step /= 2 {
		_ = s.ballast.Resize(s.ballast.Size() + step&^(blockBytes-1)) // its size says how far that got
	}
	s.quota.room = s.ballast.Size()
}
