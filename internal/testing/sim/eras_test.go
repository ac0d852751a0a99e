package sim

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

func TestOnlyCallsWithErasAreServedAmongForgottenStamps(t *testing.T) {
	shape := calm(2, 3)
	shape.drawn.values = map[string]int64{"Host.HistoryBytes": 1}
	shape.wide = new(widening) // whose gateways can say that an attempt has not run, as real ones can
	scenario(t, shape, func(s *simulation) {
		c := s.deployOn(0)[0]
		s.setClocks(twoDays, s.firstClocks(3)...)
		s.pass(believed)
		s.setup.eras = 1
		var old []*call
		for range 6 {
			from := s.newSession(c)
			from.skew = twoDays
			old = append(old, s.perform(from, testservice.Task{}))
			s.pass(20 * time.Second)
		}
		s.runAhead(c, 1, 36*time.Hour)
		s.Leap(old[1].firstSent.Sub(s.TrueTime()))
		s.pass(5 * time.Second)
		for _, event := range []func(){
			func() {},
			func() { s.move(c, 1) },
			func() { s.killGroup(s.groups[1]); s.restart(s.groups[1].members) },
		} {
			event()
			s.expectFreshCallServed(c)
			for _, call := range old {
				s.expect(!s.resend(call).Ran(), "a forgotten call has had another turn")
			}
		}
		plain := s.newSession(c)
		plain.eras = router.NoEras
		o := s.outcomeOf(s.perform(plain, testservice.Task{}))
		s.expect(o.status == grid.Expired, "the true time is not among the forgotten stamps: a call with no era has status %d", o.status)
	})
}
