package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/testing/sim/testservice"
)

func TestTheLimitsThatAreNamedExist(t *testing.T) {
	coverage := limits.NewCoverage()
	for _, name := range slices.Concat(append(slices.Collect(maps.Values(rejectingLimits)), oftenDrawn)...) {
		coverage.Has(name)
	}
}

func TestFollowersThatHaveNotYetReportedHoldNoEntryBack(t *testing.T) {
	shape := calm(1, 3)
	shape.limits = func(l *limits.Set) { l.Replica.MaxFollowerLag.Set(8) }
	scenario(t, shape, func(s *simulation) {
		c := s.deployOn(0)[0]
		for range 300 {
			s.outcomeOf(s.ask(c, testservice.Task{}))
		}
		s.expect(s.longestWait(c, 0) < 250*time.Millisecond, "a call waited %v", s.longestWait(c, 0))
	})
}
