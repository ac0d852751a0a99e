package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/grid"
	"meridian/internal/sandbox"
	"meridian/internal/store"
)

func callHaving(number, received uint64) []byte {
	m := grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: far, Number: number, After: number - 1, Received: received, Method: []byte("set"), Body: fmt.Append(nil, number)}
	return m.Append(nil)
}

func (g *bench) expectGiven(copies int64) {
	g.t.Helper()
	g.restart()
	s, sum := g.host.rows[a].service, store.Sum{}
	g.store.Scan(s.space, []byte{tagGiven}, []byte{tagGiven + 1}, func(key, value []byte) bool {
		sum = sum.Plus(store.SumOf(key, value))
		return true
	})
	g.expect(fmt.Sprint(sum.Keys, sum.Bytes), fmt.Sprint(copies, s.givenBytes))
}

func TestACalleeKeepsAnOutcomeUntilItsCallerHasIt(t *testing.T) {
	lower(t, &defaults.Host.GivenOutcomes, 3)
	g := newBench(t)
	g.stream(1, callHaving(1, 0), callHaving(2, 0), callHaving(3, 1))
	g.expectGiven(2)
	g.sent = nil
	g.stream(1, inquiry(2, 3))
	g.expect(fmt.Sprintf("%s %s", g.sent[0].Body, g.sent[1].Body), "1 2")
	g.expect(g.outcomes(), "[2:replied 3:replied]")

	g.stream(1, callHaving(4, 1), callHaving(5, 1))
	g.expectGiven(3)
	g.sent = nil
	g.stream(1, inquiry(2, 3, 4, 5))
	g.expect(g.outcomes(), "[3:replied 4:replied 5:replied 2:lost]")

	g.stream(1, (&grid.Message{Kind: grid.KindForget, To: a, Epoch: 1, From: far, Number: 5}).Append(nil))
	g.expectGiven(0)
	g.expect(g.host.rows[a].service.callers.len(), "0")
	g.expect(g.ran, "[a:1 a:2 a:3 a:4 a:5]")
}

// The outcomes come out of order, and calls to b lie between those to far.
func TestACallSaysWhichOutcomesItsCallerHasHad(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Self == "a" {
			_ = h.Call([]byte("far"), []byte("get"), nil, nil, nil, 0)
			_ = h.Call([]byte("b"), []byte("get"), nil, nil, nil, 0)
		}
		return h.Reply(nil)
	}
	for i, step := range []struct{ ends, received uint64 }{{0, 0}, {0, 0}, {3, 0}, {1, 4}, {5, 6}} {
		g.stream(1, outcomeFromFar(step.ends, grid.Replied, nil))
		g.restart()
		g.client(uint64(i+1), g.now, "ask")
		g.wait(time.Millisecond)
		g.expect(g.sent[len(g.sent)-1].Received, fmt.Sprint(step.received))
	}
}

func TestAHandlerThatIsCutShortBringsNoDroppedCopyBack(t *testing.T) {
	lower(t, &defaults.Host.Crowd, 0)
	g, cut := newBench(t), false
	g.host.env.Event = func(name string) { cut = cut || name == "trial cut short" }
	g.stream(1, callHaving(1, 0), callHaving(2, 0))
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
		if !cut {
			return sandbox.ErrOutOfFuel
		}
		return h.Reply(nil)
	}
	g.host.slowUntil = g.now.Add(time.Minute)
	g.stream(1, callHaving(3, 2))
	g.passSeconds(5 * time.Second)
	g.expect(cut, "true")
	g.expectGiven(1)
	g.expectShelvesCounted()
}

// The inquiry rejects call 2, so the caller's record has to stay for ever.
func TestTheCopiesForACallerWhoseCallsWereSkippedAreFreed(t *testing.T) {
	g := newBench(t)
	consent := func() {
		g.sent = nil
		g.acknowledgeAll(1)
		g.passSeconds(2 * defaults.Host.ForgetAfter.Get())
		for _, m := range g.sent {
			if m.Kind == grid.KindMayForget {
				g.stream(1, (&grid.Message{Kind: grid.KindForget, To: a, Epoch: 1, From: far, Number: m.Number}).Append(nil))
			}
		}
	}
	g.stream(1, callHaving(1, 0), inquiry(1, 2))
	g.expectGiven(1)
	consent()
	g.expectGiven(0)
	g.stream(1, callHaving(3, 2))
	g.expectGiven(1)
	consent()
	g.expectGiven(0)
	consent()
	g.expect(len(g.sent), "0")
	g.stream(1, callHaving(2, 0))
	g.expect(g.ran, "[a:1 a:3]")
}
