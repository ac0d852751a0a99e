package sim

import (
	"testing"
	"time"

	"meridian/internal/testing/sim/testservice"
)

// A seed skips the lifetime of records whenever a call waits for room. It must not do so for one that waits for a reply.
func TestNoTimeIsSkippedForAReplyThatIsNeverGiven(t *testing.T) {
	shape := calm(1, 3)
	shape.drawn.values = map[string]int64{"Host.MaxSavedBytes": 1, "Client.OutcomeTTL": int64(2 * time.Second), "Client.MaxStampLead": int64(time.Second)}
	scenario(t, shape, func(s *simulation) {
		c := s.deployOn(0)[0]
		s.expireRecords()
		for !s.ranInto("Host.MaxSavedBytes") {
			s.outcomeOf(s.ask(c, testservice.Task{Ending: testservice.LargeReply}))
		}
		s.Leap(time.Hour)
		s.pass(10 * time.Second)
		forgotten := s.ask(c, testservice.Task{Ending: testservice.Never})
		s.await(waitLimit, func() string { return unless(s.handled[callID{forgotten.session.name, 1}], "the call has not run") })
		began := s.TrueTime()
		s.pass(30 * time.Second)
		s.expect(forgotten.outcome == nil && s.TrueTime().Sub(began) < time.Minute, "30 s took %v", s.TrueTime().Sub(began))
	})
}
