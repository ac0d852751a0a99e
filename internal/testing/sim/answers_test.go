package sim

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/testservice"
)

// In these scenarios a service puts off its reply to a client, and the reply then misses the gateway that waits for it.
// That gateway must find out long before Router.TakenResend.

const (
	replyDelay = 3 * time.Second
	// lateReply is the most that such a reply may be late.
	lateReply = time.Second
)

// A slowCall is a call whose reply comes after replyDelay.
type slowCall struct {
	router.Call
	dueAt time.Duration
	from  *session
	task  testservice.Task
}

func (s *simulation) newSlowCall(c *service) slowCall {
	from := s.newSession(c)
	task := testservice.Task{Session: from.name, Number: 1, Ending: testservice.AfterTimer, Timer: replyDelay}
	return slowCall{router.Call{
		Address: []byte(c.address), Method: []byte(testservice.Method), Body: task.Encode(),
		Session: from.id, Number: 1, FirstSent: s.TrueTime(), Timeout: 30 * time.Second,
	}, s.Now() + replyDelay, from, task}
}

// sendThrough gives a call to one gateway, and lets the service take it. The result waits for the reply.
func (s *simulation) sendThrough(g *gateway, c slowCall) (expectReply func()) {
	var said *router.Outcome
	g.router.Call([]router.Call{c.Call}, func(o router.Outcome) { said = &o })
	s.pass(200 * time.Millisecond)
	return func() {
		s.await(waitLimit, func() string { return unless(said != nil, "a call has not ended") })
		late := s.Now() - c.dueAt
		s.expect(said.Code == code.Replied && late < lateReply, "gateway %v said %v, %v after the reply was due", g.id, said.Code, late)
		if c.from.numbers == 0 {
			s.perform(c.from, c.task) // a resend, whose outcome goes to the audit
		}
	}
}

// loseAnswersAround loses all that a group sends to the gateways, from just before a time to just after it.
func (s *simulation) loseAnswersAround(at time.Duration, group grid.GroupID) {
	s.pass(at - 50*time.Millisecond - s.Now())
	mend := s.sever(func(from, to grid.NodeID) bool { return from.Group == group && to.Group == grid.Gateways })
	s.pass(200 * time.Millisecond)
	mend()
}

// A client that has hung up at one gateway sends its call to another. The first doesn't know, and resends it too.
func TestAReplyReachesEveryGatewayThatWaitsForIt(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.deploy(1)
		c := s.newSlowCall(s.services[0])
		first, second := s.sendThrough(s.gateways[0], c), s.sendThrough(s.gateways[1], c)
		s.groups[0].leader().cutPower()
		first()
		second()
	})
}

func TestAGatewayFindsThatAReplyWasLostOnTheWay(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.deploy(1)
		c := s.newSlowCall(s.services[0])
		expectReply := s.sendThrough(s.gateways[0], c)
		s.loseAnswersAround(c.dueAt, 0)
		expectReply()
	})
}

func TestAGatewayFollowsAServiceThatMovesWhileItsReplyIsPutOff(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		s.deploy(1)
		c := s.newSlowCall(s.services[0])
		expectReply := s.sendThrough(s.gateways[0], c)
		s.expectDone(s.startMove(s.services[0], 1))
		s.expect(s.Now() < c.dueAt-time.Second, "the move took too long for this story")
		s.loseAnswersAround(c.dueAt, 1)
		expectReply()
	})
}
