package sim

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// maySurge may have clients, at some moment of the next d, make one service send another slow calls, for half a second.
func (s *simulation) maySurge(d time.Duration) {
	if !s.Chance(0.3) {
		return
	}
	s.After(s.Between(time.Millisecond, d), func() {
		door, hot, end := pick(s.Rand, s.services...), pick(s.Rand, s.services...), s.Now()+time.Second/2
		if grid.Prefix(hot.address) != "" {
			return // a tenant's quota of CPU may take minutes to pay for it
		}
		work := 2 * s.shared.Host.DefaultWork.Get() // a seed may draw entries so short that any fixed time would take hours
		from := s.newSession(door)
		s.often(10*time.Millisecond, func() bool {
			if !s.lively || s.Now() >= end {
				return false
			}
			if from.over || len(from.pending) >= window {
				from = s.newSession(door)
			}
			s.perform(from, testservice.Task{
				Keys: s.setup.keys, Writes: 1, Path: []string{hot.address}, Fan: 12, CalleeWork: work, Ending: testservice.AfterCalls,
			})
			return true
		})
	})
}

// A lastRun is what a replica's latest handler has reported, for as long as the host may still undo it.
type lastRun struct {
	timings int     // how many the entry had before its calls
	attempt *uint32 // of a client's call in a wide seed
}

// dropUndoneDraft takes an event. A handler whose calls lead to an overloaded group is undone after it has succeeded. So the line and
// the calls that it has just reported never exist, and its attempt may be refused. checkUndone and the audit find any effect that it has left.
func (m *member) dropUndoneDraft(event string) {
	if event == "call toward an overloaded group" {
		m.s.undone[m.begun] = true
		m.drafts, m.timings, m.lastRun.attempt = m.drafts[:len(m.drafts)-1], m.timings[:m.lastRun.timings], nil
	} else if event == "trial cut short" { // that run is undone too, and the next may be the one that is refused
		m.lastRun.attempt = nil
	}
}

// settleAttempt is called when the latest handler can no longer be undone.
func (m *member) settleAttempt() {
	if serial := m.lastRun.attempt; serial != nil {
		m.lastRun.attempt = nil
		m.s.noteAttempt(*serial, attemptBegan)
	}
}

// checkUndone finds a reply that can only have come from a run which was said to be undone.
func (s *simulation) checkUndone() {
	for _, o := range s.clients.outcomes {
		if o.status == grid.Replied && s.undone[o.callID] && !s.handled[o.callID] {
			s.fail("promise 1: %v has a reply, though its only run was refused as overloaded", o)
		}
	}
}
