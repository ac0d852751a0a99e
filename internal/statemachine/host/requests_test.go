package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/outside"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/machine"
)

func fetch(h sandbox.Host, once bool) error {
	r := outside.Request{URL: "http://server/", AtMostOnce: once}
	return h.Call([]byte(sandbox.OutsideAddress), r.Encode(), nil, []byte("done"), []byte("context"), 0)
}

// fetches has a make some requests, and returns their offers. Their outcomes go to ran, unless their handler fails.
func (g *bench) fetches(n int, once bool, failure *error) []outside.Instruction {
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		if m.Kind == sandbox.KindOutcome && *failure == nil {
			g.ran = append(g.ran, fmt.Sprintf("%d %q %.8s %s", m.Status, m.Response, m.Body, m.Context))
		}
		for i := 0; i < n && err == nil && m.Kind == sandbox.KindCall; i++ {
			err = fetch(h, once)
		}
		if m.Kind == sandbox.KindOutcome {
			return *failure
		}
		return err
	}
	g.client(1, g.now, "fetch")
	return g.takeInstructions(outside.Offer)
}

func (g *bench) takeInstructions(verb outside.Verb) (taken []outside.Instruction) {
	for _, i := range g.instructions {
		if i.Verb == verb {
			taken = append(taken, i)
		}
	}
	g.instructions = nil
	return taken
}

func (g *bench) report(news outside.News, claim uint64, outcome []byte, offers ...outside.Instruction) {
	var reports []byte
	for _, i := range offers {
		r := outside.Report{News: news, Subject: i.Subject}
		r.Claim = claim
		reports = wire.Bytes(reports, append(r.AppendHead(nil, i.Service), outcome...))
	}
	g.apply(machine.Inputs{}.Calls(reports))
}

// reviews lets so many pass.
func (g *bench) reviews(n int) {
	for range n {
		g.wait(defaults.Egress.ReviewEvery.Get() + defaults.Host.SweepGrain.Get())
		g.wait(0)
	}
}

func TestAnOutageOfItsGroupCostsAClaimedRequestOneReview(t *testing.T) {
	g := newBench(t)
	offers := g.fetches(2, true, new(error))
	g.report(outside.Working, 7, nil, offers...)
	g.expect(len(g.takeInstructions(outside.Grant)), "2")
	g.restart()
	g.wait(time.Hour)
	g.report(outside.Working, 8, nil, offers...)
	g.expect(len(g.takeInstructions(outside.Revoke)), "2")
	g.report(outside.Answered, 7, outside.JoinOutcome(outside.ResponseHead("head"), "body"), offers[0], offers[0])
	g.expect(g.ran, `[0 "head" body context]`)
	g.reviews(defaults.Egress.ClaimSilences.Get())
	g.expect(g.ran[1:], `[3 "" the gate context]`)
	s := g.host.rows[a].service
	g.expect(len(g.takeInstructions(outside.Offer))+s.requests.Len()+s.account.Held(budgets.Calls), "0")
}

// A reject would say that the server has seen nothing, and the silent gateway may have sent it.
func TestARequestThatASilentGatewayMayHaveSentIsLostAndNotRejected(t *testing.T) {
	g := newBench(t)
	g.fetches(1, false, new(error))
	g.reviews(defaults.Egress.OfferSilences.Get())
	again := g.takeInstructions(outside.Offer)
	g.expect(len(again), "1")
	g.report(outside.Unsent, 0, outside.JoinOutcome(nil, "no route"), again...)
	g.expect(g.ran, `[3 "" no route context]`)
}

func TestAFailedHandlerGetsItsResponseAgainAfterARestart(t *testing.T) {
	g, failure := newBench(t), error(sandbox.ErrTrap)
	g.report(outside.Answered, 0, outside.JoinOutcome(outside.ResponseHead("head"), "body"), g.fetches(1, false, &failure)...)
	g.restart()
	failure = nil
	g.reviews(5)
	g.expect(g.ran, `[0 "head" body context]`)
	g.expect(len(g.takeInstructions(outside.Offer)), "0")
}

// A call's callee is told to send no more large replies. A server can't be.
func TestLargeResponsesStayWithTheirGatewayWhileFailedHandlersKeepTooMuch(t *testing.T) {
	defer defaults.Host.StoredBytes.Set(defaults.Host.StoredBytes.Get())
	defaults.Host.StoredBytes.Set(1 << 20)
	g, failure := newBench(t), error(sandbox.ErrTrap)
	offers, large := g.fetches(20, false, &failure), outside.JoinOutcome(nil, make([]byte, 1<<18))
	for _, offer := range offers {
		g.report(outside.Answered, 0, large, offer)
	}
	g.expect(len(g.takeInstructions(outside.Ack)), "4")
	failure = nil
	g.reviews(1)
	for _, offer := range offers {
		g.report(outside.Answered, 0, large, offer)
	}
	g.expect(len(g.ran), "20")
}

func TestAServiceThatCannotRunKeepsFewOfItsGatewaysSignsOfLife(t *testing.T) {
	defer defaults.Host.WaitingBytes.Set(defaults.Host.WaitingBytes.Get())
	defaults.Host.WaitingBytes.Set(1 << 20)
	g := newBench(t)
	offers, s := g.fetches(1000, false, new(error)), g.host.rows[a].service
	s.restUntil = g.now.Add(time.Minute)
	for range 50 {
		g.report(outside.Working, 0, nil, offers...)
	}
	if s.mail.Bytes() > 1<<20 || len(g.host.overflows) > 0 {
		t.Errorf("its mailbox has %d bytes, and there are %d overflows", s.mail.Bytes(), len(g.host.overflows))
	}
	g.report(outside.Answered, 0, outside.JoinOutcome(nil, "body"), offers...)
	for range 1000 {
		g.wait(100 * time.Millisecond)
	}
	g.expect(len(g.ran), "1000")
}

func TestADestroyedInstancesRequestIsSentAndItsOutcomeIgnored(t *testing.T) {
	g := newClassBench(t)
	g.do("k", func(h sandbox.Host, _ *sandbox.Message) error { return fetch(h, false) })
	offers := g.takeInstructions(outside.Offer)
	g.expect(g.inspect("c@k").Calls.Items[0].Callee, sandbox.OutsideAddress)
	g.do("k", func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindOutcome {
			t.Error("the new instance has had the old one's outcome")
		}
		return h.(sandbox.Destroyer).Destroy()
	})
	g.reviews(2)
	g.expect(len(g.takeInstructions(outside.Offer)), "1")
	g.report(outside.Answered, 0, outside.JoinOutcome(nil, "body"), offers...)
	s := g.host.rows[partition].service
	g.expect(s.requests.Len()+s.account.HoldingOf("k").Bytes, "0")
}

func TestARequestWithABadHeadIsNotMade(t *testing.T) {
	g := newBench(t)
	whole := (&outside.Request{URL: "http://server/", Headers: []outside.Header{{Name: "a", Value: "b"}}}).Encode()
	heads := [][]byte{append([]byte{2}, whole[1:]...), (&outside.Request{URL: string(make([]byte, outside.MaxHeadBytes))}).Encode()}
	for cut := range whole {
		heads = append(heads, whole[:cut])
	}
	for i, head := range heads {
		g.handler = func(h sandbox.Host, _ *sandbox.Message) error {
			return h.Call([]byte(sandbox.OutsideAddress), head, nil, nil, nil, 0)
		}
		if told := g.client(uint64(i+1), g.now, "fetch"); len(g.instructions) > 0 {
			t.Fatalf("%q was offered, and the client told: %s", head, told)
		}
	}
}
