package sim

import (
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

func TestAGroupThatHasMissedADeployNeverDeniesItsAddress(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		const denied = "event: address denied"
		caller := s.deployOn(1, 0)[0]
		began, from := s.Now(), s.newSession(caller)
		for range window {
			s.perform(from, testservice.Task{Path: []string{"nowhere"}, Fan: 2})
		}
		s.awaitCalls()
		s.expect(s.Now()-began < time.Duration(window)*2*time.Millisecond+50*time.Millisecond, "calls that waited together took %v", s.Now()-began)
		s.expectEvent("address denied")
		s.pass(time.Second)
		before := s.reached[denied]

		mend := s.sever(func(from, to grid.NodeID) bool { return from.Group == grid.Registry && to.Group == 1 })
		callee := s.deployOn(0)[0]
		s.outcomeOf(s.ask(caller, relay(callee, 1)))
		s.expectEvent("address left unsettled")
		mend()
		s.await(waitLimit, s.undrainedStreams)

		restart := s.cutPower(s.groups[1].members)
		callee = s.deployOn(0)[0]
		s.expect(s.reached[denied] == before, "an address was denied after its deploy")
		restart()
		s.outcomeOf(s.ask(caller, testservice.Task{Path: []string{callee.address}, Fan: 1, Ending: testservice.AfterCalls}))
		s.readDiaries() // the caller's, since one call in 16 asks to be rejected, and leaves no line in the callee's
		called := slices.ContainsFunc(caller.diary, func(l testservice.Line) bool {
			return l.Deed == testservice.Heard && l.Peer == callee.address && (grid.Status(l.Detail) == grid.Replied || string(l.Body) == testservice.AsAsked)
		})
		s.expect(called, "the new service was not called")
	})
}

func TestAnAnswerOfTheRegistryDoesNotSpeakForLaterCalls(t *testing.T) {
	scenario(t, calm(2, 1), func(s *simulation) {
		caller := s.deployOn(1, 0)[0]
		from := s.newSession(caller)
		s.perform(from, testservice.Task{Path: []string{"nowhere"}, Fan: 1})
		stop := s.keepCalling(caller, time.Millisecond, testservice.Task{Work: 5 * time.Millisecond}) // so that it is never idle
		s.expectEvent("address denied")
		mend := s.sever(func(from, to grid.NodeID) bool { return from.Group == grid.Registry && to.Group == 1 })
		s.outcomeOf(s.perform(from, relay(s.deployOn(0)[0], 1)))
		s.expect(s.reached["event: address denied"] == 1, "an address was denied after its deploy")
		stop()
		mend()
	})
}

// S2061. The quota pays for a run in 1.8 s, and so for two runs of each call in 22 s.
func TestMovesDoNotKeepUndoneHandlersFromEndingBehindAQuota(t *testing.T) {
	scenario(t, calm(2, 1), func(s *simulation) {
		services := s.deployForAcme(&apiv1.Quotas{Cpu: new(0.01)}, 0, 0, 0)
		var calls []*call
		for _, c := range slices.Repeat(services, 2) {
			calls = append(calls, s.perform(s.newSession(c), testservice.Task{Path: []string{"nowhere"}, Fan: 1, Work: 18 * time.Millisecond}))
		}
		for began, to := s.Now(), grid.GroupID(1); slices.ContainsFunc(calls, func(c *call) bool { return c.outcome == nil }); to = 1 - to {
			s.expect(s.Now()-began < 45*time.Second, "the calls have not ended")
			s.pass(300 * time.Millisecond)
			for _, c := range services {
				s.move(c, to)
			}
		}
		s.expectEvent("address denied")
	})
}
