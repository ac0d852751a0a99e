package sim

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

// The calls stay on the stream of the first group. No other has anything of its own for the one that is down.
func TestAServiceWithCallsToADownGroupCallsOthersAfterAMove(t *testing.T) {
	shape := calm(4, 3)
	shape.limits = func(l *limits.Set) {
		l.Host.RecordBytes.Set(256 << 10)
		l.Host.ReserveBytes.Set(2 << 10)
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(append([]grid.GroupID{0, 3}, slices.Repeat([]grid.GroupID{1}, 24)...)...)
		caller, healthy, absent := services[0], services[1], services[2:]
		from := s.newSession(caller)
		refused := func(callee *service) bool {
			const event = "event: no room for a call"
			before := s.reached[event]
			s.outcomeOf(s.perform(from, relay(callee, 1)))
			return s.reached[event] > before
		}
		restart := s.cutPower(s.groups[1].members)
		refused(absent[0])
		s.pass(2 * time.Second)
		for _, callee := range absent { // in turn, so that the last are refused though they have no calls
			for range 12 {
				refused(callee)
			}
		}
		s.pass(2 * time.Second)
		s.expect(refused(absent[23]) && !refused(healthy), "the story needs a caller that is refused only its calls to the group that is down")
		for _, to := range []grid.GroupID{2, 0, 3} {
			s.move(caller, to)
			for i := range 12 {
				s.expect(!refused(healthy), "call %d to a healthy service was refused on group %v", i, to)
				s.pass(300 * time.Millisecond)
			}
			s.expect(refused(absent[0]), "on group %v, its calls to the group that is down have no bound", to)
		}
		restart()
	})
}
