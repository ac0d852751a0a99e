package sim

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

// S1223.
func TestAServiceWithCallsToADeadGroupCallsOthersWhileThatIsRetired(t *testing.T) {
	shape := calm(3, 3)
	shape.limits = func(l *limits.Set) {
		l.Host.RecordBytes.Set(256 << 10)
		l.Host.ReserveBytes.Set(2 << 10)
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(append([]grid.GroupID{0, 1}, slices.Repeat([]grid.GroupID{2}, 24)...)...)
		healthy, caller, absent := services[0], services[1], services[2:]
		from := s.newSession(caller)
		const event = "event: no room for a call"
		s.killGroup(s.groups[2])
		s.perform(from, relay(absent[0], 1))
		s.pass(2 * time.Second)
		for _, callee := range absent {
			for range 12 {
				s.outcomeOf(s.perform(from, relay(callee, 1)))
			}
		}
		s.pass(2 * time.Second)
		before, calling := s.reached[event], true
		s.expect(before > 0, "the story needs a caller that is refused its calls to the dead group")
		var call func()
		call = func() {
			if calling {
				s.perform(from, relay(healthy, 1))
				s.After(100*time.Millisecond, call)
			}
		}
		call()
		for _, callee := range absent {
			s.delete(callee)
		}
		s.await(waitLimit, s.operator.pending)
		s.Weather.Delay = 100 * time.Millisecond // so that it takes over a second to settle the calls
		dead := s.retireDead()
		s.pass(5 * time.Second)
		calling = false
		s.expect(s.reached[event] == before, "%d calls to a healthy service were refused", s.reached[event]-before)
		s.comeBackAndGo(dead)
	})
}
