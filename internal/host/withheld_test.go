package host

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/diskspace"
	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/knownbug"
	"meridian/internal/sandbox"
	"meridian/internal/wire"
)

func replyFor(number uint64) []byte { return bytes.Repeat([]byte{byte(number)}, grid.MaxBodyBytes) }

var farHasNoRoom = (&grid.Message{Kind: grid.KindNoRoom, To: a, Epoch: 1, From: far}).Append(nil)

// withTickets has a put off its replies to so many of far's calls, while far has no room. The function that it returns has a service of
// group 2 bring one: a large one, or with the method "small" an empty one.
func withTickets(t *testing.T, tickets uint64) (g *bench, bring func(ticket uint64, method string)) {
	g = newBench(t)
	g.farIsUp = true
	g.rows(&control.Row{Service: 4, Address: "other", Owner: 2, Epoch: 1})
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		r := wire.Read(m.Body)
		switch ticket := r.Uint(); string(m.Method) {
		case "defer":
			_, err = h.Defer()
		case "small":
			err = h.ReplyTo(ticket, nil)
		case "large":
			err = h.ReplyTo(ticket, replyFor(ticket))
		}
		return err
	}
	for n := range tickets {
		g.stream(1, farHasNoRoom, call(a, n+1, n, "defer"))
	}
	number := uint64(1000)
	return g, func(ticket uint64, method string) {
		number++
		g.stream(1, farHasNoRoom)
		g.stream(2, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: 4, Number: number, Method: []byte(method), Body: wire.Uint(nil, ticket)}).Append(nil))
		g.wait(10 * time.Millisecond)
		g.acknowledgeAll(2)
	}
}

func (g *bench) passWithoutRoom(d time.Duration) {
	for range d / (500 * time.Millisecond) {
		g.stream(1, farHasNoRoom)
		g.stayUp(500 * time.Millisecond)
		g.acknowledgeAll(2)
	}
}

// expectLargeReplies checks all the outcomes that far has been sent, once it has had room.
func (g *bench) expectLargeReplies(numbers ...uint64) {
	g.t.Helper()
	for range 500 {
		g.wait(10 * time.Millisecond)
	}
	var got []uint64
	for _, m := range g.sent {
		if m.Kind == grid.KindOutcome && m.To == far {
			g.expect(fmt.Sprint(m.Status == grid.Replied, bytes.Equal(m.Body, replyFor(m.Number))), "true true")
			got = append(got, m.Number)
		}
	}
	g.expect(got, fmt.Sprint(numbers))
	g.expect(g.host.rows[a].service.tickets.len(), "0")
}

func TestAWithheldReplyIsSentOnceAndUnchanged(t *testing.T) {
	lower(t, &defaults.Move.SmallBytes, 1<<30) // for the freeze
	deleted := &control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true}
	for name, meanwhile := range map[string]func(*bench){
		"a long wait": func(g *bench) { g.passWithoutRoom(3 * grid.MaxReplyWait) },
		"a restart":   (*bench).restart,
		"a freeze":    func(g *bench) { thaw := g.freezeA(); g.restart(); thaw() },
		"an inquiry":  func(g *bench) { g.stream(1, inquiry(1, 2)) },
		"a delete":    func(g *bench) { g.rows(deleted); g.passWithoutRoom(time.Minute); g.restart() },
		"a delete on full disks": func(g *bench) {
			g.grant(diskspace.SmallOutcome, -1)
			g.rows(deleted)
			g.passWithoutRoom(time.Minute)
			g.expect(g.host.rows[a].service.stripped, "true")
			g.grant(diskspace.Growth, 1<<30)
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, bring := withTickets(t, 2)
			bring(2, "large")
			bring(1, "large")
			bring(1, "small")
			g.expect(g.outcomes(), "[1001:replied 1002:replied 1003:rejected]")
			meanwhile(g)
			g.passWithoutRoom(5 * time.Second)
			g.expect(g.outcomes(), "[]")
			g.expectLargeReplies(1, 2)
		})
	}
}

func TestAWithheldReplyIsFoundAfterItsCopyHasMoved(t *testing.T) {
	g, bring := withTickets(t, 3)
	bring(1, "large")
	bring(2, "small")
	bring(3, "large")
	g.stream(1, (&grid.Message{Kind: grid.KindLacks, To: a, Epoch: 1, From: far, Number: 3, Body: []byte{3, 1, 3}}).Append(nil))
	g.passWithoutRoom(time.Second)
	c, _ := g.host.rows[a].service.callers.get(callerID(far))
	third, _ := g.host.rows[a].service.tickets.get(3)
	g.expect(fmt.Sprint(c.next, third.withheld.place), "2 1")
	g.restart()
	g.sent = nil
	g.expectLargeReplies(1, 3)
}

// Its handler may be the one that leads to a call back.
func TestAGroupAnswersTheRollWhileItWithholdsAReply(t *testing.T) {
	g, bring := withTickets(t, 1)
	bring(1, "large")
	g.expect(g.host.holdsUp(), "false")
	g.passWithoutRoom(2 * time.Second)
	g.expect(g.host.holdsUp(), "true")
	g.expectLargeReplies(1)
	g.acknowledgeAll(2)
	g.expect(g.host.holdsUp(), "false")
}

func TestWithheldRepliesAreBounded(t *testing.T) {
	lower(t, &defaults.Host.MaxSavedBytes, 3<<20)
	for withheld, spare := range map[int]int64{0: -1, 2: 1 << 30} {
		g, bring := withTickets(t, 4)
		g.grant(diskspace.Growth, spare)
		for ticket := range uint64(4) {
			bring(ticket+1, "large")
		}
		g.expect(len(g.host.rows[a].service.withheld), fmt.Sprint(withheld))
		g.expectLargeReplies(1, 2, 3, 4)
	}
}

func TestACallerDoesNotWaitThoughItsCalleeCanWithholdNoMore(t *testing.T) {
	if knownbug.Open(t, "S295", `the last call has not been answered`) {
		return
	}
	lower(t, &defaults.Host.MaxSavedBytes, 3<<20)
	g, bring := withTickets(t, 4)
	for ticket := range uint64(4) {
		bring(ticket+1, "large")
	}
	if g.passWithoutRoom(30 * time.Second); !slices.Contains(g.outcomes(), "1004:replied") {
		t.Error("the last call has not been answered in 30 s")
	}
}
