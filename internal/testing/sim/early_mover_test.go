package sim

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// A call is early, and its service moves more often than such a call waits. The client must still hear of the gap.
func TestAnEarlyCallIsRefusedThoughItsServiceKeepsMoving(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0, 1)[0]
		from := s.newSession(mover)
		task := testservice.Task{Session: from.name, Number: 2}
		var said *router.Outcome
		s.gateways[0].router.Call([]router.Call{{
			Address: []byte(mover.address), Method: []byte(testservice.Method), Body: task.Encode(),
			Session: from.id, Number: 2, FirstSent: s.TrueTime(), Timeout: time.Minute,
		}}, func(o router.Outcome) { said = &o })
		sent := s.Now()
		for to := grid.GroupID(1); said == nil && s.Now()-sent < 3*grid.MaxGapWait; to = 1 - to {
			s.pass(grid.MaxGapWait / 2)
			s.move(mover, to)
		}
		s.expect(said != nil, "an early call has had no answer for %v", s.Now()-sent)
		s.expect(!said.Code.Ran(), "an early call was told %v", said.Code) // these links may repeat a frame, so the gateway is never sure of a refusal
	})
}
