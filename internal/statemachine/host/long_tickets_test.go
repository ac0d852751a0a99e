package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/sessions"
)

// forgetSession does what format 26 did to an idle session that had a plain ticket.
func (g *bench) forgetSession() {
	g.passSeconds(grid.SessionTTL + time.Minute)
	s := g.host.rows[a].service
	g.expect(s.sessions.Len(), "1")
	g.now = g.now.Add(grid.OutcomeTTL)
	s.clock = s.clock.Add(2 * grid.OutcomeTTL)
	s.shift += grid.OutcomeTTL
	s.sessions.Sweep(func(sessions.ID) bool { return false })
	g.expect(s.sessions.Len(), "0")
}

// The client gives up on its call 2, and acknowledges it. Its session is forgotten, and it begins again under the same name.
func TestATicketThatOutlivesItsSessionAnswersNoCallOfTheNext(t *testing.T) {
	for _, newCalls := range []uint64{0, 1, 2} {
		g := newBench(t)
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			if m.Kind == sandbox.KindOutcome {
				return h.ReplyTo(1, []byte("old"))
			} else if string(m.Method) != "relay" {
				return h.Reply([]byte("new"))
			}
			_, _ = h.Defer()
			return h.Call([]byte("far"), []byte("ask"), nil, []byte("heard"), nil, 0)
		}
		g.client(1, g.now, "get")
		g.client(2, g.now, "relay")
		g.host.Deliver((&grid.ClientCall{To: a, Epoch: 1, Number: 2, Received: 2}).Append(nil))
		g.forgetSession()
		g.told()
		for number := range newCalls {
			g.client(number+1, g.now, "get")
		}
		g.stream(1, outcomeFromFar(1, grid.Replied, nil))
		g.expect(g.told(), "")
		g.restart()
		g.expect(g.client(1, g.now, "get"), "1 replied new")
		g.expect(g.client(2, g.now, "get"), "2 replied new")
		g.passSeconds(grid.OutcomeTTL + time.Minute)
		g.expect(g.host.rows[a].service.SavedBytes, "0")
	}
}

// A session's outcomes expire in order, and this client acknowledges none. Group 1 stays down.
func TestATicketThatWaitsLongDoesNotKeepItsServiceFullOfOldOutcomes(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if string(m.Method) != "relay" {
			return h.Reply(make([]byte, grid.MaxBodyBytes))
		}
		_, _ = h.Defer()
		return h.Call([]byte("far"), []byte("ask"), nil, []byte("heard"), nil, 0)
	}
	g.client(1, g.now, "relay")
	next := uint64(2)
	for len(g.client(next, g.now, "get")) > grid.MaxBodyBytes {
		next++
		g.passSeconds(10 * time.Second)
	}
	g.passSeconds(grid.OutcomeTTL + time.Minute)
	if told := g.client(next, g.now, "get"); len(told) < grid.MaxBodyBytes {
		t.Fatalf("all saved outcomes are past their time, and a call was told %q", told)
	}
}

// The new session's call 2 has expired, so a resend of it may be waiting at a gateway. The old reply is not its outcome.
func TestATicketThatOutlivesItsSessionAnswersNoExpiredCallOfTheNext(t *testing.T) {
	g := newBench(t)
	g.handler = relayOr([]byte("new"))
	g.client(1, g.now, "get")
	g.client(2, g.now, "relay")
	g.host.Deliver((&grid.ClientCall{To: a, Epoch: 1, Number: 2, Received: 2}).Append(nil))
	g.forgetSession()
	g.told()
	g.expect(g.client(1, g.now, "get"), "1 replied new")
	g.expect(g.client(2, g.now, "get"), "2 replied new")
	g.passSeconds(grid.OutcomeTTL + time.Minute)
	g.stream(1, outcomeFromFar(1, grid.Replied, nil))
	g.expect(g.told(), "")
}

// Others fill the service with outcomes. Dropping the record of the call that waits would make no room.
func TestOtherSessionsOutcomesDoNotExpireACallThatWaits(t *testing.T) {
	g := newBench(t)
	g.handler = relayOr(make([]byte, grid.MaxBodyBytes))
	sent := g.now
	g.client(1, sent, "relay")
	g.client(2, sent, "relay")
	g.passSeconds(grid.OutcomeTTL - time.Minute)
	for session := uint64(1); g.told() != "1 busy"; session++ {
		g.clientOf(a, session, 1, nil)
		g.wait(100 * time.Millisecond)
	}
	g.passSeconds(2 * time.Minute)
	g.expect(g.client(1, sent, "relay"), "")
	g.stream(1, outcomeFromFar(1, grid.Replied, nil))
	g.expect(g.told(), "1 replied old")
}

// relayOr is a service whose reply to "relay" waits for far. Its other calls get this reply.
func relayOr(reply []byte) func(sandbox.Host, *sandbox.Message) error {
	return func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindOutcome {
			return h.ReplyTo(1, []byte("old"))
		} else if string(m.Method) != "relay" {
			return h.Reply(reply)
		}
		_, _ = h.Defer()
		return h.Call([]byte("far"), []byte("ask"), nil, []byte("heard"), nil, 0)
	}
}
