package sim

import (
	"cmp"
	"time"

	"meridian/internal/gateway/router"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/testservice"
)

// takeEra does what docs/http.md asks of a client that uses eras, and returns what the answer then means.
func (s *simulation) takeEra(c *call, said router.Outcome) router.Outcome {
	to := c.session.service
	if to.era = cmp.Or(said.Era, to.era); said.Code.Kind() == code.Refusal {
		c.refusals++
	}
	switch {
	case said.Code != code.StaleEra:
	case c.refusals == c.attempts:
		s.count("call made anew with an era")
		c.era = said.Era
	default:
		said.Code = code.Expired
	}
	return said
}

// forgetSoon has services soon keep nothing of a session but its stamps.
func (s *simulation) forgetSoon() {
	values := s.setup.drawn.values
	values["Host.HistoryBytes"], values["Machine.SettlingTime"] = 1, int64(time.Second)
	values["Client.OutcomeTTL"], values["Client.SessionTTL"] = int64(time.Minute), int64(s.Between(5*time.Second, time.Minute))
	delete(values, "Client.MaxStampLead")
	s.keepRoomForRecords()
}

// clocksWereAhead has all services run calls, and forget them, while all clocks are ahead. When the true time comes to their stamps,
// they are sent again among fresh calls, moves and faults.
func (s *simulation) clocksWereAhead() {
	const ahead, stepTaken = 30 * time.Minute, 25 * time.Second
	clocks := clocksOf(s.members()...)
	for _, g := range s.gateways {
		clocks = append(clocks, &g.hardware)
	}
	s.setClocks(ahead, clocks...)
	s.pass(stepTaken)
	var old []*call
	for range 2 {
		for _, to := range s.services {
			from := s.newSession(to)
			from.skew = ahead
			old = append(old, s.perform(from, testservice.Task{}))
		}
		s.awaitOutcomes(s.clients.pending)
		s.Leap(40 * time.Second)
		s.pass(time.Second)
	}
	s.Leap(2 * time.Minute)
	s.pass(5 * time.Second)
	s.setClocks(0, clocks...)
	s.pass(stepTaken)
	s.Leap(max(0, old[0].firstSent.Sub(s.TrueTime())))
	s.pass(2 * time.Second)

	stopCalls := s.bustle(2)
	s.pass(3 * time.Second)
	for _, c := range old {
		s.attempt(c)
	}
	stopFaults := s.jostle(2*time.Second, named("kill", "pause", "cut off", "gateway killed")...)
	s.pass(8 * time.Second)
	stopCalls()
	stopFaults()
}
