package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// S741. The callee's group runs at once whatever it logs, so no call waits in a mailbox.
func TestCallsThatWouldWaitLongInAStreamAreRefusedAndOthersAreNot(t *testing.T) { floodAStream(t, 2) }

func TestCallsToAQuietServiceAreNotRefusedForItsNeighboursStream(t *testing.T) {
	if knownbug.Open(t, "P1225", `a call that leads elsewhere took \d+ attempts`) {
		return
	}
	floodAStream(t, 1)
}

// floodAStream floods a service of group 1, and now and then calls a quiet one in the given group.
func floodAStream(t *testing.T, quiet grid.GroupID) {
	shape := calm(3, 1)
	shape.limits = func(l *limits.Set) { l.Replica.FlightBytes.Set(1); l.Replica.FrameBytes.Set(1) }
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 1, quiet)
		door, slow, other := services[0], services[1], services[2]
		s.Weather.Delay = 20 * time.Millisecond // a stream now carries some thirty slices a second
		var others []*call
		for i, began := 0, s.Now(); s.reached["event: call toward an overloaded group"] < 50; i++ {
			s.expect(s.Now()-began < 10*time.Second, "hardly any call has been refused")
			s.perform(s.newSession(door), testservice.Task{Path: []string{slow.address}, Fan: 1, Ending: testservice.AfterCalls})
			if s.pass(10 * time.Millisecond); i%20 == 0 {
				others = append(others, s.perform(s.newSession(door), testservice.Task{Path: []string{other.address}, Fan: 1, Ending: testservice.AfterCalls}))
			}
		}
		for _, c := range others {
			s.expect(s.outcomeOf(c).status == grid.Replied && c.attempts == 1, "a call that leads elsewhere took %d attempts", c.attempts)
		}
	})
}
