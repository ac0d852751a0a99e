package sim

import (
	"testing"
	"time"

	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// Each writes 4 kB a second, which even the highest price allows.
func TestHundredsOfSmallWritersDoNotStallAGroupWithSlowDisks(t *testing.T) {
	if knownbug.Open(t, "S1570", `a call that writes little waited`) {
		return
	}
	scenario(t, calm(1, 3), func(s *simulation) {
		var services []*service
		for range 301 {
			c := s.deployOn(0)[0]
			s.outcomeOf(s.ask(c, testservice.Task{}))
			services = append(services, c)
		}
		quiet, members := services[0], s.groups[0].members
		stepIn(6*time.Second, members...)
		stops := []func(){s.keepCalling(quiet, 50*time.Millisecond, testservice.Task{})}
		for _, writer := range services[1:] {
			stops = append(stops, s.keepCalling(writer, time.Second, testservice.Task{Keys: 1000, Writes: 2, ValueBytes: 2000}))
		}
		s.pass(15 * time.Second)
		for _, stop := range stops {
			stop()
		}
		stepIn(0, members...)
		s.awaitCalls()
		s.expect(s.longestWait(quiet, 0) < time.Second, "a call that writes little waited %v", s.longestWait(quiet, 0))
	})
}
