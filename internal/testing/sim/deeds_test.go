package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// The callee's group hears of neither move from the registry, and the caller's former groups can't tell it.
func TestAServiceThatHasMovedCallsAGroupThatIsCutOffFromTheRegistry(t *testing.T) {
	callAGroupThatIsCutOff(t, func(*simulation) {})
}

// H1400.
func TestAGroupThatHasMissedTheRegistrysNewKeysBelievesATrueCall(t *testing.T) {
	callAGroupThatIsCutOff(t, func(s *simulation) {
		b := s.newBackups()
		b.mustTake()
		b.mustTake()
		s.expectEvent("key for deeds replaced")
	})
}

func callAGroupThatIsCutOff(t *testing.T, beforeTheMoves func(*simulation)) {
	scenario(t, calm(4, 3), func(s *simulation) {
		services := s.deployOn(0, 3)
		caller, callee := services[0], services[1]
		for _, from := range []grid.GroupID{grid.Registry, 0, 1} {
			defer s.cutLinks(from, 3)()
		}
		beforeTheMoves(s)
		s.move(caller, 1)
		s.move(caller, 2)
		task := relay(callee, 1)
		task.Relay, task.CalleeWork = true, time.Microsecond
		s.outcomeOf(s.ask(caller, task))
		s.expectEvent("deed believed")
	})
}
