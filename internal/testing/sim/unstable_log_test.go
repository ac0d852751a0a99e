package sim

import (
	"strings"
	"testing"
	"time"

	"meridian/internal/testing/sim/testservice"
)

// One large call takes the group below half of its reserve, and nothing follows it. Only a later entry can make it stable.
func TestAFullGroupGoesOnAfterALargeLastEntry(t *testing.T) {
	scenario(t, cramped(1, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		doomed, read := services[0], services[1]
		for _, m := range s.groups[0].members {
			m.fill(0, 20)
		}
		s.pass(3 * time.Second)
		s.outcomeOf(s.ask(read, testservice.Task{Ending: testservice.Reject, Path: []string{strings.Repeat("x", 200<<10)}}))
		s.pass(time.Minute)
		s.expectToCheckpointAndRead(doomed, read, s.groups[0])
	})
}
