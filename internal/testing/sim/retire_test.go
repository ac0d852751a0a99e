package sim

import (
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// retireDead retires the last group, which a scenario has killed or cut off, and returns it.
func (s *simulation) retireDead() *group {
	g, done := s.groups[len(s.groups)-1], false
	retire := &apiv1.RetireGroupRequest{Group: uint32(g.id), Dead: true}
	s.command(&request.Command{Kind: &request.Command_RetireGroup{RetireGroup: retire}}, nil, func(err error) {
		s.must("retire")(err)
		done = true
	})
	s.await(waitLimit, func() string { return unless(done, "the group is not retired") })
	s.expectEvent("dead group retired")
	return g
}

// comeBackAndGo lets a retired group say all that it has to, and then leaves it out of the scenario.
func (s *simulation) comeBackAndGo(g *group) {
	s.restart(g.members)
	s.pass(10 * time.Second)
	s.expect(g.leader() != nil, "the retired group has not come back")
	s.killGroup(g)
	s.groups = s.groups[:len(s.groups)-1]
}

func (s *simulation) killGroup(g *group) {
	for _, m := range g.members {
		m.kill()
	}
}

// relayAndWait is a task that replies once its n calls have their outcomes.
func relayAndWait(callee *service, n int) testservice.Task {
	task := relay(callee, n)
	task.Ending = testservice.AfterCalls
	return task
}

// heard counts a service's outcomes by status and reason. The reason matters, since a service also asks for rejects.
func (s *simulation) heard(c *service, status grid.Status, reason string) (n int) {
	for _, line := range c.diary {
		if line.Deed == testservice.Heard && grid.Status(line.Detail) == status && strings.Contains(string(line.Body), reason) {
			n++
		}
	}
	return n
}

func withNoCopies() setup {
	shape := calm(3, 3)
	shape.limits = func(l *limits.Set) {
		l.Move.HeldCopyBytes.Set(1)
		l.Host.HistoryBytes.Set(1)
	}
	return shape
}

// The freeze lasts until the source holds more than the default bound lets it copy. The outcomes come first, so they
// are among the copies.
func TestCallsThatADeadGroupHeldBehindCopiesEndWhenItIsRetired(t *testing.T) {
	retireSourceOfHeldCalls(t, calm(3, 3), 2*time.Second)
}

// retireSourceOfHeldCalls has the source of a move die with calls to the frozen service, and outcomes for it, in its custody.
func retireSourceOfHeldCalls(t *testing.T, shape setup, frozen time.Duration) {
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 2)
		peer, mover := services[0], services[1]
		stopIn, stopOut := s.keepCalling(peer, 2*time.Millisecond, relay(mover, 2)), s.keepCalling(mover, 2*time.Millisecond, relay(peer, 2))
		s.pass(200 * time.Millisecond)
		id, thaw := s.freeze(mover, 1)
		s.pass(frozen)
		s.killGroup(s.groups[2])
		thaw()
		s.expectDone(id)
		s.pass(time.Second)
		blocked := s.loadOf(s.groups[1]).GetWaiting()
		s.expect(blocked > 0, "no later call waits for those that the dead group holds")

		g := s.retireDead()
		s.pass(time.Second)
		stopIn()
		stopOut()
		s.awaitCalls()
		s.comeBackAndGo(g)
		s.readDiaries()
		s.expect(s.heard(peer, grid.Rejected, "retired") > 0, "no call was rejected")
		lost := s.heard(mover, grid.Lost, "retired")
		s.expect(lost == 0, "%d outcomes were lost", lost)
	})
}

// The old owner forwards calls, but its acknowledgements are lost. The caller's group must not send them again.
func TestCallsThatADeadGroupHadForwardedDoNotRunTwice(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 2)
		caller, mover := services[0], services[1]
		s.outcomeOf(s.ask(caller, relayAndWait(mover, 1)))
		hearRegistry, hearAcks := s.cutLinks(grid.Registry, 0), s.cutLinks(2, 0)
		s.move(mover, 1)
		s.ask(caller, relay(mover, 5))
		s.expectEvent("forwarded")
		s.pass(time.Second)
		s.killGroup(s.groups[2])
		hearRegistry()
		hearAcks()
		s.comeBackAndGo(s.retireDead())
		s.readDiaries()
		own := s.heard(caller, grid.Replied, "") + s.heard(caller, grid.Rejected, testservice.AsAsked)
		s.expect(own == 6, "%d of 6 calls have the outcomes that the service gave", own)
	})
}

func TestCallsToTheDeletedServicesOfADeadGroupEnd(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 2)
		caller, lost := services[0], services[1]
		s.outcomeOf(s.ask(caller, relayAndWait(lost, 1)))
		s.killGroup(s.groups[2])
		s.ask(caller, relay(lost, 3))
		s.delete(lost)
		s.pass(time.Second)
		g := s.retireDead()
		s.outcomeOf(s.ask(caller, relay(lost, 2)))
		client := s.newSession(lost)
		client.eras, lost.era = router.ClientsEra, s.askForEra(lost) // a call with no era might have run on the dead group
		o := s.outcomeOf(s.perform(client, testservice.Task{}))
		s.expect(o.status == grid.Rejected, "a client's call was not rejected, and has the status %d", o.status)
		s.comeBackAndGo(g)
		s.readDiaries()
		before, after := s.heard(caller, grid.Lost, "retired"), s.heard(caller, grid.Rejected, "deleted")
		s.expect(before == 3 && after == 2, "%d calls were lost and %d rejected", before, after)
	})
}

// L155: the first call is safe in the group that the callee has left. The second has come straight.
func TestACallOfALostServiceWaitsForAnEarlierOneThatALiveGroupHas(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 2)
		callee, lost := services[0], services[1]
		hearRegistry := s.cutLinks(grid.Registry, 2)
		s.move(callee, 1)
		forward := s.cutLinks(0, 1)
		s.outcomeOf(s.ask(lost, relay(callee, 1)))
		s.expectEvent("forwarded")
		hearRegistry()
		s.pass(5 * time.Second)
		s.outcomeOf(s.ask(lost, relay(callee, 1)))
		s.expectEvent("early call")
		s.killGroup(s.groups[2])
		s.delete(lost)
		s.await(waitLimit, s.operator.pending)
		g := s.retireDead()
		s.pass(time.Minute)
		s.expect(s.loadOf(s.groups[1]).GetWaiting() > 0, "the second call has been dropped")
		forward()
		s.expectEvent("calls of a lost service dropped")
		s.expect(s.loadOf(s.groups[1]).GetWaiting() == 0, "a call still waits")
		s.comeBackAndGo(g)
	})
}
