package sim

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// L600. Group 1 holds a call that a lost service has made, and passes it on only after the revived one's call has run.
func TestALostServicesCallDoesNotRunAfterTheRevivedOnes(t *testing.T) {
	t.Parallel()
	for name, unheard := range map[string]bool{"the callee has forgotten its caller": false, "its group has not heard of the revival": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(4, 3), func(s *simulation) { s.delayALostCall(unheard) })
		})
	}
}

func (s *simulation) delayALostCall(unheard bool) {
	services, b := s.deployOn(1, 3, 1), s.newBackups()
	callee, lost := services[0], services[1]
	task := testservice.Task{Path: []string{callee.address}, Fan: 1, Session: "a client that gives up", Number: 1}
	b.mustTake()
	s.cutLinks(grid.Registry, 3)
	s.move(callee, 0)
	passOn := s.cutLinks(1, 0)
	s.attemptOnce(router.Call{
		Address: []byte(lost.address), Method: []byte(testservice.Method), Body: task.Encode(),
		Session: grid.SessionID{s.Rand.Uint64()}, Number: 1, FirstSent: s.TrueTime(),
	})
	s.expectEvent("forwarded")
	s.killGroup(s.groups[3])
	if unheard {
		defer s.cutLinks(grid.Registry, 0)()
	}
	b.reviveLast()
	s.forgetLines(lost)
	s.expectReply(lost, grid.MethodResume, "", grid.RevivalOver)
	task.Session = "another"
	s.asOperator(lost.address, testservice.Method, task.Encode())
	s.await(waitLimit, func() string {
		return unless(s.handled[callID{lost.address, callsPerLife + 1}], "the revived service's call has not run")
	})
	if !unheard {
		s.expectEvent("forgot a caller")
	}
	passOn()
	s.pass(10 * time.Second)
	s.expect(!s.handled[callID{lost.address, 1}], "the lost service's call has run")
	s.expectEvent("late call dropped")
}
