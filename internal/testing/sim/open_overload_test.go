package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

func TestAFloodIsRefusedThoughAServiceOnItsWayHasOtherCallsToo(t *testing.T) {
	if knownbug.Open(t, "P1583", `no call has been refused`) {
		return
	}
	scenario(t, fewEntries(3), func(s *simulation) {
		services := s.deployOn(0, 1, 2)
		door, mixed, hot := services[0], services[1], services[2]
		s.Weather.Delay = 5 * time.Millisecond
		for began := s.Now(); s.reached["event: call toward an overloaded group"] == 0; s.pass(2 * time.Millisecond) {
			s.expect(s.Now()-began < 3*time.Second, "no call has been refused")
			s.perform(s.newSession(door), testservice.Task{Path: []string{mixed.address, hot.address}, Fan: 1, Relay: true, CalleeWork: 10 * time.Millisecond, Ending: testservice.AfterCalls})
			s.perform(s.newSession(door), testservice.Task{Path: []string{mixed.address}, Fan: 1, Ending: testservice.AfterCalls})
		}
	})
}

func TestATenantsCallDoesNotWaitForTheLogToTakeAnothersBurst(t *testing.T) {
	if knownbug.Open(t, "H1586", `a call has waited for`) {
		return
	}
	shape := calm(1, 3)
	// These make the log the bottleneck.
	shape.limits = func(l *limits.Set) {
		l.Replica.EntryBytes.Set(256)
		l.Router.FrameBytes.Set(1)
		l.Replica.MaxUncommitted.Set(1)
	}
	scenario(t, shape, func(s *simulation) {
		quiet := s.deployOn(0)[0]
		loud := s.deployForAcme(nil, 0)[0]
		s.outcomeOf(s.ask(quiet, testservice.Task{}))
		s.outcomeOf(s.ask(loud, testservice.Task{}))
		s.Weather.Delay = 20 * time.Millisecond
		var longest time.Duration
		for i := range 6000 {
			s.perform(s.newSession(loud), testservice.Task{})
			if s.pass(100 * time.Microsecond); i%100 == 0 {
				began, c := s.Now(), s.perform(s.newSession(quiet), testservice.Task{})
				record := c.done
				c.done = func(o *outcome) { record(o); longest = max(longest, s.Now()-began) }
			}
		}
		s.awaitCalls()
		s.expect(longest < 400*time.Millisecond, "a call has waited for %v", longest)
	})
}
