package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// In each scenario the service replies in the first turn in which it can, and the client resends within 5 minutes.

// deferralOutages are one that is shorter than the time for a deferred reply, and one that is longer.
var deferralOutages = []time.Duration{grid.MaxReplyWait / 4, grid.MaxReplyWait + 10*time.Second}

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

// expectTimeToStandStill has a service put off a reply, which the outcome of any call might bring, while a group is down that neither it nor its callee is on.
func (s *simulation) expectTimeToStandStill(caller *service, down *group, meanwhile func()) {
	s.killGroup(down)
	c := s.ask(caller, testservice.Task{Ending: testservice.Never})
	meanwhile()
	s.pass(grid.MaxReplyWait + 20*time.Second)
	s.expect(c.outcome == nil, "the time for the reply has run out in the outage")
	s.restart(down.members)
	s.pass(grid.MaxReplyWait + 20*time.Second)
	s.expect(c.outcome != nil && c.outcome.status == grid.NoReply, "the forgotten reply has not ended")
}

// The callee's group sends the outcome to the group that the caller has left.
func TestADeferredReplyWaitsWhileItsCalleesGroupHasNotHeardOfItsMove(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 2)
		caller, callee := services[0], services[1]
		mend := s.cutLinks(grid.Registry, 2)
		s.move(caller, 1)
		s.expectTimeToStandStill(caller, s.groups[0], func() { s.outcomeOf(s.ask(caller, relay(callee, 1))) })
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
		s.expectTimeToStandStill(caller, s.groups[2], mend)
	})
}

// The service has called nobody, but a call back could be on its way through that group.
func TestADeferredReplyWaitsWhileAnyGroupIsDown(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		s.expectTimeToStandStill(s.deployOn(0, 1, 2)[0], s.groups[2], func() {})
	})
}

// The reply could be for a client's later call to give. Only the service's own group is cut off, or only another.
func TestADeferredReplyWaitsWhileAGroupHearsNoGateway(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		service := s.deployOn(0, 1)[0]
		for cut := range grid.GroupID(2) {
			c := s.ask(service, testservice.Task{Ending: testservice.Never})
			s.pass(time.Second)
			mend := s.cutLinks(grid.Gateways, cut)
			s.pass(grid.MaxReplyWait)
			mend()
			s.pass(grid.MaxReplyWait - 10*time.Second)
			s.expect(c.outcome == nil, "the time for the reply has run out while group %v heard no gateway", cut)
			s.pass(30 * time.Second)
			s.expect(c.outcome != nil && c.outcome.status == grid.NoReply, "the forgotten reply has not ended")
		}
	})
}

// A group is retired only at a moment in which no other has a backlog for it.
func TestRollCallsAreNoBacklog(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		s.ask(s.deployOn(0, 1)[0], testservice.Task{Ending: testservice.Never})
		s.pass(5 * time.Second)
		for range 3000 {
			s.pass(time.Millisecond)
			h := s.groups[0].leader().ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth()
			s.expect(h != nil && len(h.Streams) == 0, "the backlogs are %v", h.GetStreams())
		}
	})
}

// Status calls the sender degraded only for the second: see package health.
func TestABacklogSaysWhetherItIsOnlyRollCalls(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		expect := func(only bool) {
			s.pass(20 * time.Second)
			h := s.groups[0].leader().ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth()
			s.expect(len(h.GetStreams()) == 1 && h.Streams[0].OnlyRollCalls == only, "the backlogs are %v", h.GetStreams())
		}
		s.killGroup(s.groups[1])
		s.ask(services[0], testservice.Task{Ending: testservice.Never})
		expect(true)
		s.ask(services[0], relay(services[1], 1))
		expect(false)
		s.restart(s.groups[1].members)
	})
}

// A leader that wakes from a pause has heard no gateway for long, but that says nothing of them. Nor do pauses hide that they are gone.
func TestOnlyTheTimeInWhichALeaderRunsIsItsGatewaysSilence(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		c := s.ask(s.deployOn(0, 1, 2)[0], testservice.Task{Ending: testservice.Never})
		runFor := func(total, between time.Duration) {
			for range total / between {
				s.pass(between)
				s.Leap(4 * time.Second)
			}
		}
		s.pass(time.Second)
		mend := s.cutLinks(grid.Gateways, 1)
		runFor(grid.MaxReplyWait+20*time.Second, 2*time.Second)
		s.expect(c.outcome == nil, "the time for the reply has run out while a group heard no gateway")
		mend()
		runFor(grid.MaxReplyWait+30*time.Second, 5*time.Second)
		s.expect(c.outcome != nil && c.outcome.status == grid.NoReply, "the forgotten reply has not ended")
	})
}

// The worker, which might call back, runs nowhere: its source has heard of the commit, and its destination has not.
func TestADeferredReplyWaitsWhileADestinationHasNotHeardOfACommit(t *testing.T) {
	t.Parallel()
	for name, registryDies := range map[string]bool{"only the destination is cut off": false, "the destination is on no roll": true} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(3, 3), func(s *simulation) {
				services := s.deployOn(0, 1)
				c := s.ask(services[0], testservice.Task{Ending: testservice.Never})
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
				s.pass(grid.MaxReplyWait + 20*time.Second)
				s.expect(s.reached["event: destination took over"] == 0, "the destination has heard")
				s.expect(c.outcome == nil, "the time for the reply has run out while the worker ran nowhere")
				if mend(); registryDies {
					s.restart(s.registry.members)
				}
				s.expectDone(id)
				s.pass(grid.MaxReplyWait + 20*time.Second)
				s.expect(c.outcome != nil && c.outcome.status == grid.NoReply, "the forgotten reply has not ended")
			})
		})
	}
}

// S461, from seed 29006066.
func TestAForgottenReplyEndsThoughGatewaysProbeSeldom(t *testing.T) {
	shape := calm(3, 3)
	shape.limits = func(l *limits.Set) {
		l.Clock.ReadingTTL.Set(1500 * time.Millisecond)
		l.Router.SurveyEvery.Set(2 * time.Second)
	}
	scenario(t, shape, func(s *simulation) {
		c := s.ask(s.deployOn(0, 1, 2)[0], testservice.Task{Ending: testservice.Never})
		s.pass(grid.MaxReplyWait + 10*time.Second)
		s.expect(c.outcome != nil && c.outcome.status == grid.NoReply, "the forgotten reply has not ended")
	})
}

func TestATimeoutGivesItsReplyThroughAMoveAndAPowerCut(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		const wait = grid.MaxReplyWait + time.Minute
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
