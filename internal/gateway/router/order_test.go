package router

import (
	"math/rand/v2"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// The heap of held calls stands in for a walk along the queue, and must find what that would.
func TestTheFirstHeldCallIsTheFirstInTheQueueInAnyOrderOfNumbers(t *testing.T) {
	s, random := newScript(t), rand.New(rand.NewPCG(1, 2))
	s.Lost(node(0, 0))
	s.pass(0)
	a := s.resolver.byAddress["a"]
	for range 5000 {
		in := Call{Address: []byte("a"), Method: []byte("m"), Session: grid.SessionID{random.Uint64N(4)}, Number: 1 + random.Uint64N(100), Timeout: scriptTimeout}
		s.tracker.accept(&in, func(Outcome) {})
		c := a.flows.find(in.Session).call(in.Number)
		switch random.IntN(4) {
		case 0:
			s.tracker.finish(c, Outcome{})
		case 1:
			a.setState(c, taken)
		case 2:
			a.setState(c, held)
		}
		first := a.calls.first
		for first != nil && first.state != held {
			first = first.links[byArrival].next
		}
		if first == nil && len(a.held) > 0 || first != nil && first != a.firstHeld() {
			t.Fatalf("the first held call is %+v", first)
		}
	}
}

// The gateway charges each waiter for the bytes that it brought.
func TestAResendWithoutTheBodyDoesNotKeepTheBodyInTheRouter(t *testing.T) {
	s := newScript(t)
	call := Call{Address: []byte("a"), Method: []byte("m"), Body: make([]byte, 1000), Number: 2, Timeout: time.Second}
	s.Call([]Call{call}, func(Outcome) {})
	s.call("a", 2)
	s.passLed(2 * time.Second)
	s.wantOutcomes("2:timeout")
}

func TestAnAddressThatNobodyWaitsForIsNotLookedUp(t *testing.T) {
	s := newScript(t)
	s.resolver.lookups.running = defaults.Router.MaxLookups.Get()
	s.call("nobody", 1)
	s.passLed(2 * scriptTimeout)
	s.resolver.lookups.running = 0
	s.call("a", 2)
	if asked := s.resolved(); len(asked) > 0 || s.resolver.byAddress["nobody"] != nil {
		t.Errorf("groups %v were asked", asked)
	}
}

func TestAGapIsNotReportedToOneWhoCameAfterTheAttempt(t *testing.T) {
	s := newScript(t)
	s.call("a", 3)
	s.call("a", 3)
	s.answer(0, grid.Gap, grid.Route{Owner: 0, Epoch: 1}, 3)
	s.wantOutcomes("3:gap 3:unavailable")
}

func TestAnAcknowledgementPassesAQueueThatStands(t *testing.T) {
	s, route := newScript(t), grid.Route{Owner: 0, Epoch: 1}
	s.call("a", 3)
	for range 2 {
		s.pass(defaults.Router.TickEvery.Get())
		s.answer(0, grid.Busy, route, 3)
	}
	s.attempts()
	s.Call([]Call{{Address: []byte("a"), Number: 2, Received: 2, Timeout: time.Second}}, func(Outcome) {})
	s.pass(0)
	if sent := s.take(grid.FrameCalls); len(sent) != 1 || s.decode(sent[0].frame)[0].Received != 2 {
		t.Errorf("sent %v", sent)
	}
}
