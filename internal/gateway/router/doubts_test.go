package router

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/testing/knownbug"
)

// floodOthers has other sessions call "a", which answers none, until they are refused.
func (s *script) floodOthers() {
	s.callWith(Call{Session: grid.SessionID{99}, Number: 1})
	s.acknowledge(0, grid.Replied, long, 1)
	for n := uint64(1); len(s.outcomes) == 0; n++ {
		if n%10 == 0 {
			s.passLed(50 * time.Millisecond)
		}
		s.callWith(Call{Session: grid.SessionID{100 + n}, Number: 1})
	}
	s.wantOutcomes("1:overloaded")
}

func newTimedOut(t *testing.T) *script {
	s := newScript(t)
	s.call("a", 2, 3, 4)
	s.acknowledge(0, grid.Taken, short, 2, 3, 4)
	s.passLed(scriptTimeout + time.Second)
	s.wantOutcomes("2:timeout 3:timeout 4:timeout")
	return s
}

// S1221.
func TestResendsOfCallsThatTimedOutAreNotRefusedInAnOverload(t *testing.T) {
	s := newTimedOut(t)
	s.floodOthers()
	s.call("a", 2, 3, 4, 5)
	s.wantOutcomes("5:overloaded")
}

func TestCallsThatTimedOutAreForgotten(t *testing.T) {
	s := newTimedOut(t)
	s.passLed(2 * defaults.Router.OverloadMemory.Get())
	if d := s.tracker.doubts; len(d.recent)+len(d.older) > 0 {
		t.Errorf("it has %v", d)
	}
}

func TestACallThatRunsOutOfTimeUnsentEarnsNoPlace(t *testing.T) {
	s := newBacklog(t)
	var said outcome.Code
	s.Call([]Call{{Address: []byte("a"), Method: []byte("m"), Number: 10, Timeout: 50 * time.Millisecond}}, func(o Outcome) { said = o.Code })
	s.passLed(100 * time.Millisecond)
	if said != outcome.Overloaded || s.tracker.leftInDoubt(flowID{service: s.resolver.byAddress["a"]}, 10) {
		t.Errorf("it was told %v, and the doubts are %v", said, s.tracker.doubts)
	}
}

// The first attempt went through another gateway.
func TestAnUnmarkedResendIsNotRefusedByAnotherGateway(t *testing.T) {
	if knownbug.Open(t, "S1221", `outcomes "2:overloaded"`) {
		return
	}
	s := newScript(t)
	s.floodOthers()
	s.callWith(Call{Number: 2, FirstSent: s.Now().Add(-scriptTimeout)})
	s.wantOutcomes("")
}
