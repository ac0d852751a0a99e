package sim

import (
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/sandbox"
	"meridian/internal/testing/sim/testservice"
)

// offer makes a call as the Go client does: it gives up a refused one, and marks a resend that is in doubt.
func (s *simulation) offer(to *service, task testservice.Task) {
	from, inDoubt := s.newSession(to), false
	from.id[0] = 0 // all have one subject
	from.attempt = func(c *call) {
		c.attempts++
		attempt := c.attempts
		again := func() {
			if c.attempts == attempt && len(from.pending) > 0 {
				inDoubt = true
				from.attempt(c)
			}
		}
		g := pick(s.Rand, s.gateways...)
		life := g.life
		g.router.Call([]router.Call{{
			Address: []byte(to.address), Method: []byte(c.method), Body: c.body, Timeout: 10 * time.Second, Patience: 3 * time.Minute,
			Caller: to.caller(), Session: from.id, Number: c.number, FirstSent: c.firstSent, InDoubt: inDoubt,
		}}, func(o router.Outcome) {
			if o.Code == code.Overloaded && !inDoubt {
				s.count("call given up")
				from.pending = nil
				s.clients.open--
			} else if !s.take(c, o) {
				s.After(200*time.Millisecond, again)
			}
		})
		var watch func()
		watch = func() {
			if g.life != life {
				again()
			} else if c.attempts == attempt && len(from.pending) > 0 {
				s.After(time.Second, watch)
			}
		}
		watch()
	}
	s.perform(from, task)
}

// S1220. This is the outside check's drill "overload". The callee takes 50 ms over a call, and is offered about eight times what it can do.
func TestAFloodOfDearCallsLeavesUnderTenSecondsOfWork(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(s *simulation, door, callee *service, turn int){
		"nothing": func(*simulation, *service, *service, int) {},
		"the callee moves": func(s *simulation, _, callee *service, turn int) {
			s.startMove(callee, grid.GroupID(turn+1)%3)
		},
		"the caller moves": func(s *simulation, door, _ *service, turn int) { s.startMove(door, grid.GroupID(turn)%3) },
		"leaders are paused": func(s *simulation, _, _ *service, turn int) {
			s.After(time.Second, s.pause(s.awaitLeader(s.groups[turn%2])))
		},
		"gateways restart": func(s *simulation, _, _ *service, _ int) { s.killGateway(nil)() },
	} {
		t.Run(name, func(t *testing.T) {
			shape := calm(3, 3)
			shape.gateways, shape.refusals = 3, true
			scenario(t, shape, func(s *simulation) {
				s.wrap = func(p sandbox.Program) sandbox.Program { return plodder{p, s} }
				services := s.deployOn(0, 1)
				flooding := true
				var flood func()
				flood = func() {
					if flooding {
						s.offer(services[0], relayAndWait(services[1], 4))
						s.After(s.Between(time.Millisecond, 100*time.Millisecond), flood)
					}
				}
				flood()
				for turn := 1; turn <= 10; turn++ {
					s.pass(3 * time.Second)
					trouble(s, services[0], services[1], turn)
				}
				s.pass(time.Second)
				flooding = false
				ended := s.Now()
				s.await(10*time.Minute, s.clients.pending)
				t.Log("the last outcome took", s.Now()-ended)
				s.expect(s.reached["call given up"] > 0, "no call was refused")
				s.expect(s.Now()-ended <= 10*time.Second, "the last outcome came %v after the flood", s.Now()-ended)
			})
		})
	}
}
