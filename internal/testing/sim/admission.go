package sim

import (
	"strconv"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// maySurge may have clients, at some moment of the next d, make one service send another slow calls, for up to two seconds.
func (s *simulation) maySurge(d time.Duration) {
	if !s.Chance(0.3) {
		return
	}
	s.After(s.Between(time.Millisecond, d), func() {
		door, hot, end := pick(s.Rand, s.services...), pick(s.Rand, s.services...), s.Now()+s.Between(time.Second/2, 2*time.Second)
		if grid.Prefix(hot.address) == meteredTenant {
			end = s.Now() + time.Second/2 // its quota takes 18 s to pay for that much
		}
		s.count("surge at a service of tenant " + strconv.Quote(grid.Prefix(hot.address)))
		work := max(2*s.shared.Host.DefaultWork.Get(), 4*time.Millisecond)
		newSession := s.newSession
		if end%3 == 0 {
			newSession = s.newLiarsSession
		}
		from := newSession(door)
		s.often(10*time.Millisecond, func() bool {
			if !s.lively || s.Now() >= end {
				return false
			}
			if from.over || len(from.pending) >= window {
				from = newSession(door)
			}
			s.perform(from, testservice.Task{
				Keys: s.setup.keys, Writes: 1, Path: []string{hot.address}, Fan: 12, CalleeWork: work, Ending: testservice.AfterCalls,
			})
			return true
		})
	})
}

// newLiarsSession returns a session of the one subject that marks all of its calls as in doubt.
func (s *simulation) newLiarsSession(to *service) *session {
	from := s.newSession(to)
	from.marksAll = true
	from.id[0] |= 1 << 32
	return from
}
