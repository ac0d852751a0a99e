package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

func TestStandbysTakeThePlaceOfReplicasThatFail(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{0, 100 * time.Millisecond, time.Second} {
		for _, lost := range []int{1, 2} {
			t.Run(fmt.Sprint("deltas every ", interval, ", ", lost, " lost"), func(t *testing.T) {
				shape := calm(1, 7)
				shape.tuning = func() replica.Tuning {
					t := smallTuning()
					t.DeltaInterval = interval
					return t
				}
				scenario(t, shape, func(s *simulation) {
					c, g := s.deployOn(0)[0], s.groups[0]
					stop := s.keepCalling(c, 3*time.Millisecond, testservice.Task{Writes: 1})
					s.pass(5 * time.Second)
					s.expect(interval == 0 || s.reached["event: standing by"] == 2, "%d stand by", s.reached["event: standing by"])
					before := len(s.clients.outcomes)
					for i := range lost {
						s.After(2*time.Second, s.pause(g.members[(int(g.leader().id.Index)+1+i)%7]))
					}
					s.pass(3 * time.Second)
					stop()
					s.awaitCalls()
					t.Log("the longest wait was", s.longestWait(c, before))
					s.expect(s.longestWait(c, before) < time.Second, "a call waited %v", s.longestWait(c, before))
				})
			})
		}
	}
}
