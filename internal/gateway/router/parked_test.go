package router

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// newOverdrawn has an overload in group 1, to which the calls to "a" may lead, and a subject with no claim left. It returns the next number.
func newOverdrawn(t *testing.T) (*script, uint64) {
	s := newScript(t)
	s.limits.OverloadLinger.Set(time.Hour)
	n := s.pileUp(time.Second, inGroupOne)
	for number := uint64(2); number < n; number++ {
		s.answerLatest(number, grid.Replied, grid.OnwardWait{})
	}
	s.outcomes, s.tracker.claims[0] = nil, &claimant{open: 1, overdrawnUntil: never}
	return s, n
}

// bounce answers all that is sent for a while with a gap, and counts the attempts by number.
func (s *script) bounce(d time.Duration) map[uint64]int {
	attempts := map[uint64]int{}
	for end := s.now + d; ; s.passLed(time.Millisecond) {
		for frames := s.take(grid.FrameCalls); len(frames) > 0; frames = append(frames[1:], s.take(grid.FrameCalls)...) {
			for _, c := range s.decode(frames[0].frame) {
				if attempts[c.Number]++; c.Avoid == 0 {
					s.Fatalf("call %d can't be refused", c.Number)
				}
				s.answerLatest(c.Number, grid.Gap, grid.OnwardWait{})
			}
		}
		if s.now >= end {
			return attempts
		}
	}
}

// P642.
func TestEarlyCallsWaitAtTheGatewayAndFollowTheMissingOneTogether(t *testing.T) {
	s, n := newOverdrawn(t)
	s.call("a", n+2, n+3, n+1, n+5)
	s.bounce(0)
	if a := s.resolver.byAddress["a"]; a.backlog()+a.groupQueue.sample.Waiting > 0 {
		t.Error("they count as a backlog")
	}
	s.call("a", n)
	s.wantAttempts(fmt.Sprintf("0/0@1[%d]", n))
	s.answerLatest(n, grid.Replied, grid.OnwardWait{})
	s.wantAttempts(fmt.Sprintf("0/0@1[%d %d %d]", n+1, n+2, n+3))
	s.wantOutcomes(fmt.Sprint(n, ":replied"))
}

func TestEarlyCallsNoticeThatTheMissingOneHasComeByAnotherGateway(t *testing.T) {
	s, n := newOverdrawn(t)
	s.call("a", n+1, n+2, n+3)
	s.bounce(0)
	s.passLed(defaults.Router.TickEvery.Get())
	s.wantAttempts(fmt.Sprintf("0/0@1[%d]", n+1))
	s.answerLatest(n+1, grid.Taken, grid.OnwardWait{})
	s.wantAttempts(fmt.Sprintf("0/0@1[%d %d]", n+2, n+3))
}

func TestEarlyCallsWaitAtTheGatewayForAsLongAsInTheirGroup(t *testing.T) {
	s, n := newOverdrawn(t)
	s.call("a", n+1, n+2)
	attempts := s.bounce(grid.MaxGapWait - 100*time.Millisecond)
	if s.wantOutcomes(""); attempts[n+1] > 30 || attempts[n+2] != 1 {
		t.Errorf("the attempts were %v", attempts)
	}
	s.bounce(time.Second)
	s.wantOutcomes(fmt.Sprintf("%d:gap %d:gap", n+2, n+1))
}

func TestNoCallIsParkedForANumberThatItsClientHasAcknowledged(t *testing.T) {
	s, n := newOverdrawn(t)
	s.callWith(Call{Number: n + 1, Received: n})
	s.bounce(0)
	s.wantOutcomes(fmt.Sprint(n+1, ":gap"))
}

// The Go client can't reuse the number before that.
func TestParkedCallsEndWithOneThatItsGroupRefuses(t *testing.T) {
	s, n := newOverdrawn(t)
	s.avoided("a", n)
	s.call("a", n+1, n+2)
	s.bounce(0)
	s.answerLatest(n, grid.Overloaded, inGroupOne)
	s.wantOutcomes(fmt.Sprintf("%d:overloaded %d:overloaded %d:overloaded", n+1, n+2, n))
	s.wantAttempts("")
}

// H550.
func TestAFloodJustBelowAHighNumberMakesNoQueueLong(t *testing.T) {
	s := newBacklog(t)
	s.callWith(Call{Number: 1000, Patience: time.Hour})
	a, before := s.resolver.byAddress["a"], 0
	for n := uint64(10); n < 1000; n++ {
		if n%10 == 0 {
			s.passLed(50 * time.Millisecond)
		}
		if s.callWith(Call{Number: n, Patience: time.Hour}); n == 400 {
			before = a.backlog()
		}
	}
	if s.wantOutcomes(""); a.backlog() > before {
		t.Errorf("after two seconds the queue has grown from %d to %d", before, a.backlog())
	}
}

func TestAwaitedCallsOutlastTheirGroupsRefusalAndThenGoInGrowingStrides(t *testing.T) {
	s, n := newOverdrawn(t)
	for number := n + 20; number > n; number-- {
		s.call("a", number)
	}
	s.bounce(0)
	s.avoided("a", n)
	crowded := grid.OnwardWait{Group: 1, Crowded: 1 << 1}
	s.answerLatest(n, grid.Overloaded, crowded)
	s.passLed(defaults.Router.TickEvery.Get())
	var strides []int
	for sent := s.take(grid.FrameCalls); len(sent) > 0; sent = s.take(grid.FrameCalls) {
		calls := s.decode(sent[0].frame)
		for _, c := range calls {
			s.answerLatest(c.Number, grid.Taken, crowded)
		}
		strides = append(strides, len(calls))
	}
	if s.wantOutcomes(""); fmt.Sprint(strides) != "[1 1 3 7 9]" {
		t.Errorf("the strides were %v", strides)
	}
}

// They would fill the queue in which that one needs room, and then only wait for it in their group.
func TestNoCallIsSentAheadOfAParkedOneThoughThoseBetweenHaveBeenTaken(t *testing.T) {
	s, n := newOverdrawn(t)
	s.avoided("a", n+2)
	s.answerLatest(n+2, grid.Taken, grid.OnwardWait{})
	s.call("a", n+1)
	s.bounce(0)
	s.call("a", n+3)
	s.passLed(defaults.Router.TickEvery.Get())
	s.wantAttempts(fmt.Sprintf("0/0@1[%d]", n+1))
	s.answerLatest(n+1, grid.Replied, grid.OnwardWait{})
	s.wantAttempts(fmt.Sprintf("0/0@1[%d]", n+3))
}

// H1222. The service does 100 calls a second.
func TestAFloodBelowAHighNumberLeavesRoomForAnotherSubjectsNewCalls(t *testing.T) {
	s := newBacklog(t)
	s.acknowledge(0, grid.Replied, long, 3, 4)
	const sessions = 30
	for i := range uint64(sessions) {
		s.callWith(Call{Session: grid.SessionID{0, 1 + i}, Number: 1000, Patience: time.Hour})
	}
	said := map[outcome.Code]int{}
	var mailbox []grid.ClientCall
	for step, n := uint64(0), uint64(0); step < 800; step++ {
		for end := n + 4; n < end; n++ {
			s.callWith(Call{Session: grid.SessionID{0, 1 + n%sessions}, Number: 1 + n/sessions, Patience: time.Hour})
		}
		if step == 600 {
			clear(said) // what was let in before the overload has run
		}
		if step%10 == 0 {
			other := Call{Address: []byte("a"), Method: []byte("m"), Session: grid.SessionID{1 << 32, step}, Number: 1, Timeout: time.Minute}
			s.Call([]Call{other}, func(o Outcome) { said[o.Code]++ })
		}
		s.pass(10 * time.Millisecond)
		for _, f := range s.take(grid.FrameCalls) {
			mailbox = append(mailbox, s.decode(f.frame)...)
		}
		if len(mailbox) > 0 {
			a := grid.Answer{Service: 'a', Session: mailbox[0].Session, Number: mailbox[0].Number, Route: home, Wait: time.Duration(len(mailbox)) * 10 * time.Millisecond}
			mailbox = mailbox[1:]
			s.receive(node(0, 0), a.Append([]byte{byte(grid.FrameAnswers)}))
		}
	}
	if said[outcome.Overloaded] > 0 || said[outcome.Replied] < 15 {
		t.Errorf("its last 20 calls were told %v", said)
	}
}
