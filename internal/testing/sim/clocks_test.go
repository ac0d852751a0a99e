package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
)

// believed is long enough for every node to follow a step of its clock, and for its leader to hear of that.
const believed = 25 * time.Second

// firstClocks returns the clocks of the gateways, and of the first n replicas of every group.
func (s *simulation) firstClocks(n int) (clocks []*simworld.Hardware) {
	for _, g := range s.allGroups() {
		clocks = append(clocks, clocksOf(g.members[:n]...)...)
	}
	for _, g := range s.gateways {
		clocks = append(clocks, &g.hardware)
	}
	return clocks
}

// resend makes one more attempt at a call, as a client that has lost its outcome would.
func (s *simulation) resend(c *call) code.Code {
	var said *router.Outcome
	s.gateways[0].router.Call([]router.Call{{
		Address: []byte(c.session.service.address), Method: []byte(c.method), Body: c.body, Timeout: waitLimit / 2,
		Session: c.session.id, Number: c.number, FirstSent: c.firstSent, Eras: c.session.eras, Era: c.era,
		Deadline: s.deadlines.of[callID{c.session.name, c.number}],
	}}, func(o router.Outcome) { said = &o })
	s.await(waitLimit, func() string { return unless(said != nil, "a resend has no answer") })
	return said.Code
}

func (s *simulation) expectServed(c *service, task testservice.Task, within time.Duration) {
	o := s.outcomeOf(s.ask(c, task))
	s.expect(o.status == grid.Replied && o.waited <= within, "%v has status %d after %v", o, o.status, o.waited)
}

func TestABriefStepOfMostClocksCostsNothing(t *testing.T) {
	scenario(t, calm(2, 7), func(s *simulation) {
		s.deploy(2)
		c := s.services[0]
		timed := s.ask(c, testservice.Task{Ending: testservice.AfterTimer, Timer: 30 * time.Second})
		stop := s.keepCalling(c, 100*time.Millisecond, relay(s.services[1], 1))
		for _, step := range []time.Duration{time.Hour, -time.Hour} {
			s.setClocks(step, s.firstClocks(4)...)
			s.pass(3 * time.Second)
			s.setClocks(0, s.firstClocks(4)...)
			s.pass(3 * time.Second)
		}
		stop()
		s.expect(s.longestWait(c, 0) < time.Second, "a call waited for %v", s.longestWait(c, 0))
		s.expect(timed.outcome == nil, "a timer has fired early")
	})
}

// The calls that are under way must all get their real outcomes, and a move must not be aborted.
func TestALongStepOfMostClocksCostsOnlyTime(t *testing.T) {
	for _, step := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(fmt.Sprint(step), func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				s.deploy(2)
				c := s.services[0]
				first := s.ask(c, testservice.Task{})
				s.outcomeOf(first)
				unanswered := s.ask(c, testservice.Task{Ending: testservice.Never})
				stop := s.keepCalling(c, time.Second, relay(s.services[1], 1))
				s.setClocks(step, s.firstClocks(2)...)
				s.pass(believed)
				s.expectEvent("stamp out of step")
				s.move(c, 1)
				s.expect(s.resend(first) == code.Replied, "an outcome has been dropped early")
				s.expect(unanswered.outcome == nil, "the deadline of a reply has come early")

				s.setClocks(0, s.firstClocks(2)...)
				s.expectServed(c, testservice.Task{}, clockRecovery/2)
				stop()
				s.move(c, 0)
				// Each group follows its clocks by itself, and hears of them once a second. So this one may refuse stamps a little longer.
				s.expectServed(c, testservice.Task{}, 2*time.Second)
				// Its handlers' time can't go back, and may be an hour ahead. Its timers must still keep pace.
				s.expectServed(c, testservice.Task{Ending: testservice.AfterTimer, Timer: 2 * time.Second}, 2500*time.Millisecond)
				s.Leap(grid.OverdueReply)
			})
		})
	}
}

const twoDays = 48 * time.Hour

// expectOnTime makes a call, which must be served at once by a handler that sees the true time plus an offset.
func (s *simulation) expectOnTime(c *service, offset time.Duration) {
	s.expectServed(c, testservice.Task{}, time.Second)
	s.expect((s.lastLead-offset).Abs() < 2*time.Second, "a handler's time is %v ahead, and should be %v", s.lastLead, offset)
}

func TestAGroupTakesNoJumpOnItsReplicasWordAlone(t *testing.T) {
	type clocks = []*simworld.Hardware
	for name, choose := range map[string]func(s *simulation) clocks{
		"four of its own": func(s *simulation) clocks { return clocksOf(s.groups[0].members[:4]...) },
		"four of every group, and one of two gateways": func(s *simulation) clocks {
			all := s.firstClocks(4)
			return all[:len(all)-1]
		},
		"every replica of the grid": func(s *simulation) clocks { return clocksOf(s.members()...) },
		"with the registry down": func(s *simulation) clocks {
			s.cutPower(s.registry.members)
			return clocksOf(s.groups[0].members...)
		},
	} {
		for _, step := range []time.Duration{twoDays, -twoDays} {
			t.Run(fmt.Sprint(name, ", by ", step), func(t *testing.T) {
				scenario(t, calm(1, 7), func(s *simulation) {
					c, g := s.deployOn(0)[0], s.groups[0]
					s.expectOnTime(c, 0)
					timed := s.ask(c, testservice.Task{Ending: testservice.AfterTimer, Timer: 100 * time.Second})
					wrong := choose(s)
					s.setClocks(step, wrong...)
					s.pass(35 * time.Second)
					s.expectOnTime(c, 0)

					s.killOne(g.leader())()
					s.pass(3 * time.Second)
					s.expectOnTime(c, 0)

					for _, m := range g.members {
						m.kill()
					}
					for _, m := range g.members {
						m.start()
					}
					s.pass(3 * time.Second)
					s.expectOnTime(c, 0)

					s.setClocks(0, wrong...)
					s.pass(believed)
					s.expectOnTime(c, 0)
					s.expect(timed.outcome == nil, "a timer has fired early")
				})
			})
		}
	}
}

// expectExactTime makes a call that must be served by a group, and a handler, with the true time.
func (s *simulation) expectExactTime(c *service, g *group) {
	s.expectOnTime(c, 0)
	health := g.leader().ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth()
	off := grid.Time(health.GetGroupTime()).Sub(s.TrueTime())
	s.expect(off.Abs() < 200*time.Millisecond, "the group's time is %v ahead", off)
}

// L826
func TestReplicasSmallStepsAndDriftCostNothing(t *testing.T) {
	t.Parallel()
	for _, wrong := range []int{2, 3} {
		for _, sign := range []time.Duration{1, -1} {
			t.Run(fmt.Sprintf("%d replicas, direction %d", wrong, sign), func(t *testing.T) {
				scenario(t, calm(1, 3), func(s *simulation) {
					c, g := s.deployOn(0)[0], s.groups[0]
					clocks := clocksOf(g.members[:wrong]...)
					s.setClocks(sign*8*time.Second, clocks...)
					s.pass(believed)
					s.expectExactTime(c, g)
					for skew := 8 * time.Second; skew < 70*time.Second; skew += time.Second / 4 {
						s.setClocks(sign*skew, clocks...)
						s.pass(400 * time.Millisecond)
					}
					s.expectExactTime(c, g)
				})
			})
		}
	}
}

// The time that the group has kept is behind too after the outage, and so sides with the wrong clocks.
func TestReplicasThatAreBehindDoNotHoldAGroupBackAfterARestart(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.setClocks(-8*time.Second, clocksOf(g.members[:2]...)...)
		s.outcomeOf(s.ask(c, testservice.Task{}))
		restart := s.cutPower(g.members)
		s.pass(5 * time.Second)
		restart()
		s.pass(5 * time.Second)
		s.expectExactTime(c, g)
	})
}

// Three wrong clocks are a minority of the group, and most of the first four that a new leader may hear from.
func TestThreeWrongClocksDoNotMisleadANewLeader(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.setClocks(twoDays, clocksOf(g.members[:3]...)...)
		s.pass(believed)
		timed := s.ask(c, testservice.Task{Ending: testservice.AfterTimer, Timer: time.Minute})
		for range 30 {
			s.killOne(g.leader())()
			s.await(waitLimit, s.unreadyReplicas)
		}
		s.expect(timed.outcome == nil, "a timer has fired early")
		s.expectOnTime(c, 0)
	})
}

// After a restart a leader hears the nodes one by one, and the first of them may all be wrong.
func TestANewLeaderWaitsForTheClocksThatCouldOutvoteAJump(t *testing.T) {
	for name, late := range map[string]func(s *simulation, n grid.NodeID) bool{
		"a gateway": func(_ *simulation, n grid.NodeID) bool { return n == grid.NodeID{Group: grid.Gateways, Index: 1} },
		"a replica": func(s *simulation, n grid.NodeID) bool { return n == s.groups[0].members[6].id },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(1, 7).withOneOldDisk(), func(s *simulation) {
				c, g := s.deployOn(0)[0], s.groups[0]
				timed := s.ask(c, testservice.Task{Ending: testservice.AfterTimer, Timer: time.Minute})
				s.setClocks(twoDays, append(clocksOf(g.members[:6]...), &s.gateways[0].hardware)...)
				s.pass(believed)
				restart := s.cutPower(g.members)
				mend := s.sever(func(from, _ grid.NodeID) bool { return late(s, from) })
				restart()
				s.await(waitLimit, func() string { return unless(g.leader() != nil, "the group has no leader") })
				s.pass(1500 * time.Millisecond)
				mend()
				s.pass(3 * time.Second)
				s.expect(timed.outcome == nil, "a timer has fired early")
				s.expectOnTime(c, 0)
			})
		})
	}
}

func TestAGroupThatHearsNoGatewayKeepsItsTime(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		timed := s.ask(c, testservice.Task{Ending: testservice.AfterTimer, Timer: 40 * time.Second})
		s.pass(time.Second)
		mend := s.sever(func(from, _ grid.NodeID) bool { return from.Group == grid.Gateways })
		s.setClocks(twoDays, clocksOf(s.members()...)...)
		s.pass(45 * time.Second)
		s.expect(s.lastLead.Abs() < time.Second, "the timer's handler saw a time that is %v ahead", s.lastLead)
		mend()
		s.outcomeOf(timed)
		s.expectOnTime(c, 0)
	})
}

// The timer is due by steady time before any gateway is heard. Its handler must not see the time of the outage.
func TestAGroupFindsTheTimeAfterALongOutage(t *testing.T) {
	for name, victims := range map[string]func(s *simulation) (down, back []*member){
		"of the group":         func(s *simulation) (down, back []*member) { return s.groups[0].members, s.groups[0].members },
		"of the grid":          func(s *simulation) (down, back []*member) { return s.members(), s.members() },
		"without the registry": func(s *simulation) (down, back []*member) { return s.members(), s.groups[0].members },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				c := s.deployOn(0)[0]
				down, back := victims(s)
				s.outcomeOf(s.ask(c, testservice.Task{Timer: 200 * time.Millisecond}))
				s.cutPower(down)
				s.Leap(twoDays)
				mend := s.sever(func(from, _ grid.NodeID) bool { return from.Group == grid.Gateways })
				for _, m := range back {
					m.start()
				}
				s.pass(1500 * time.Millisecond)
				mend()
				s.pass(5 * time.Second)
				s.expect(s.lastLead.Abs() < time.Second, "the last handler saw a time that is %v ahead", s.lastLead)
				s.expectOnTime(c, 0)
			})
		})
	}
}

func TestOneSlowGatewayOfTwoDoesNotHoldAGroupBackAfterAnOutage(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		s.setClocks(-twoDays, &s.gateways[0].hardware)
		restart := s.cutPower(s.members())
		s.Leap(time.Hour)
		restart()
		s.pass(believed)
		s.expectOnTime(c, 0)
	})
}

// S1003.
func TestSlowReplicasDoNotHoldAGroupBackAfterAnOutage(t *testing.T) {
	expectOnTimeAfterAnHoursOutage(t, calm(1, 3), twoDays, func(s *simulation) []*simworld.Hardware { return clocksOf(s.groups[0].members[:2]...) })
}

func TestOneSlowReplicaAndOneSlowGatewayOfTwoDoNotHoldAGroupBack(t *testing.T) {
	expectOnTimeAfterAnHoursOutage(t, calm(1, 3), twoDays, func(s *simulation) []*simworld.Hardware {
		s.setClocks(-twoDays, &s.gateways[0].hardware)
		s.pass(believed)
		return clocksOf(s.groups[0].members[0])
	})
}

// Only the gateways can tell this from an outage of half an hour, with the other clocks ahead.
func TestReplicasThatAreBehindByLessThanTheOutageDoNotHoldAGroupBack(t *testing.T) {
	expectOnTimeAfterAnHoursOutage(t, calm(1, 3), time.Hour/2, func(s *simulation) []*simworld.Hardware { return clocksOf(s.groups[0].members[:2]...) })
}

func expectOnTimeAfterAnHoursOutage(t *testing.T, shape setup, behind time.Duration, slow func(*simulation) []*simworld.Hardware) {
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.pass(2 * time.Second) // a gateway that has yet to hear the group's time can't time an outage: that is S1003
		restart := s.cutPower(g.members)
		s.setClocks(-behind, slow(s)...)
		s.Leap(time.Hour)
		restart()
		s.pass(believed)
		s.expectOnTime(c, 0)
	})
}

// If all clocks move, the group can't tell a correction from a mistake. It follows, and says what that has left.
func TestAGroupFollowsAllClocksAndReportsACalendarThatIsAhead(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		lead := func(g *group) time.Duration {
			load := g.leader().ask(&control.Question{Kind: &control.Question_Load{Load: new(control.LoadQuestion)}}).GetLoad()
			return time.Duration(load.GetCalendarLead().GetNanos()).Round(time.Minute)
		}
		s.setClocks(time.Hour, s.firstClocks(3)...)
		s.pass(believed)
		from := s.newSession(c)
		from.skew = time.Hour
		s.outcomeOf(s.perform(from, testservice.Task{}))
		s.expect(s.lastLead.Round(time.Minute) == time.Hour && lead(s.groups[0]) == 0, "the group has not followed the clocks")

		s.setClocks(0, s.firstClocks(3)...)
		s.pass(believed)
		s.move(c, 1)
		s.expect(lead(s.groups[0]) == 0 && lead(s.groups[1]) == time.Hour, "the new owner reports a lead of %v", lead(s.groups[1]))
		s.Leap(8 * time.Hour)
		s.expect(lead(s.groups[1]) == time.Hour/2, "halfway, the lead is %v", lead(s.groups[1]))
		s.Leap(8 * time.Hour)
		s.expect(lead(s.groups[1]) == 0, "in the end, the lead is %v", lead(s.groups[1]))
		s.expectOnTime(c, 0)
	})
}

func TestOneWrongClockIsOutvotedWithThreeReplicasDown(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		s.deploy(1)
		members := s.groups[0].members
		s.setClocks(-time.Hour, clocksOf(members[4:]...)...) // what the dead last said must not count
		s.pass(believed)
		for _, m := range members[4:] {
			m.kill()
		}
		for _, step := range []time.Duration{-time.Hour, time.Hour} {
			s.setClocks(step, &members[0].hardware)
			s.pass(believed)
			s.expectServed(s.services[0], testservice.Task{}, time.Second)
		}
	})
}

func TestAForgottenCallDoesNotRunAgainWhenAllClocksGoBack(t *testing.T) {
	resendAfterClocksWentBack(t, withShelves(1, calm(2, 3)), code.Expired)
}

func TestAShelvedOutcomeMovesWithItsService(t *testing.T) {
	resendAfterClocksWentBack(t, calm(2, 3), code.Replied)
}

func resendAfterClocksWentBack(t *testing.T, shape setup, want code.Code) {
	scenario(t, shape, func(s *simulation) {
		s.deploy(1)
		first := s.ask(s.services[0], testservice.Task{})
		s.outcomeOf(first)
		s.Leap(time.Hour)
		s.expectEvent("session expired")
		s.move(s.services[0], 1)
		s.setClocks(-time.Hour, s.firstClocks(3)...)
		s.pass(believed)
		said := s.resend(first)
		s.expect(said == want, "a resend was told %v, and not %v", said, want)
	})
}

func withShelves(bytes int64, shape setup) setup {
	shape.limits = func(l *limits.Set) { l.Host.HistoryBytes.Set(bytes) }
	return shape
}

// If the client's clock is as wrong as the group's, the call runs with a stamp from the future. Forgetting its
// session would shut out all fresh calls until that time has come.
func TestAStampFromTheFutureIsKeptUntilItIsTrulyOld(t *testing.T) {
	scenario(t, withShelves(1, calm(1, 3)), func(s *simulation) {
		s.deploy(1)
		c := s.services[0]
		s.setClocks(2*time.Hour, s.firstClocks(3)...)
		s.pass(believed)
		from := s.newSession(c)
		from.skew = 2 * time.Hour
		early := s.perform(from, testservice.Task{})
		s.expect(s.outcomeOf(early).status == grid.Replied, "the call has not run")
		s.Leap(time.Hour)
		s.expectEvent("session kept for its stamp")
		s.setClocks(0, s.firstClocks(3)...)
		s.expectServed(c, testservice.Task{}, clockRecovery/2)

		s.Leap(time.Hour)
		s.expect(s.resend(early) == code.Expired, "a resend was not told that its outcome is gone")
		s.expectServed(c, testservice.Task{}, time.Second)
	})
}

// Two groups' steady times have nothing to do with each other, and a service's own must go on across a move.
func TestATicketKeepsItsAgeAcrossAMove(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		s.deploy(1)
		c := s.services[0]
		for _, m := range s.groups[1].members {
			m.kill()
		}
		s.Leap(time.Hour)
		s.restart(s.groups[1].members)
		s.await(waitLimit, s.unreadyReplicas)
		forgotten := s.askPatiently(c)
		for _, destination := range []grid.GroupID{1, 0, 1} {
			s.pass(time.Second)
			s.pass(grid.OverdueReply / 4)
			s.move(c, destination)
		}
		overdue := func() int64 {
			q := &control.Question{Kind: &control.Question_Load{Load: new(control.LoadQuestion)}}
			return s.groups[1].leader().ask(q).GetLoad().GetOverdueReplies().GetReplies()
		}
		s.expect(overdue() == 0, "the reply is overdue early")
		s.pass(grid.OverdueReply/4 + 5*time.Second)
		s.expect(overdue() == 1, "the reply is not overdue")
		s.expectOpenUntilWithdrawn(forgotten)
	})
}

// The group's steady time stands still while most of its replicas are down, but the clock of the one that stays up runs on.
func TestAReplicaThatOutlastedAnOutageDoesNotExpireNewOutcomes(t *testing.T) {
	scenario(t, calm(1, 5).withOneOldDisk(), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.expectServed(c, testservice.Task{}, time.Second)
		survivor := s.follower(g)
		mend := s.cutOff(survivor)
		restart := s.cutPower(except(g.members, survivor))
		s.Leap(time.Hour)
		restart()
		fresh := s.ask(c, testservice.Task{})
		s.outcomeOf(fresh)
		mend()
		s.pass(2 * time.Second)
		s.expect(s.resend(fresh) == code.Replied, "the outcome was dropped when the survivor came back")

		for g.leader() != survivor {
			s.killOne(g.leader())()
			s.await(waitLimit, s.unreadyReplicas)
		}
		s.expect(s.resend(fresh) == code.Replied, "the outcome was dropped when the survivor took the lead")
	})
}

// All clocks are right, but the group can't know that. The first attempt was lost in the outage.
func TestAWithdrawnCallExpiresAtOnceAfterALongOutage(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c := s.deployOn(0)[0]
		s.outcomeOf(s.ask(c, testservice.Task{}))
		restart, stamp := s.cutPower(s.groups[0].members), s.TrueTime()
		s.Leap(grid.OutcomeTTL + 20*time.Second)
		restart()
		s.pass(5 * time.Second)
		resend := func(deadline grid.Time, want code.Code) {
			var said *router.Outcome
			s.gateways[0].router.Call([]router.Call{{
				Address: []byte(c.address), Method: []byte(testservice.Method), Timeout: 5 * time.Second,
				Session: grid.SessionID{1, 1}, Number: 1, FirstSent: stamp, Deadline: deadline,
			}}, func(o router.Outcome) { said = &o })
			s.await(waitLimit, func() string { return unless(said != nil, "the gateway says nothing") })
			s.expect(said.Code == want, "the resend was told %v, not %v", said.Code, want)
		}
		resend(0, code.Timeout) // for BadStamp, on a network that may repeat an attempt
		resend(grid.Withdrawn, code.Expired)
		resend(0, code.Expired)
	})
}

// H5302. The gateway judges tokens by that time.
func TestANewGatewayIsNotToldTheTimeAtWhichAnOutageBegan(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		s.deployOn(0)
		for _, g := range s.gateways {
			g.life.End()
		}
		var restarts []func()
		for _, g := range append(slices.Clone(s.groups), s.registry) {
			restarts = append(restarts, s.cutPower(g.members))
		}
		s.Leap(time.Hour)
		for _, restart := range restarts {
			restart()
		}
		s.pass(believed)
		s.restartGateway(s.gateways[0], false)
		r, told := s.gateways[0].router, false
		for range 2000 {
			select {
			case <-r.AgreedTimeKnown():
				told = true
				s.expect(r.AgreedNow().Sub(r.Now()).Abs() < time.Minute, "the agreed time is %v from the gateway's", r.AgreedNow().Sub(r.Now()))
			default:
			}
			s.pass(time.Millisecond)
		}
		s.expect(told, "the gateway has not been told the time")
	})
}
