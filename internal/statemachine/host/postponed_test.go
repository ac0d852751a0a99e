package host

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/testing/knownbug"
)

// askAndFallSilent has far make calls to a for replies of 1 MiB, of which its group acknowledges none. Each adds a byte to a's store.
func askAndFallSilent(t *testing.T, calls uint64, bodyBytes int) *bench {
	g := newBench(t)
	g.rows(&control.Row{Service: 4, Address: "other", Owner: 2, Epoch: 1})
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		switch string(m.Method) {
		case "large":
			old, _ := h.Get([]byte("k"))
			return errors.Join(h.Put([]byte("k"), append(slices.Clone(old), 0)), h.Reply(make([]byte, grid.MaxBodyBytes)))
		case "count":
			count, _ := h.Get([]byte("k"))
			return h.Reply(fmt.Append(nil, len(count)))
		}
		return nil
	}
	for n := range calls {
		m := grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: far, Number: n + 1, After: n, Method: []byte("large"), Body: make([]byte, bodyBytes)}
		g.stream(1, m.Append(nil))
	}
	for range 600 {
		g.wait(10 * time.Millisecond)
	}
	return g
}

// expectReplies has a group take all that comes, and checks that this is the replies to so many calls, in order.
func (g *bench) expectReplies(by grid.GroupID, calls int) {
	g.t.Helper()
	for entries := 0; entries < 100 || g.host.rows[a].service.waiting() > 0; entries++ {
		g.atMost("entries", entries, 10_000)
		g.acknowledgeAll(by)
		g.wait(10 * time.Millisecond)
	}
	g.acknowledgeAll(by)
	outcomes := slices.DeleteFunc(g.sent, func(m grid.Message) bool { return m.Kind != grid.KindOutcome || m.To != far })
	for i, m := range outcomes {
		if m.Number != uint64(i+1) || m.Status != grid.Replied {
			g.t.Fatalf("outcome %d is for call %d, with status %d: %.60q", i+1, m.Number, m.Status, m.Body)
		}
	}
	g.expect(len(outcomes), fmt.Sprint(calls))
}

// With large calls, those that wait are more than the group's memory holds.
func TestAnOutageOfTheCallersGroupRejectsNoCall(t *testing.T) {
	for calls, bodyBytes := range map[uint64]int{150: 0, 300: grid.MaxBodyBytes - 16} {
		g := askAndFallSilent(t, calls, bodyBytes)
		g.restart()
		g.atMost("bytes on the stream", g.host.env.Streams.Backlog(1), 2*defaults.Host.BacklogBytes.Get()+2*grid.MaxBodyBytes)
		g.expectMemoryWithinBounds()

		g.expect(g.client(1, g.now, "set"), "1 replied")
		g.stream(2, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: 4, Number: 1, Method: []byte("large")}).Append(nil))
		i := slices.IndexFunc(g.sent, func(m grid.Message) bool { return m.To == 4 })
		g.expect(fmt.Sprint(g.sent[i].Kind, g.sent[i].Status, g.sent[i].Backlog.Full), fmt.Sprint(grid.KindOutcome, grid.Replied, false))

		g.expectReplies(1, int(calls))
		g.expect(g.client(2, g.now, "count"), fmt.Sprint("2 replied ", calls+1))
		g.expectNothingLeft()
	}
}

// The inquiry names calls that the dead group never touched, and one of those has come early.
func TestAnInquiryStaysBehindCallsThatAreSetAside(t *testing.T) {
	g := newBench(t)
	g.stream(1, (&grid.Message{Kind: grid.KindNoRoom, To: a, Epoch: 1, From: far}).Append(nil), call(a, 3, 2, "set"), call(a, 1, 0, "large"), call(a, 2, 1, "set"),
		(&grid.Message{Kind: grid.KindInquiry, To: a, Epoch: 1, From: far, Number: 3, Body: []byte{3}}).Append(nil))
	for range 200 {
		g.wait(10 * time.Millisecond)
	}
	g.expect(g.outcomes(), "[1:replied 2:replied 3:replied 3:replied]")
}

func TestCallsThatAreSetAsideOutlastAFreeze(t *testing.T) {
	g := newBench(t)
	g.stream(1, (&grid.Message{Kind: grid.KindNoRoom, To: a, Epoch: 1, From: far}).Append(nil), call(a, 1, 0, "large"), call(a, 2, 1, "set"))
	g.wait(time.Millisecond)
	thaw := g.freezeA()
	g.expect(len(g.host.rows[a].service.leaving.Copied.Messages), "2")
	g.restart()
	thaw()
	g.sent = nil
	g.wait(time.Second)
	g.expectReplies(1, 2)
}

// Each one's mailbox is over its share, with calls that wait for room in the other's.
func TestTwoServicesThatFloodEachOtherGetAllTheirLargeReplies(t *testing.T) {
	lower(t, &defaults.Host.WaitingBytes, 4<<20)
	g := newBench(t)
	heard, other := map[grid.Status]int{}, map[string]string{"a": "b", "b": "a"}
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		switch string(m.Method) {
		case "set":
			for range 60 {
				err = errors.Join(err, h.Call([]byte(other[m.Self]), []byte("large"), make([]byte, 32<<10), []byte("heard"), nil, 0))
			}
		case "large":
			err = h.Reply(make([]byte, grid.MaxBodyBytes))
		case "heard":
			heard[grid.Status(m.Status)]++
		}
		return err
	}
	g.calls(2, func(n uint64, c *grid.ClientCall) { c.To, c.Number, c.Method = a+grid.ServiceID(n%2), 1, []byte("set") })
	for entries := 0; heard[grid.Replied] < 120; entries++ {
		g.atMost("entries", entries, 20_000)
		g.atMost("rejects", heard[grid.Rejected], 0)
		g.wait(10 * time.Millisecond)
	}
}

// The handler ignores ErrNoRoom, so it would never give its reply. The lack of room lasts for longer than a reply may be put off.
func TestACallThatBringsAReplyWaitsForRoomAndSoDoesTheTicket(t *testing.T) {
	g := newBench(t)
	g.rows(&control.Row{Service: 4, Address: "other", Owner: 2, Epoch: 1})
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		if string(m.Method) == "defer" {
			_, err = h.Defer()
		} else if err = h.ReplyTo(1, make([]byte, grid.MaxBodyBytes)); err == sandbox.ErrNoRoom {
			return nil
		}
		return err
	}
	noRoom := (&grid.Message{Kind: grid.KindNoRoom, To: a, Epoch: 1, From: far}).Append(nil)
	g.stream(1, noRoom, call(a, 1, 0, "defer"))
	g.expect(g.client(1, g.now, "done"), "1 busy alone")
	g.stream(2, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: 4, Number: 7, Method: []byte("done")}).Append(nil))
	for range 600 {
		g.wait(500 * time.Millisecond)
		g.stream(1, noRoom)
		g.acknowledgeAll(1)
		g.acknowledgeAll(2)
	}
	g.expect(g.outcomes(), "[]")
	g.passSeconds(2 * time.Second)
	g.expect(slices.Sorted(slices.Values(g.outcomes())), "[1:replied 7:replied]")
}

// The caller and its callee are both healthy. Only a third service, whose reply the caller's first call brings, has no room.
func TestACallerDoesNotWaitForTheRoomOfAThirdService(t *testing.T) {
	if knownbug.Open(t, "S295", `the later call has not been answered`) {
		return
	}
	g := newBench(t)
	g.rows(&control.Row{Service: 4, Address: "other", Owner: 2, Epoch: 1})
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		switch string(m.Method) {
		case "defer":
			_, err = h.Defer()
		case "done":
			err = h.ReplyTo(1, make([]byte, grid.MaxBodyBytes))
		}
		return err
	}
	noRoom := (&grid.Message{Kind: grid.KindNoRoom, To: a, Epoch: 1, From: far}).Append(nil)
	g.stream(1, noRoom, call(a, 1, 0, "defer"))
	g.stream(2, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: 4, Number: 7, Method: []byte("done")}).Append(nil),
		(&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: 4, Number: 8, After: 7, Method: []byte("read")}).Append(nil))
	for range 60 {
		g.wait(500 * time.Millisecond)
		g.stream(1, noRoom)
		g.acknowledgeAll(1)
		g.acknowledgeAll(2)
	}
	if outcomes := g.outcomes(); !slices.Contains(outcomes, "8:replied") {
		t.Errorf("the later call has not been answered in 30 s: %v", outcomes)
	}
}

// An inquiry that was sent long before a move waits in a line, behind calls of which the last are on the disk.
func TestAnInquiryStaysBehindSpilledCallsWhenTheirCalleeLeaves(t *testing.T) {
	const calls, size = 40, 64 << 10
	lower(t, &defaults.Host.WaitingBytes, calls*size/4)
	for _, ending := range []string{"commit", "abort"} {
		g := newBench(t)
		g.stream(1, (&grid.Message{Kind: grid.KindNoRoom, To: a, Epoch: 1, From: far}).Append(nil), call(a, 1, 0, "large"))
		numbers := []uint64{1}
		for n := uint64(2); n <= calls; n++ {
			numbers = append(numbers, n)
			g.stream(1, (&grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: far, Number: n, After: n - 1, Method: []byte("set"), Body: make([]byte, size)}).Append(nil))
		}
		g.stream(1, inquiry(numbers...))
		spilled, _ := g.host.countSpilled()
		g.expect(fmt.Sprint(spilled > 0, g.host.rows[a].service.mail.LineOf(far).Len()), fmt.Sprint(true, calls+1))
		abort := g.freezeA()
		if ending == "abort" {
			abort()
			g.passSeconds(2 * time.Second)
			g.settle()
			g.acknowledgeAll(1)
			outcomes := g.outcomes()
			for i, n := range numbers {
				g.expect(outcomes[i], fmt.Sprint(n, ":replied"))
			}
			g.expectNothingLeft()
			continue
		}
		passed, inquiries := len(g.host.rows[a].service.leaving.Copied.Messages), 0
		g.rows(&control.Row{Service: uint32(a), Address: "a", Owner: 1, Epoch: 2, Move: 1})
		g.restart()
		g.settle()
		g.acknowledgeAll(1)
		for _, m := range g.sent {
			if m.Kind == grid.KindCall {
				passed++
			} else if m.Kind == grid.KindInquiry {
				if inquiries++; passed < calls {
					t.Errorf("the inquiry has overtaken %d calls, which the new owner will reject", calls-passed)
				}
			}
		}
		g.expect(fmt.Sprint(passed, inquiries), fmt.Sprint(calls, 1))
		g.expectNothingLeft()
	}
}

// The call that leads to a's call back is in a line at b, which has no ticket. All groups are up.
func TestADeferredReplyWaitsForACallThatIsSetAsideElsewhere(t *testing.T) {
	g := newBench(t)
	g.farIsUp = true
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		switch string(m.Method) {
		case "defer":
			_, err = h.Defer()
		case "large":
			err = errors.Join(h.Call([]byte("a"), []byte("done"), nil, nil, nil, 0), h.Reply(make([]byte, grid.MaxBodyBytes)))
		case "done":
			err = h.ReplyTo(1, nil)
		}
		return err
	}
	g.client(1, g.now, "defer")
	noRoom := (&grid.Message{Kind: grid.KindNoRoom, To: b, Epoch: 1, From: far}).Append(nil)
	g.stream(1, noRoom, call(b, 1, 0, "large"))
	for range 600 {
		g.wait(500 * time.Millisecond)
		g.stream(1, noRoom)
	}
	g.expect(g.host.rows[b].service.mail.LineCount(), "1")
	if told := g.told(); told != "" {
		t.Fatalf("the client was told %q while the call that leads to it was set aside", told)
	}
	g.passSeconds(3 * time.Second)
	g.expect(g.told(), "1 replied")
}

// withSlowCaller gives a a ticket, and has b's replies to far go one or two at a time. After those, far has no room for well under a second.
// The function that it returns lets time pass, and keeps so many of far's calls waiting.
func withSlowCaller(t *testing.T) (g *bench, pass func(d time.Duration, waiting int)) {
	saved := defaults.Host
	t.Cleanup(func() { defaults.Host = saved })
	defaults.Host.NoticeTTL.Set(200 * time.Millisecond)
	defaults.Host.DefaultWork.Set(time.Microsecond)
	g = newBench(t)
	g.farIsUp = true
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		switch string(m.Method) {
		case "defer":
			_, err = h.Defer()
		case "large":
			err = h.Reply(make([]byte, 96<<10))
		case "back":
			err = h.Call([]byte("a"), []byte("done"), nil, nil, nil, 0)
		case "done":
			err = h.ReplyTo(1, nil)
		}
		return err
	}
	g.client(1, g.now, "defer")
	noRoom, calls := (&grid.Message{Kind: grid.KindNoRoom, To: b, Epoch: 1, From: far}).Append(nil), uint64(0)
	g.stream(1, noRoom)
	return g, func(d time.Duration, waiting int) {
		for end := g.now.Add(d); g.now < end; {
			var messages [][]byte
			if len(g.outcomes()) > 0 {
				messages = append(messages, noRoom)
			}
			for range waiting - int(g.host.rows[b].service.waiting()) {
				calls++
				messages = append(messages, call(b, calls, calls-1, "large"))
			}
			g.stream(1, messages...)
			g.wait(20 * time.Millisecond)
		}
	}
}

// No call is first in the line for long. The one that leads to the call back is the last, and may have come early.
func TestADeferredReplyWaitsForACallInALongLineThatMoves(t *testing.T) {
	for _, early := range []bool{false, true} {
		const calls = 1600
		g, pass := withSlowCaller(t)
		var messages [][]byte
		for n := range uint64(calls) {
			messages = append(messages, call(b, n+1, n, "large"))
		}
		if messages = append(messages, call(b, calls+1, calls, "back")); early {
			slices.Reverse(messages)
		}
		g.stream(1, messages...)
		for range 14 {
			pass(10*time.Second, 0)
			g.restart()
		}
		g.expect(fmt.Sprint(g.host.rows[b].service.mail.LineCount(), g.told()), "1")
		pass(5*time.Minute, 0)
		g.expect(g.told(), "1 replied")
	}
}

// S400.
func TestAForgottenReplyIsReportedAndAbandonedBesideALongLineThatIsAlwaysRefilled(t *testing.T) {
	g, pass := withSlowCaller(t)
	pass(grid.OverdueReply+time.Second, 20)
	g.expect(g.overdue(), "[a 1]")
	g.expect(g.abandon(1, grid.Abandon{OlderThan: grid.OverdueReply}), "1 no reply, 1 ended 1")
}

// This has the same log as the test above, until that one's end. The line may be one chain of calls, whose last makes the call back.
func TestADeferredReplyWaitsForAChainThatPassesALineAgainAndAgain(t *testing.T) {
	g, pass := withSlowCaller(t)
	pass(3*grid.OverdueReply, 20)
	g.expect(g.told(), "")
	pass(10*time.Second, 0)
	last := g.host.rows[b].service.incoming.LastRun(far)
	g.stream(1, call(b, last+1, last, "back"))
	pass(time.Second, 0)
	g.expect(g.told(), "1 replied")
}

// Here it is a timer or an outcome of b's that makes the call back, and is stopped because its own large reply has no room.
func TestADeferredReplyWaitsForAHandlerThatLacksRoomElsewhere(t *testing.T) {
	for _, by := range []string{"timer", "outcome"} {
		g := newBench(t)
		g.farIsUp = true
		g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
			switch string(m.Method) {
			case "defer":
				_, err = h.Defer()
			case "timer":
				err = h.SetTimer([]byte("t"), m.Now, []byte("large"), nil)
			case "outcome":
				err = h.Call([]byte("b"), []byte("nothing"), nil, []byte("large"), nil, 0)
			case "large":
				err = errors.Join(h.Call([]byte("a"), []byte("done"), nil, nil, nil, 0), h.ReplyTo(1, make([]byte, grid.MaxBodyBytes)))
			case "done":
				err = h.ReplyTo(1, nil)
			}
			return err
		}
		g.client(1, g.now, "defer")
		noRoom := (&grid.Message{Kind: grid.KindNoRoom, To: b, Epoch: 1, From: far}).Append(nil)
		g.stream(1, noRoom, call(b, 1, 0, "defer"), call(b, 2, 1, by))
		for i := range 600 {
			g.wait(500 * time.Millisecond)
			if g.stream(1, noRoom); i == 100 {
				g.restart()
			}
		}
		g.expect(g.told(), "")
		g.passSeconds(70 * time.Second)
		g.expect(g.told(), "1 replied")
	}
}
