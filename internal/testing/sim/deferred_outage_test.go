package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// In each scenario the service replies in the first turn in which it can, and the client resends within 5 minutes.

// deferralOutages are one that ends before a deferred reply is overdue, and one that ends later.
var deferralOutages = []time.Duration{grid.OverdueReply / 4, grid.OverdueReply + 10*time.Second}

func (s *simulation) expectReplyAfter(outage time.Duration, c *call) {
	status := s.outcomeOf(c).status
	s.expect(status == grid.Replied, "after an outage of %v the call has the status %d, where NoReply is %d", outage, status, grid.NoReply)
}

func TestADeferredReplyOutlastsAnOutageOfItsCalleesGroup(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		for _, outage := range deferralOutages {
			s.killGroup(s.groups[1])
			c := s.ask(services[0], relayAndWait(services[1], 1))
			s.pass(outage)
			s.restart(s.groups[1].members)
			s.expectReplyAfter(outage, c)
			s.await(waitLimit, s.unreadyReplicas)
		}
	})
}

// The group's steady time stands still only while all of its replicas are down.
func TestADeferredReplyOutlastsItsOwnGroupsLossOfAMajority(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		service, g := s.deployOn(0)[0], s.groups[0]
		for _, outage := range deferralOutages {
			c := s.ask(service, testservice.Task{Ending: testservice.AfterTimer, Timer: 10 * time.Second})
			s.pass(500 * time.Millisecond)
			mend := s.sever(func(from, to grid.NodeID) bool { return from.Group == g.id && to.Group == g.id })
			s.pass(outage)
			mend()
			s.expectReplyAfter(outage, c)
			s.await(waitLimit, s.unreadyReplicas)
		}
	})
}

// The move is aborted when the registry is heard again. Had it been committed, the service's clock would have stood still.
func TestADeferredReplyOutlastsALongFreezeThatIsAborted(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		service := s.deployOn(0)[0]
		for _, outage := range deferralOutages {
			c := s.ask(service, testservice.Task{Ending: testservice.AfterTimer, Timer: time.Second})
			s.pass(100 * time.Millisecond)
			id, thaw := s.freeze(service, 1)
			mend := s.cutLinks(grid.Registry, 0)
			s.pass(outage)
			thaw()
			mend()
			s.expectAborted(id)
			s.expectReplyAfter(outage, c)
		}
	})
}

// askPatiently makes a call whose reply is put off and never given, for a client that goes on asking.
func (s *simulation) askPatiently(to *service) *call {
	c := s.ask(to, testservice.Task{Ending: testservice.Never})
	c.forgotten = false
	return c
}

// expectOpenUntilWithdrawn has the client wait a while longer, and then give up.
func (s *simulation) expectOpenUntilWithdrawn(c *call) {
	s.pass(20 * time.Second)
	s.expect(c.outcome == nil, "the call has ended while its client was asking for it")
	c.forgotten = true
	s.expect(s.outcomeOf(c).status == grid.NoReply, "the withdrawn call has the status %d", c.outcome.status)
}

// expectTicketToStay has a service put off a reply, which the outcome of any call might bring, while a group is down that neither it nor its callee is on.
func (s *simulation) expectTicketToStay(caller *service, down *group, meanwhile func()) {
	s.killGroup(down)
	c := s.askPatiently(caller)
	meanwhile()
	s.pass(grid.OverdueReply + 20*time.Second)
	s.restart(down.members)
	s.expectOpenUntilWithdrawn(c)
}

// The callee's group sends the outcome to the group that the caller has left.
func TestADeferredReplyWaitsWhileItsCalleesGroupHasNotHeardOfItsMove(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 2)
		caller, callee := services[0], services[1]
		mend := s.cutLinks(grid.Registry, 2)
		s.move(caller, 1)
		s.expectTicketToStay(caller, s.groups[0], func() { s.outcomeOf(s.ask(caller, relay(callee, 1))) })
		mend()
	})
}

// The callee is then destroyed with its new group, so that there is no copy of the outcome.
func TestADeferredReplyWaitsForAnOutcomeInAGroupThatItsCalleeHasLeft(t *testing.T) {
	scenario(t, calm(4, 3), func(s *simulation) {
		services := s.deployOn(0, 2)
		caller, callee := services[0], services[1]
		s.outcomeOf(s.ask(caller, relayAndWait(callee, 1))) // so that the groups know each other's leaders
		mend := s.cutLinks(2, 0)
		s.outcomeOf(s.ask(caller, relay(callee, 1)))
		s.pass(time.Second)
		s.move(callee, 3)
		s.killGroup(s.groups[3])
		s.delete(callee)
		s.pass(time.Second)
		s.groups = s.groups[:s.retireDead().id]
		s.expectTicketToStay(caller, s.groups[2], mend)
	})
}

// The service has called nobody, but a call back could be on its way through that group.
func TestADeferredReplyWaitsWhileAnyGroupIsDown(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		s.expectTicketToStay(s.deployOn(0, 1, 2)[0], s.groups[2], func() {})
	})
}

// The reply could be for a client's later call to give. Only the service's own group is cut off, or only another.
func TestADeferredReplyWaitsWhileAGroupHearsNoGateway(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		service := s.deployOn(0, 1)[0]
		for cut := range grid.GroupID(2) {
			c := s.askPatiently(service)
			s.pass(time.Second)
			mend := s.cutLinks(grid.Gateways, cut)
			s.pass(grid.OverdueReply)
			mend()
			s.expectOpenUntilWithdrawn(c)
		}
	})
}

// The worker, which might call back, runs nowhere: its source has heard of the commit, and its destination has not.
func TestADeferredReplyWaitsWhileADestinationHasNotHeardOfACommit(t *testing.T) {
	t.Parallel()
	for name, registryDies := range map[string]bool{"only the destination is cut off": false, "the registry dies too": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(3, 3), func(s *simulation) {
				services := s.deployOn(0, 1)
				c := s.askPatiently(services[0])
				s.pass(time.Second)
				var mend func()
				s.watch.promptly = phaseFrozen
				s.when(phaseFrozen, func(*sighting) {
					mend = s.sever(func(a, b grid.NodeID) bool {
						return a.Group == grid.Registry && (b.Group == 2 || registryDies && b.Group == 0)
					})
				})
				id := s.startMove(services[1], 2)
				s.awaitEvents("source left", 1)
				if registryDies {
					s.killGroup(s.registry)
				}
				s.pass(grid.OverdueReply + 20*time.Second)
				s.expect(s.reached["event: destination took over"] == 0, "the destination has heard")
				s.expect(c.outcome == nil, "the call has ended while the worker ran nowhere")
				if mend(); registryDies {
					s.restart(s.registry.members)
				}
				s.expectDone(id)
				s.expectOpenUntilWithdrawn(c)
			})
		})
	}
}

// The other outages here are shorter than the time after which a client is taken to have left.
func TestAClientThatAsksKeepsItsReplyForLongerThanASessionLasts(t *testing.T) {
	scenario(t, calm(2, 1), func(s *simulation) {
		service := s.deployOn(0)[0]
		c := s.askPatiently(service)
		s.pass(grid.SessionTTL / 2)
		s.move(service, 1)
		s.killGroup(s.groups[1])
		s.Leap(2 * grid.SessionTTL)
		s.restart(s.groups[1].members)
		s.pass(grid.SessionTTL / 2)
		s.expectOpenUntilWithdrawn(c)
	})
}

func TestATimeoutGivesItsReplyThroughAMoveAndAPowerCut(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		const wait = grid.OverdueReply + time.Minute
		service := s.deployOn(0)[0]
		c := s.ask(service, testservice.Task{Ending: testservice.AfterTimeout, Timer: wait})
		s.pass(time.Second)
		s.move(service, 1)
		s.killGroup(s.groups[1])
		s.restart(s.groups[1].members)
		s.pass(wait - 20*time.Second)
		s.expect(c.outcome == nil, "the call has ended before its time")
		s.pass(20 * time.Second)
		s.expectReplyAfter(0, c)
	})
}
