package router

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// answerLatest answers the latest attempt at a call to "a", from group 0.
func (s *script) answerLatest(number uint64, status grid.Status, onward grid.OnwardWait) {
	a := grid.Answer{Service: 'a', Number: number, Status: status, Route: home, Onward: onward, Attempt: s.open[number][len(s.open[number])-1]}
	s.receive(node(0, 0), a.Append([]byte{byte(grid.FrameAnswers)}))
}

// pileUp has "a" put off its replies to 200 calls a second, from the number 2 on. It returns the next number.
func (s *script) pileUp(d time.Duration, onward grid.OnwardWait) (next uint64) {
	return s.offer(2, d, grid.Taken, onward)
}

// offer makes 200 calls a second, and answers each at once. It returns the next number.
func (s *script) offer(next uint64, d time.Duration, status grid.Status, onward grid.OnwardWait) uint64 {
	for end := s.now + d; s.now < end; s.passLed(50 * time.Millisecond) {
		for range 10 {
			s.call("a", next)
			s.answerLatest(next, status, onward)
			next++
		}
	}
	s.attempts()
	return next
}

// avoided makes a call, and returns the groups that it is to avoid.
func (s *script) avoided(address string, number uint64) grid.GroupSet {
	s.call(address, number)
	return s.decode(s.take(grid.FrameCalls)[0].frame)[0].Avoid
}

var inGroupOne = grid.OnwardWait{Wait: long, Group: 1}

func TestTheGroupInWhichCallsWaitIsTheOneThatIsOverloaded(t *testing.T) {
	s := newScript(t, func(c *Config) { c.Gateways = FixedGateways(2) })
	n := s.pileUp(time.Second, inGroupOne)
	if avoid := s.avoided("a", n); avoid != 1<<1 || fmt.Sprint(s.Overloaded()) != "map[1:0]" || len(s.take(grid.FrameOverload)) != 1 {
		t.Fatalf("it avoids %b, and finds %v overloaded", avoid, s.Overloaded())
	}
	s.call("a", n+1, n+2)
	s.answerLatest(n, grid.Overloaded, inGroupOne)
	s.answerLatest(n+1, grid.Gap, grid.OnwardWait{})
	s.answerLatest(n+2, grid.Gap, grid.OnwardWait{})
	s.wantOutcomes(fmt.Sprintf("%d:overloaded %d:overloaded %d:gap", n, n+1, n+2))

	s.passLed(defaults.Router.OverloadLinger.Get() * 3 / 2)
	if s.attempts(); s.avoided("a", n) != 0 || len(s.Overloaded()) > 0 {
		t.Error("the overload has not ended")
	}
}

func TestAnotherTenantsCallsAvoidNothing(t *testing.T) {
	s, theirs := newScript(t), row("b", 0, 1)
	theirs.Access = &control.Access{Tenant: "other", OpenToAll: true}
	s.call("b", 1)
	s.resolved(theirs)
	if n := s.pileUp(time.Second, inGroupOne); s.avoided("a", n) == 0 || s.avoided("b", 2) != 0 {
		t.Error("the overload is not one tenant's")
	}
}

func TestDeferredRepliesAreNoOverload(t *testing.T) {
	s := newScript(t)
	if s.avoided("a", s.pileUp(3*time.Second, grid.OnwardWait{})) != 0 {
		t.Error("a group is avoided")
	}
}

func TestAQueueMayGrowForAWhileIfNoMoreCallsComeThanUsual(t *testing.T) {
	s := newScript(t)
	n := s.offer(2, 3*time.Second, grid.Replied, grid.OnwardWait{})
	patience := defaults.Router.SlowSpell.Get()
	if n = s.offer(n, patience*3/4, grid.Taken, inGroupOne); len(s.Overloaded()) > 0 {
		t.Error("a slow spell is taken for an overload")
	}
	if s.offer(n, patience/2, grid.Taken, inGroupOne); len(s.Overloaded()) == 0 {
		t.Error("the queue may grow for ever")
	}
}

func TestACallThatComesEarlyStillWaitsForTheLowerNumberDuringAnOverload(t *testing.T) {
	s := newScript(t)
	n := s.pileUp(time.Second, inGroupOne) + 1
	s.avoided("a", n)
	s.answerLatest(n, grid.Gap, grid.OnwardWait{})
	s.wantOutcomes("")
	if again := s.decode(s.take(grid.FrameCalls)[0].frame)[0]; again.Number != n || again.Avoid != 0 {
		t.Errorf("it sent %+v", again)
	}
}

func TestCallsAreCappedAtTheGatewayOnlyIfAllOfAMethodsLeadToTheBacklog(t *testing.T) {
	for name, c := range map[string]struct {
		missEvery uint64
		capped    bool
	}{"all": {1 << 30, true}, "three in four": {4, false}, "nineteen in twenty": {20, false}} {
		s := newScript(t)
		n := s.pileUp(time.Second, inGroupOne)
		for end := n + 1000; n < end && len(s.outcomes) == 0; n++ {
			if s.call("a", n); len(s.outcomes) > 0 {
				break
			} else if n%c.missEvery == 0 {
				s.answerLatest(n, grid.Taken, grid.OnwardWait{})
			} else {
				s.answerLatest(n, grid.Taken, grid.OnwardWait{Crowded: 1 << 1})
			}
		}
		if s.call("a", n, n, n); !c.capped {
			n++
		}
		if capped := len(s.outcomes) > 0; capped != c.capped {
			t.Errorf("%s: the outcomes are %v", name, s.outcomes)
		}
		if s.passLed(defaults.Router.SampleEvery.Get()); s.Overloaded()[1] > 0 != c.capped {
			t.Errorf("%s: the excess is %v", name, s.Overloaded())
		}
		s.attempts()
		s.Call([]Call{{Address: []byte("a"), Method: []byte("other"), Number: n, Timeout: scriptTimeout}}, func(Outcome) {})
		s.pass(0)
		s.wantAttempts(fmt.Sprintf("0/0@1[%d]", n))
	}
}

func TestTheHeldCallsBehindOneThatItsGroupRefusesEndWithIt(t *testing.T) {
	s := newBacklog(t)
	s.answerLatest(4, grid.Overloaded, inGroupOne)
	s.wantOutcomes("5:overloaded 6:overloaded 7:overloaded 8:overloaded 9:overloaded 4:overloaded")
}

// Its refusal could not be reported, and its session would wait for seconds to hear of the first attempt.
func TestAResendToANewLeaderAvoidsNothing(t *testing.T) {
	s := newScript(t)
	s.avoided("a", s.pileUp(time.Second, inGroupOne))
	s.lead(node(0, 1), 1, 2)
	for _, c := range s.decode(s.take(grid.FrameCalls)[0].frame) {
		if c.Avoid != 0 {
			t.Errorf("call %d avoids %b", c.Number, c.Avoid)
		}
	}
}

func TestACallThatWouldWaitInItsGroupForARefusedNumberEndsAtOnce(t *testing.T) {
	s := newScript(t, func(c *Config) {
		c.Limits = limits.Default()
		c.Limits.Router.FirstResend.Set(time.Minute)
	})
	n := s.pileUp(time.Second, inGroupOne)
	s.avoided("a", n)
	if s.passLed(defaults.Router.OverloadLinger.Get()); s.avoided("a", n+1) != 0 {
		t.Fatal("the overload has not ended")
	}
	s.answerLatest(n, grid.Overloaded, inGroupOne)
	s.wantOutcomes(fmt.Sprintf("%d:timeout %d:overloaded", n+1, n))
}

func TestAResendBehindARefusedNumberDoesNotWaitForThat(t *testing.T) {
	s := newScript(t)
	n := s.pileUp(time.Second, inGroupOne)
	s.call("a", n, n+1)
	s.answerLatest(n, grid.Overloaded, inGroupOne)
	s.attempts()
	s.passLed(defaults.Router.FirstResend.Get() * 3 / 2)
	if again := s.decode(s.take(grid.FrameCalls)[0].frame)[0]; again.Number != n+1 || again.Avoid == 0 {
		t.Errorf("it sent %+v", again)
	}
	s.answerLatest(n+1, grid.Gap, grid.OnwardWait{})
	s.wantOutcomes(fmt.Sprintf("%d:overloaded %d:timeout", n, n+1))
}

// S1220.
func TestAnOverloadFollowsItsBacklogToAnotherGroup(t *testing.T) {
	for _, c := range []struct {
		sinceRefusal, wait time.Duration
		follows            bool
	}{{0, long, true}, {2 * time.Second, long, true}, {0, 300 * time.Millisecond, false}, {4 * time.Second, long, false}} {
		s := newScript(t)
		n := s.pileUp(time.Second, inGroupOne)
		s.avoided("a", n)
		s.answerLatest(n, grid.Overloaded, inGroupOne)
		s.passLed(c.sinceRefusal)
		s.avoided("a", n)
		s.answerLatest(n, grid.Taken, grid.OnwardWait{Wait: c.wait, Group: 2})
		if s.avoided("a", n+1).Has(2) != c.follows {
			t.Errorf("it is otherwise for %+v", c)
		}
		if s.passLed(2 * defaults.Router.OverloadLinger.Get()); len(s.Overloaded()) > 0 {
			t.Errorf("the overload has not ended for %+v", c)
		}
	}
}

// S1220.
func TestAGatewayThatStartsAmidAFloodLearnsOfItFromTheOthers(t *testing.T) {
	old := newScript(t, func(c *Config) { c.Gateways = FixedGateways(2) })
	old.limits.OverloadLinger.Set(time.Hour)
	old.pileUp(time.Second, inGroupOne)
	old.passLed(defaults.Router.SurveyEvery.Get())
	reminders := old.take(grid.FrameStillOverloaded)
	for wait, overloaded := range map[time.Duration]bool{time.Second: false, 3 * time.Second: true} {
		s := newScript(t)
		for _, f := range reminders {
			s.receive(node(grid.Gateways, 1), f.frame)
		}
		s.avoided("a", 2)
		s.answerLatest(2, grid.Taken, grid.OnwardWait{Wait: wait, Group: 1})
		if s.avoided("a", 3).Has(1) != overloaded {
			t.Errorf("it is otherwise with a wait of %v", wait)
		}
	}
}

// S1220. The queue doesn't grow, since its callers' handlers are refused further calls.
func TestAQueueOfSlowCallsThatStandsIsAnOverload(t *testing.T) {
	s := newScript(t)
	for n := uint64(2); s.avoided("a", n) == 0; n++ {
		if n == 12 {
			t.Fatal("it is none after seven seconds")
		}
		s.answerLatest(n, grid.Taken, grid.OnwardWait{Wait: 9 * time.Second, Group: 1})
		if n > 2 {
			s.answerLatest(n-1, grid.Replied, grid.OnwardWait{})
		}
		s.passLed(700 * time.Millisecond)
	}
}
