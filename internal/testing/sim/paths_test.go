package sim

import (
	"slices"
	"testing"
	"time"

	"meridian/internal/gateway/fanout"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/testservice"
)

// S4108.
func TestQueriesGoRoundACutToTheLeaderAfterABackup(t *testing.T) {
	shape := calm(1, 3)
	shape.gateways = 1
	scenario(t, shape, func(s *simulation) {
		s.deploy(1)
		c, g := s.services[0], s.gateways[0]
		s.cutGateway(g, fromGateway|toGateway, s.groups[0].leader())
		s.callThrough(g, c)
		err := s.newBackups().take(waitLimit)
		s.expect(err == nil, "the backup has failed: %v", err)
		s.callThrough(g, c)
		r := s.read(g, c, rerouting)
		s.await(waitLimit, func() string { return unless(r.ended, "a query has not ended") })
		s.expect(r.Code == code.Replied, "a query has ended with %v", r.Code)
	})
}

// S4109. The gateway restarts, so the request must be offered again. No call or command follows that would show the leader a path.
func TestRequestsGoRoundACutToALeaderThatIsSentNoCalls(t *testing.T) {
	s := newSimulation(1, nil)
	s.setup = calm(1, 3)
	s.setup.gateways = 1
	s.openWeb(0)
	result := s.play(func() {
		s.boot()
		s.deployErrands()
		g, leader, cut := s.gateways[0], s.groups[0].leader(), false
		mend := s.sever(func(from, to grid.NodeID) bool {
			return cut && (from == g.id && to == leader.id || from == leader.id && to == g.id)
		})
		s.web.trouble = 1 // so every connection is refused, and the request stays open
		s.sendErrand(s.newSession(&service{address: s.web.addresses[0]}), testservice.Errand{Host: trustedHost, Timeout: time.Minute})
		s.await(waitLimit, s.clients.pending)
		s.pass(time.Second)
		cut, s.web.trouble = true, 0
		g.life.End()
		s.startGateway(g)
		s.await(2*rerouting, func() string { return unless(len(s.web.visits) == 1, "the request has not come") })
		mend()
	})
	if result.Err != nil {
		t.Error(result.Err)
	}
}

// S4110.
func TestOnlyAGatewayThatIsCutOffLetsItsListenersGo(t *testing.T) {
	for name, cutOff := range map[string]bool{"the gateway is cut off": true, "the group is down for all": false} {
		t.Run(name, func(t *testing.T) {
			s := newSimulation(1, nil)
			s.setup = calm(2, 3)
			s.setup.gateways, s.setup.wide = 2, new(widening) // in which gateways answer each other
			s.gatherAudience()
			result := s.play(func() {
				s.boot()
				s.deployCriers()
				g, joined := s.gateways[0], false
				var failure *router.Outcome
				var member *fanout.Listener
				member = g.hub.Join(fanout.Subscription{Address: s.audience.addresses[0], Request: events.Request{Topic: "news", AtEnd: true}}, func(d fanout.Delivery) {
					if joined, failure = true, d.Failure; failure == nil {
						member.Next()
					}
				})
				s.await(waitLimit, func() string { return unless(joined, "the listener has not joined") })
				lost := func(node grid.NodeID) bool { return cutOff && node == g.id || !cutOff && node.Group == 0 }
				mend := s.sever(func(from, to grid.NodeID) bool { return slices.ContainsFunc([]grid.NodeID{from, to}, lost) })
				if s.pass(10 * time.Second); cutOff {
					s.expect(failure != nil && failure.Code == code.Unavailable, "the listener has been told %v", failure)
				} else {
					s.pass(time.Minute)
					s.expect(failure == nil, "the listener has been told %v", failure)
				}
				mend()
			})
			if result.Err != nil {
				t.Error(result.Err)
			}
		})
	}
}
