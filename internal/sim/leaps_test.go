package sim

import (
	"testing"
	"time"

	"meridian/internal/sim/witness"
)

// A seed skips the lifetime of records whenever a call waits for room. It must not do so for one that waits for a reply.
func TestNoTimeIsSkippedForAReplyThatIsNeverGiven(t *testing.T) {
	shape := calm(1, 3)
	shape.drawn.values = map[string]int64{"Host.MaxSavedBytes": 1, "Client.OutcomeLife": int64(2 * time.Second), "Client.MaxStampLead": int64(time.Second)}
	story(t, shape, func(s *simulation) {
		c := s.deployOn(0)[0]
		s.expireRecords()
		for !s.ranInto("Host.MaxSavedBytes") {
			s.outcomeOf(s.ask(c, witness.Task{Ending: witness.LargeReply}))
		}
		s.Leap(time.Hour)
		s.pass(10 * time.Second)
		forgotten := s.ask(c, witness.Task{Ending: witness.Never})
		s.await(patience, func() string { return unless(s.handled[callID{forgotten.session.name, 1}], "the call has not run") })
		began := s.TrueTime()
		s.pass(30 * time.Second)
		s.expect(forgotten.outcome == nil && s.TrueTime().Sub(began) < time.Minute, "30 s took %v", s.TrueTime().Sub(began))
	})
}
