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
	"meridian/internal/testing/knownbug"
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

// An outage cuts some nodes off from the rest, while gateway 0 has a listener to a service of group 0.
type outage struct {
	gateways int
	far      []uint16       // the gateways that are beyond the cut
	down     []grid.GroupID // and the groups
}

// S4110 and S5380.
func TestOnlyAGatewayThatIsCutOffLetsItsListenersGo(t *testing.T) {
	group, both, all := []grid.GroupID{0}, []grid.GroupID{0, grid.Registry}, []grid.GroupID{0, 1, grid.Registry}
	for name, c := range map[string]struct {
		outage
		cutOff bool
	}{
		"the gateway is cut off":                       {outage{2, []uint16{1}, all}, true},
		"it is cut off with one of two others":         {outage{3, []uint16{2}, all}, true},
		"the group is down for all":                    {outage{2, nil, group}, false},
		"so is the registry":                           {outage{2, nil, both}, false},
		"all is down but the only gateway":             {outage{1, nil, all}, false},
		"the group and the other gateway are down":     {outage{2, []uint16{1}, group}, false},
		"the group and one of three gateways are down": {outage{3, []uint16{2}, group}, false},
		"all groups and one of four gateways are down": {outage{4, []uint16{3}, all}, false},
	} {
		t.Run(name, func(t *testing.T) { c.expect(t, c.cutOff) })
	}
}

// A gateway can't tell this from a group that is down together with the other gateway.
func TestAGatewayThatHearsOnlyTheRegistryLetsItsListenersGo(t *testing.T) {
	if knownbug.Open(t, "S4110", `the listener has been told <nil>`) {
		return
	}
	outage{2, []uint16{1}, []grid.GroupID{0, 1}}.expect(t, true)
}

// Nor this from being cut off.
func TestTheLastGatewayKeepsItsListenersWhileAllElseIsDown(t *testing.T) {
	if knownbug.Open(t, "S5380", `the listener has been told .*unavailable`) {
		return
	}
	outage{2, []uint16{1}, []grid.GroupID{0, 1, grid.Registry}}.expect(t, false)
}

// expect plays the outage. The listener must be let go within 10 s, or else be kept for over a minute.
func (o outage) expect(t *testing.T, letGo bool) {
	s := newSimulation(1, nil)
	s.setup = calm(2, 3)
	s.setup.gateways, s.setup.wide = o.gateways, new(widening) // in which gateways answer each other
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
		beyond := func(node grid.NodeID) bool {
			return slices.Contains(o.down, node.Group) || node.Group == grid.Gateways && slices.Contains(o.far, node.Index)
		}
		mend := s.sever(func(from, to grid.NodeID) bool { return beyond(from) != beyond(to) })
		if s.pass(10 * time.Second); letGo {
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
}
