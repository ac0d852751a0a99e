package sim

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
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
			s.expectFirstAttemptServed(c)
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

// askForEra asks through a gateway, as the Go client does before a first call.
func (s *simulation) askForEra(to *service) grid.Era {
	var answer *router.Outcome
	question := router.Call{Address: []byte(to.address), Caller: to.caller(), Eras: router.AsksForEra, Timeout: 20 * time.Second}
	s.gateways[0].router.Call([]router.Call{question}, func(o router.Outcome) { answer = &o })
	for answer == nil {
		s.pass(time.Millisecond)
	}
	s.expect(answer.Code == code.Replied && answer.Era != 0, "a question is answered %v, with the era %d", answer.Code, answer.Era)
	return answer.Era
}

// expectFirstAttemptServed checks that a new session's call runs with the era that a gateway gives, and needs no other.
func (s *simulation) expectFirstAttemptServed(to *service) {
	era, from := s.askForEra(to), s.newSession(to)
	from.eras, to.era = router.ClientsEra, era
	c := s.perform(from, testservice.Task{})
	o := s.outcomeOf(c)
	s.expect(o.status == grid.Replied && c.era == era, "a first call with the era %d has status %d, with the era %d", era, o.status, c.era)
}

// L31.
func TestAGatewayGivesThePresentEraOfAServiceThatHasLongBeenIdle(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		for _, event := range []func(){
			func() {},
			func() { s.move(c, 1) },
			func() { s.killGroup(s.groups[1]); s.restart(s.groups[1].members) },
		} {
			s.Leap(time.Hour)
			s.pass(5 * time.Second)
			event()
			given := s.askForEra(c)
			s.expectFirstAttemptServed(c)
			s.expect(given <= c.era && c.era-given <= 150, "the era %d was given, and the service has %d", given, c.era)
		}
	})
}
