package host

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/machine"
)

func (g *bench) hearOfBacklog(wait time.Duration) {
	g.stream(1, (&grid.Message{Kind: grid.KindBacklog, To: a, Epoch: 1, From: far, Backlog: grid.Backlog{Wait: wait}}).Append(nil))
}

// withTwoClientsHeld returns a group in which a has 2,000 unanswered calls to a service with a backlog, and its clients'
// calls 11 and 12 wait.
func withTwoClientsHeld(t *testing.T) *bench {
	g := newBench(t)
	for n := range uint64(10) {
		g.client(n+1, g.now, "ask")
	}
	g.hearOfBacklog(5 * time.Second)
	g.expect(g.client(11, g.now, "set"), "")
	g.expect(g.client(12, g.now, "set"), "")
	return g
}

func TestACallerFinishesCallsBeforeItBeginsMore(t *testing.T) {
	g := withTwoClientsHeld(t)
	g.restart()
	g.wait(time.Millisecond)
	g.expect(g.told(), "")
	g.expectServed()

	var outcomes [][]byte
	for n := range uint64(1000) {
		m := grid.Message{Kind: grid.KindOutcome, To: a, Epoch: 1, From: far, Number: n + 1, Backlog: grid.Backlog{Wait: time.Second}}
		outcomes = append(outcomes, m.Append(nil))
	}
	g.stream(1, outcomes...)
	g.expect(g.told(), "11 replied 10, 12 replied 11")
}

func TestACalleeThatFallsSilentHoldsNoClientsForLong(t *testing.T) {
	g := withTwoClientsHeld(t)
	g.wait(defaults.Host.NoticeTTL.Get())
	g.expect(g.told(), "11 replied 10, 12 replied 11")
}

// The callee has put its replies to a off, and goes on telling b of a backlog that others have caused.
func TestALastingBacklogStillLetsAClientInEachSecond(t *testing.T) {
	g := withTwoClientsHeld(t)
	news := grid.Message{Kind: grid.KindOutcome, To: b, Epoch: 1, From: far, Number: 1, Backlog: grid.Backlog{Wait: time.Second}}
	for _, want := range []string{"", "11 replied 10", "", "12 replied 11"} {
		g.restart()
		g.now = g.now.Add(time.Second / 2)
		g.stream(1, news.Append(nil))
		g.expect(g.told(), want)
	}
}

// Its 2,000 calls are to a group that is down, and another service keeps its own mailbox long.
func TestAFloodedServiceWithStuckCallsStillLetsAClientInEachSecond(t *testing.T) {
	g := newBench(t)
	for n := range uint64(10) {
		g.client(n+1, g.now, "ask")
	}
	g.flood(a)
	g.wait(300 * time.Millisecond)
	g.expect(g.client(11, g.now, "set"), "")
	for range 100 {
		g.wait(10 * time.Millisecond)
	}
	g.expect(g.host.rows[a].service.longWait() > 0 && strings.HasPrefix(g.told(), "11 replied"), "true")
}

func TestStuckCallsAndAFloodedNeighbourDoNotKeepAServicesClientsWaiting(t *testing.T) {
	g := newBench(t)
	g.client(1, g.now, "set")
	g.flood(b)
	g.wait(defaults.Host.Stalled.Get()) // and group 1 has acknowledged nothing
	for n := uint64(2); n < 20; n++ {
		g.expect(g.client(n, g.now, "ask"), fmt.Sprint(n, " replied ", n-1))
	}
}

func TestABacklogIsReportedOnlyOnceItHasStood(t *testing.T) {
	g := newBench(t)
	g.flood(a)
	g.expect(g.sent[0].Backlog, fmt.Sprint(grid.Backlog{}))
	for range 100 {
		g.wait(3 * time.Millisecond)
	}
	left := time.Duration(g.host.rows[a].service.mail.Services.Len()) * time.Millisecond
	if wait := g.sent[len(g.sent)-1].Backlog.Wait; wait < left/2 || wait > 2*left {
		t.Errorf("with %v of work waiting, it reports %v", left, wait)
	}
}

func TestACallThatWouldWaitTooLongIsRefusedInItsHandler(t *testing.T) {
	for _, c := range []struct {
		wait, allowed time.Duration
		refused       bool
	}{{time.Second, 0, false}, {time.Minute, 0, true}, {time.Second, time.Second, true}, {time.Second, 3 * time.Second, false}} {
		g := newBench(t)
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			by := int64(0)
			if c.allowed != 0 {
				by = m.Now + int64(c.allowed)
			}
			if err := h.Call([]byte("far"), []byte("x"), nil, nil, nil, by); errors.Is(err, sandbox.ErrNoRoom) != c.refused {
				t.Errorf("%+v: got %v", c, err)
			}
			return nil
		}
		g.hearOfBacklog(c.wait)
		g.expect(g.client(1, g.now, "x"), "1 replied")
	}
}

// The callee's wait is 200 ms, and each call adds 10 ms. Half of the calls' time is 500 ms.
func TestAFloodOfCallsWithDeadlinesIsSentAsFastAsItIsServed(t *testing.T) {
	g, sent := newBench(t), 0
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if h.Call([]byte("far"), []byte("x"), nil, nil, nil, m.Now+int64(time.Second)) == nil {
			sent++
		}
		return nil
	}
	news := grid.Message{Kind: grid.KindBacklog, To: a, Epoch: 1, From: far, Backlog: grid.Backlog{Wait: 200 * time.Millisecond, Each: 10 * time.Millisecond}}
	began := g.now
	for n := range uint64(1000) {
		if n%100 == 99 {
			g.restart()
		}
		g.now = g.now.Add(time.Millisecond)
		g.stream(1, news.Append(nil))
		g.client(n+1, g.now, "x")
	}
	if want := 30 + int(g.now.Sub(began)/(10*time.Millisecond)); sent < want-2 || sent > want+2 {
		t.Errorf("%d calls were sent, not about %d", sent, want)
	}
}

func TestExpiredCallsDoNotEachWaitForAClientsCall(t *testing.T) {
	g := newBench(t)
	var clients []byte
	var expired [][]byte
	for n := range uint64(200) {
		clients = wire.Bytes(clients, (&grid.ClientCall{To: a, Epoch: 1, Number: n + 1, FirstSent: g.now, Method: []byte("slow")}).Append(nil))
		expired = append(expired, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: far, Number: n + 1, Deadline: 1, Method: []byte("slow")}).Append(nil))
	}
	g.apply(machine.Inputs{}.Calls(clients))
	s := g.host.rows[a].service
	for g.stream(1, expired...); s.mail.Services.Len() > 0; {
		g.wait(time.Millisecond)
	}
	if ran := 200 - s.mail.Clients.Len(); ran > 20 {
		t.Errorf("%d clients' calls ran before the expired calls had been rejected", ran)
	}
}

func TestBacklogsDrainTogether(t *testing.T) {
	g := newBench(t)
	var calls [][]byte
	for n := range uint64(1000) {
		calls = append(calls, call(a, n+1, 0, "slow"))
	}
	for n := range uint64(100) {
		calls = append(calls, call(b, 2000+n, 0, "slow"))
	}
	long, short := g.host.rows[a].service, g.host.rows[b].service
	for g.stream(1, calls...); short.mail.Services.Len() > 0; {
		g.wait(time.Millisecond)
	}
	if ran := 1000 - long.mail.Services.Len(); ran < 100 || ran > 300 {
		t.Errorf("while the short backlog ran 100 calls, the long one ran %d", ran)
	}
}

func TestAServiceThatFillsAStreamWaitsForIt(t *testing.T) {
	g := newBench(t)
	var calls [][]byte
	for n := range uint64(6) {
		calls = append(calls, call(a, n+1, n, "large"))
	}
	g.stream(1, calls...)
	g.restart()
	g.stream(1, call(b, 7, 0, "set"))
	waiting := g.host.rows[a].service.mail.Services.Len
	g.expect(fmt.Sprint(len(g.sent), waiting(), g.sent[2].From), fmt.Sprint(3, 3, b))
	g.apply(machine.Inputs{}.Ack(1, 1))
	g.expect(fmt.Sprint(len(g.sent), waiting()), "4 2")
	g.wait(defaults.Host.Stalled.Get()) // a group that is down holds up nobody
	g.expect(waiting(), "0")
	g.acknowledgeAll(1)
	g.expect(len(g.sent), "7")
}

// These messages are forwarded like the mailbox of a service that has just left.
func TestForwardedMessagesDoNotDelayANeighboursCalls(t *testing.T) {
	g := newBench(t)
	for n := range uint64(100) {
		m := grid.Message{Kind: grid.KindCall, To: far, Epoch: 1, From: b, Number: n + 1, Body: make([]byte, grid.MaxBodyBytes)}
		g.stream(2, m.Append(nil))
	}
	g.stream(1, call(b, 1, 0, "set"))
	g.expect(fmt.Sprint(len(g.sent), g.sent[len(g.sent)-1].Kind), fmt.Sprint(3, grid.KindOutcome))

	// Nor is the neighbour refused a large reply, though the backlog is beyond the limit for those.
	g.stream(1, call(b, 2, 1, "large"))
	g.restart()
	g.acknowledgeAll(1)
	g.expect(len(g.sent), "102")
	if i := slices.IndexFunc(g.sent, func(m grid.Message) bool {
		return m.From == b && m.Number == 2 && m.To == far && m.Kind == grid.KindOutcome
	}); i > 4 || g.sent[i].Status != grid.Replied {
		t.Errorf("its reply came after %d messages, as %v", i, g.sent[i].Status)
	}
}

func TestTheLoadNamesAServiceThatHoldsItsClients(t *testing.T) {
	g := withTwoClientsHeld(t)
	g.wait(500 * time.Millisecond)
	waits := g.host.describeLoad(new(control.LoadQuestion)).LongWaits
	if len(waits) != 1 || waits[0].Address != g.host.rows[a].Address || waits[0].Calls != 2 || waits[0].Nanos < int64(500*time.Millisecond) {
		t.Errorf("the long waits are %v", waits)
	}
}
