package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/testservice"
)

func relayWithin(callee *service, n int, within time.Duration) testservice.Task {
	task := relay(callee, n)
	task.Within = within
	return task
}

func (s *simulation) expectMissed(c *call, missed bool) {
	o := s.outcomeOf(c)
	s.expect(missed && string(o.body) == grid.ReasonDeadline || !missed && o.status == grid.Replied, "%v has status %d: %q", o, o.status, o.body)
}

// expectOwnMissed checks the numbers of a service's own calls that were rejected for their deadlines.
func (s *simulation) expectOwnMissed(caller *service, made int, numbers ...uint64) {
	s.readDiaries()
	var missed []uint64
	for _, line := range caller.diary {
		if line.Deed == testservice.Heard && string(line.Body) == grid.ReasonDeadline {
			missed = append(missed, line.Number)
		}
	}
	slices.Sort(missed)
	called := len(indicesOf(caller.diary, testservice.Called))
	s.expect(called == made && slices.Equal(missed, numbers), "of %d calls from %s, these missed their deadlines: %v", called, caller.address, missed)
}

func TestOrderIsKeptAroundACallThatMissesItsDeadline(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		caller, callee := services[0], services[1]
		mend := s.sever(func(from, to grid.NodeID) bool {
			return to.Group == 1 && from.Group != 1 && from.Group != grid.Registry
		})
		driver, client := s.newSession(caller), s.newSession(callee)
		var calls []*call
		for _, within := range []time.Duration{time.Minute, 500 * time.Millisecond, time.Minute} {
			s.outcomeOf(s.perform(driver, relayWithin(callee, 2, within)))
			calls = append(calls, s.performBy(s.TrueTime().Add(within), client, testservice.Task{}))
		}
		s.pass(time.Second)
		mend()
		for i, c := range calls {
			s.expectMissed(c, i == 1)
		}
		s.expectOwnMissed(caller, 6, 3, 4)
	})
}

// L433. The followers' readings of their clocks wait for the leader too, and are old when it takes them.
func TestAPauseOfTheLeaderDoesNotTurnTheTimeBack(t *testing.T) {
	t.Parallel()
	for _, step := range []time.Duration{0, -15 * time.Millisecond} {
		t.Run(fmt.Sprint("clocks step by ", step), func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				callee, g := s.deployOn(0)[0], s.groups[0]
				client := s.newSession(callee)
				s.expectMissed(s.performBy(s.TrueTime().Add(time.Minute), client, testservice.Task{}), false)
				for range 40 {
					s.setClocks(0, clocksOf(g.members...)...)
					s.pass(s.Between(1500*time.Millisecond, 2*time.Second))
					s.expectMissed(s.performBy(s.TrueTime().Add(time.Minute), client, testservice.Task{}), false)
					s.setClocks(step, clocksOf(g.members...)...)
					resume := s.pause(s.awaitLeader(g))
					s.pass(200 * time.Millisecond)
					resume()
					s.pass(10 * time.Millisecond)
					s.expectMissed(s.performBy(s.TrueTime().Add(-50*time.Millisecond), client, testservice.Task{}), true)
				}
			})
		})
	}
}

func TestADeadlinePassesDuringAMove(t *testing.T) {
	t.Parallel()
	for _, cancelled := range []bool{false, true} {
		t.Run(fmt.Sprint("cancelled ", cancelled), func(t *testing.T) {
			scenario(t, calm(3, 3), func(s *simulation) {
				services := s.deployOn(0, 2)
				mover, caller := services[0], services[1]
				client := s.newSession(mover)
				ran := s.performBy(s.TrueTime().Add(time.Second), client, testservice.Task{})
				s.expectMissed(ran, false)

				id, thaw := s.freeze(mover, 1)
				others := s.newSession(mover)
				late := s.performBy(s.TrueTime().Add(time.Second), others, testservice.Task{})
				inTime := s.performBy(s.TrueTime().Add(time.Minute), others, testservice.Task{})
				s.outcomeOf(s.ask(caller, relayWithin(mover, 2, time.Second)))
				s.outcomeOf(s.ask(caller, relayWithin(mover, 2, time.Minute)))
				s.pass(2 * time.Second)
				if cancelled {
					s.cancelMove(id)
					s.expectAborted(id)
				}
				if thaw(); !cancelled {
					s.expectDone(id)
				}

				s.expectMissed(late, true)
				s.expectMissed(inTime, false)
				s.expect(cancelled == (late.outcome.route.Owner == 0), "the call was rejected at %v", late.outcome.route)
				s.expect(s.resend(ran) == code.Replied, "a call that had run was not answered from its record after its deadline")
				s.expectOwnMissed(caller, 4, 1, 2)
			})
		})
	}
}

// A service whose group's clocks have been an hour ahead stays ahead. A second from its now must still be a second.
func TestADeadlineIsAsFarOffAsItsCallerMeant(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		caller, callee := services[0], services[1]
		s.ask(caller, testservice.Task{Timer: 30 * time.Minute}) // it fires by the wrong clock, and takes the service's time along
		s.awaitCalls()
		for _, skew := range []time.Duration{time.Hour, 0} {
			s.setClocks(skew, append(clocksOf(s.groups[0].members...), s.firstClocks(0)...)...) // with the gateways'
			s.pass(believed)
		}
		s.expect(s.lastLead > 50*time.Minute, "the caller's time is only %v ahead", s.lastLead)
		mend := s.cutLinks(0, 1)
		s.outcomeOf(s.ask(caller, relayWithin(callee, 1, 500*time.Millisecond)))
		s.outcomeOf(s.ask(caller, relayWithin(callee, 1, time.Minute)))
		s.pass(time.Second)
		mend()
		s.expectOwnMissed(caller, 2, 1)
	})
}
