package router

import (
	"math/rand/v2"
	"testing"

	"meridian/internal/grid"
)

// The heap of held calls stands in for a walk along the queue, and must find what that would.
func TestTheFirstHeldCallIsTheFirstInTheQueueInAnyOrderOfNumbers(t *testing.T) {
	s, random := newScript(t), rand.New(rand.NewPCG(1, 2))
	s.Lost(node(0, 0))
	s.pass(0)
	a := s.byAddress["a"]
	for range 5000 {
		in := Call{Address: []byte("a"), Method: []byte("m"), Session: grid.SessionID{random.Uint64N(4)}, Number: 1 + random.Uint64N(100), Timeout: scriptTimeout}
		s.accept(&in, func(Outcome) {})
		c := s.flows[flowID{a, in.Session}].call(in.Number)
		switch random.IntN(4) {
		case 0:
			s.finish(c, Outcome{})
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
