package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/testing/sim/testservice"
)

// P642. These clients resend each refused call by itself, so their numbers come in any order.
func TestSessionsWithManyCallsInFlightLoseLittleTimeToRefusals(t *testing.T) {
	t.Parallel()
	for _, gateways := range []int{1, 2} {
		for _, onward := range []bool{false, true} {
			t.Run(fmt.Sprintf("gateways=%d/onward=%v", gateways, onward), func(t *testing.T) {
				shape := fewEntries(2)
				shape.gateways = gateways
				scenario(t, shape, func(s *simulation) {
					services := s.deployOn(0, 1)
					task, unrefused := testservice.Task{Work: 16 * time.Millisecond}, 9500*time.Millisecond // with admission taken out
					if onward {
						task = testservice.Task{Path: []string{services[1].address}, Fan: 8, CalleeWork: 4 * time.Millisecond, Ending: testservice.AfterCalls}
						unrefused = 12700 * time.Millisecond
					}
					s.Weather.Delay = 5 * time.Millisecond
					sessions := []*session{s.newSession(services[0]), s.newSession(services[0]), s.newSession(services[0])}
					began := s.Now()
					for range 500 {
						for _, from := range sessions {
							s.perform(from, task)
						}
						s.pass(4 * time.Millisecond)
					}
					s.await(waitLimit, s.clients.pending)
					s.expect(s.reached["gateway said overloaded"] > 0, "no call was refused")
					s.expect(s.Now()-began < unrefused*5/4, "the calls took %v", s.Now()-began)
				})
			})
		}
	}
}

// H1222. Each of the flood's sessions sends its second call before its first.
func TestAFloodThatComesOutOfOrderMakesNobodyWaitLong(t *testing.T) {
	shape := fewEntries(2)
	shape.refusals = true
	scenario(t, shape, func(s *simulation) {
		var from *session
		s.expectShortWaitsInAFlood(func(to *service) *session {
			if from != nil && from.numbers == 1 {
				return from
			}
			pair := s.newSession(to)
			from, pair.id[0] = pair, 1<<32 // one subject
			pair.attempt = func(c *call) {
				if c.number == 2 {
					pair.attempt = nil
					s.attemptThrough(pair.gateway, c)
					s.attemptThrough(pair.gateway, pair.pending[0])
				}
			}
			s.After(time.Second, func() { // the last may have no second call
				if pair.attempt != nil {
					pair.attempt = nil
					s.attempt(pair.pending[0])
				}
			})
			return pair
		})
	})
}
