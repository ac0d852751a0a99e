package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/testing/sim/testservice"
)

// Clients call a service in group 0, which calls one in group 1 far more often than that can bear.
func TestCallsThatLeadToAnOverloadedGroupAreRefusedAndOthersAreNot(t *testing.T) {
	scenario(t, fewEntries(2), func(s *simulation) {
		services := s.deployOn(0, 1, 1)
		door, hot, neighbour := services[0], services[1], services[2]
		s.Weather.Delay = 5 * time.Millisecond // fuel takes no time here, but it takes entries
		var others []*call
		for began := s.Now(); s.reached["event: call toward an overloaded group"] < 50; s.pass(2 * time.Millisecond) {
			s.expect(s.Now()-began < 2*time.Second, "hardly any call has been refused")
			s.perform(s.newSession(door), testservice.Task{Path: []string{hot.address}, Fan: 4, CalleeWork: 4 * time.Millisecond, Ending: testservice.AfterCalls})
			others = append(others, s.perform(s.newSession(door), testservice.Task{Path: []string{neighbour.address}, Fan: 1, Ending: testservice.AfterCalls}))
		}
		overloaded := func() (groups []grid.GroupID) {
			for _, g := range s.gateways {
				groups = slices.AppendSeq(groups, maps.Keys(g.router.Overloaded()))
			}
			return slices.Compact(groups)
		}
		s.expect(slices.Equal(overloaded(), []grid.GroupID{1}), "the overloaded groups are %v", overloaded())
		for _, c := range others {
			s.expect(s.outcomeOf(c).status == grid.Replied && c.attempts == 1, "a call that leads elsewhere took %d attempts", c.attempts)
		}
		s.await(waitLimit, func() string { return unless(len(overloaded()) == 0, "the overload has not ended") })
	})
}

// fewEntries returns a grid whose groups can do one short handler or two in an entry, and so less if their network is slow.
func fewEntries(groups int) setup {
	shape := calm(groups, 3)
	shape.limits = func(l *limits.Set) { l.Replica.MaxWork.Set(l.Host.DefaultWork.Get()) }
	return shape
}

func TestABacklogFromASlowSpellDrainsAndNoCallIsRefused(t *testing.T) {
	scenario(t, fewEntries(2), func(s *simulation) {
		services := s.deployOn(0, 1)
		door, busy := services[0], services[1]
		var calls []*call
		load := func(d, delay time.Duration) {
			s.Weather.Delay = delay
			for end := s.Now() + d; s.Now() < end; s.pass(5 * time.Millisecond) {
				task := testservice.Task{Path: []string{busy.address}, Fan: 4, CalleeWork: 4 * time.Millisecond, Ending: testservice.AfterCalls}
				calls = append(calls, s.perform(s.newSession(door), task))
			}
		}
		load(3*time.Second, time.Millisecond)
		load(3*time.Second, 60*time.Millisecond)
		load(time.Second, time.Millisecond)
		for _, c := range calls {
			s.expect(s.outcomeOf(c).status == grid.Replied, "a call got no reply")
		}
		s.expect(s.reached["event: call toward an overloaded group"] == 0, "calls were refused")
	})
}

func TestAFewCallsOfAFloodedMethodLeadElsewhereAndAreNotRefused(t *testing.T) {
	scenario(t, fewEntries(2), func(s *simulation) {
		services := s.deployOn(0, 1, 0)
		door, hot, other := services[0], services[1], services[2]
		s.Weather.Delay = 5 * time.Millisecond
		var others []*call
		for i := range 1500 {
			s.perform(s.newSession(door), testservice.Task{Path: []string{hot.address}, Fan: 4, CalleeWork: 4 * time.Millisecond, Ending: testservice.AfterCalls})
			if s.pass(2 * time.Millisecond); i%32 == 0 {
				others = append(others, s.perform(s.newSession(door), testservice.Task{Path: []string{other.address}, Fan: 1, Ending: testservice.AfterCalls}))
			}
		}
		s.expect(s.reached["event: call toward an overloaded group"] > 0, "no call has been refused")
		for _, c := range others {
			s.expect(s.outcomeOf(c).status == grid.Replied && c.attempts == 1, "a call that leads elsewhere took %d attempts", c.attempts)
		}
	})
}

// Its session would stand still until some resend was lucky.
func TestACallInDoubtIsNotRefusedInAFlood(t *testing.T) {
	scenario(t, fewEntries(2), func(s *simulation) {
		services := s.deployOn(0, 1)
		task := testservice.Task{Path: []string{services[1].address}, Fan: 4, CalleeWork: 4 * time.Millisecond, Ending: testservice.AfterCalls}
		s.Weather.Delay = 5 * time.Millisecond
		for began := s.Now(); s.reached["event: call toward an overloaded group"] < 200; s.pass(2 * time.Millisecond) {
			s.expect(s.Now()-began < 5*time.Second, "hardly any call has been refused")
			s.perform(s.newSession(services[0]), task)
		}
		said := map[bool]code.Code{}
		for i, inDoubt := range []bool{false, true} {
			task.Session, task.Number = "stranger", 1
			s.gateways[0].router.Call([]router.Call{{
				Address: []byte(services[0].address), Method: []byte(testservice.Method), Body: task.Encode(), InDoubt: inDoubt,
				Session: grid.SessionID{0, uint64(i)}, Number: 1, FirstSent: s.TrueTime(), Timeout: time.Minute,
			}}, func(o router.Outcome) {
				if said[inDoubt] = o.Code; o.Code == code.Replied {
					s.clients.outcomes = append(s.clients.outcomes, &outcome{
						callID: callID{task.Session, 1}, callee: services[0], status: grid.Replied, body: o.Body, route: o.Route, ending: task.Ending,
					})
				}
			})
		}
		s.await(waitLimit, func() string { return unless(len(said) == 2, "they have no outcomes") })
		s.expect(!said[false].Ran() && said[true] == code.Replied, "they were told %v", said)
	})
}

// H550.
func TestAFloodThatIsMarkedAsInDoubtMakesNobodyWaitLong(t *testing.T) {
	scenario(t, fewEntries(2), func(s *simulation) { s.expectShortWaitsInAFlood(s.newLiarsSession) })
}

// P640.
func TestAFloodAtAnIdleGroupMakesNobodyWaitLongAfterTwoSeconds(t *testing.T) {
	scenario(t, fewEntries(2), func(s *simulation) { s.expectShortWaitsInAFlood(s.newSession) })
}

// expectShortWaitsInAFlood judges those of other subjects' resends, which are let in.
func (s *simulation) expectShortWaitsInAFlood(flooder func(*service) *session) {
	services := s.deployOn(0, 1, 0)
	task := testservice.Task{Path: []string{services[1].address}, Fan: 4, CalleeWork: 4 * time.Millisecond, Ending: testservice.AfterCalls}
	s.Weather.Delay = 5 * time.Millisecond
	flood := func(d time.Duration) {
		for end := s.Now() + d; s.Now() < end; s.pass(2 * time.Millisecond) {
			s.perform(flooder(services[0]), task)
		}
	}
	flood(2 * time.Second)
	var others []*call
	for range 10 {
		honest := s.newSession(services[2])
		honest.marksAll = true
		others = append(others, s.perform(honest, task))
		flood(200 * time.Millisecond)
	}
	for _, c := range others {
		o := s.outcomeOf(c)
		s.expect(o.status == grid.Replied, "a resend got no reply")
		s.expect(o.waited < time.Second/2, "another subject's call waited for %v", o.waited)
	}
}

func TestACallOfASessionThatItsServiceHasLostIsRefusedAtOnce(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		to, began := s.deployOn(0)[0], s.Now()
		var said *router.Outcome
		s.gateways[0].router.Call([]router.Call{{
			Address: []byte(to.address), Method: []byte(testservice.Method),
			Session: grid.SessionID{7}, Number: 9, Received: 8, FirstSent: s.TrueTime(), Timeout: time.Minute,
		}}, func(o router.Outcome) { said = &o })
		s.await(waitLimit, func() string { return unless(said != nil, "it has no outcome") })
		s.expect(!said.Code.Ran(), "it was told %v", said.Code)
		s.expect(s.Now()-began < s.shared.Client.MaxGapWait.Get()/2, "it has waited for the missing number")
	})
}

func TestAFloodIsRefusedAtItsClientsThoughTheOverloadedServiceIsThreeCallsAway(t *testing.T) {
	scenario(t, fewEntries(3), func(s *simulation) {
		services := s.deployOn(0, 1, 0, 2, 1)
		door, first, second, hot, mixed := services[0], services[1], services[2], services[3], services[4]
		s.Weather.Delay = 5 * time.Millisecond
		through := func(path ...string) *call {
			return s.perform(s.newSession(door), testservice.Task{Path: path, Fan: 1, Relay: true, CalleeWork: 10 * time.Millisecond, Ending: testservice.AfterCalls})
		}
		var others []*call
		for began := s.Now(); s.reached["event: call toward an overloaded group"] < 50; s.pass(4 * time.Millisecond) {
			s.expect(s.Now()-began < 3*time.Second, "hardly any call has been refused")
			through(first.address, second.address, hot.address)
			through(mixed.address, hot.address)
			others = append(others, s.perform(s.newSession(door), testservice.Task{Path: []string{mixed.address}, Fan: 1, Ending: testservice.AfterCalls}))
		}
		for _, c := range others {
			s.expect(s.outcomeOf(c).status == grid.Replied && c.attempts == 1, "a call that leads elsewhere took %d attempts", c.attempts)
		}
	})
}

func TestRefusalsEndAsSoonAsAnOverloadedGroupIsRelieved(t *testing.T) {
	scenario(t, fewEntries(3), func(s *simulation) {
		services := s.deployOn(0, 1, 1)
		door, stays, leaves := services[0], services[1], services[2]
		s.Weather.Delay = 2 * time.Millisecond
		offer := func(d time.Duration) (calls []*call) {
			for end := s.Now() + d; s.Now() < end; s.pass(10 * time.Millisecond) {
				for _, to := range []*service{stays, leaves} {
					task := testservice.Task{Path: []string{to.address}, Fan: 8, CalleeWork: 4 * time.Millisecond, Ending: testservice.AfterCalls}
					calls = append(calls, s.perform(s.newSession(door), task))
				}
			}
			return calls
		}
		for began := s.Now(); s.reached["event: call toward an overloaded group"] < 20; offer(100 * time.Millisecond) {
			s.expect(s.Now()-began < 5*time.Second, "hardly any call has been refused")
		}
		s.move(leaves, 2)
		offer(time.Second) // in which its clients' resends drain too
		for _, c := range offer(time.Second) {
			s.expect(s.outcomeOf(c).status == grid.Replied && c.attempts == 1, "a call took %d attempts", c.attempts)
		}
	})
}
