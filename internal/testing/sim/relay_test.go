package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/testservice"
)

// rerouting is how long a cut link may cost the callers at a gateway.
const rerouting = 3 * time.Second

// callThrough makes one attempt at a call through a gateway, and returns how long it took. Unlike the simulation's
// clients, it tries no other.
func (s *simulation) callThrough(g *gateway, c *service) time.Duration {
	began := s.Now()
	var said *router.Outcome
	g.router.Call([]router.Call{{
		Address: []byte(c.address), Method: []byte(testservice.MethodRead), Body: testservice.ReadRequest(testservice.Mark{}),
		Session: s.newSession(c).id, Number: 1, FirstSent: s.TrueTime(), Timeout: rerouting,
	}}, func(o router.Outcome) { said = &o })
	s.await(waitLimit, func() string { return unless(said != nil, "a call has not ended") })
	s.expect(said.Code == code.Replied, "a call has ended with %v after %v", said.Code, s.Now()-began)
	return s.Now() - began
}

func TestTheOnlyGatewayReachesLeadersThroughTheirFollowers(t *testing.T) {
	t.Parallel()
	for name, ways := range map[string]int{"to the leader": fromGateway, "from the leader": toGateway, "both ways": fromGateway | toGateway} {
		t.Run(name, func(t *testing.T) {
			shape := calm(2, 5)
			shape.gateways = 1
			scenario(t, shape, func(s *simulation) {
				s.deploy(1)
				c, g, leader := s.services[0], s.gateways[0], s.groups[0].leader()
				s.callThrough(g, c)
				s.cutGateway(g, ways, leader, s.groups[1].leader(), s.registry.leader())
				t.Log("the first call took", s.callThrough(g, c))
				for range 10 {
					s.Hangup(g.id, leader.id) // as each attempt to dial it fails
					s.expect(s.callThrough(g, c) < 100*time.Millisecond, "the path has not held")
					s.pass(time.Second)
				}

				var report *control.Report
				g.router.Ask(1, &control.Question{Kind: &control.Question_Health{Health: true}}, rerouting, func(r *control.Report, _ error) { report = r })
				s.await(rerouting, func() string { return unless(report.GetHealth().GetRole() == "leader", "a question has no answer") })

				began := s.Now()
				id := s.startMove(c, 1)
				s.expect(s.Now()-began < rerouting, "a command took %v", s.Now()-began)
				s.expectDone(id)
				s.callThrough(g, c)
				s.expect(s.groups[0].leader() == leader, "a gateway's trouble has cost the group its leader")
			})
		})
	}
}

// Replies that were put off keep the leader talking, though it hears nothing more.
func TestACutToALeaderIsFoundWhileItsOutcomesStillCome(t *testing.T) {
	shape := calm(1, 3)
	shape.gateways = 1
	scenario(t, shape, func(s *simulation) {
		s.deploy(1)
		for i := range 200 {
			s.ask(s.services[0], testservice.Task{Ending: testservice.AfterTimer, Timer: time.Duration(i+1) * 40 * time.Millisecond})
		}
		s.pass(200 * time.Millisecond)
		s.cutGateway(s.gateways[0], fromGateway, s.groups[0].leader())
		s.callThrough(s.gateways[0], s.services[0])
	})
}

func TestALostRelayIsReplacedAndAHealedLinkIsUsedAgain(t *testing.T) {
	shape := calm(1, 5)
	shape.gateways = 1
	scenario(t, shape, func(s *simulation) {
		s.deploy(1)
		c, g, leader := s.services[0], s.gateways[0], s.groups[0].leader()
		var relay *member // that has last been sent a relayed frame
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			s.overhear(from, to, frame)
			if from == g.id && grid.FrameKind(frame[0]) == grid.FrameRelay {
				relay = s.groups[0].members[to.Index]
			}
		}
		mend := s.cutGateway(g, fromGateway|toGateway, leader)
		for range 2 {
			s.callThrough(g, c)
			relay.cutPower()
		}
		s.callThrough(g, c)
		mend()
		s.pass(2 * time.Second)
		relay = nil
		s.callThrough(g, c)
		s.expect(relay == nil, "the relay is still used")
	})
}

func TestAGatewayReachesAGroupThroughAnotherGateway(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{1, 3} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			scenario(t, calm(1, replicas), func(s *simulation) {
				s.deploy(1)
				c, g, members := s.services[0], s.gateways[0], s.groups[0].members
				s.cutGateway(g, fromGateway|toGateway, members...)
				s.callThrough(g, c)
				if replicas > 1 {
					s.groups[0].leader().cutPower()
					s.callThrough(g, c)
				}
			})
		})
	}
}
