package host

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
)

// freezeA has a frozen for move 1, to group 1, and returns what aborts that move.
func (g *bench) freezeA() (abort func()) {
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: 1, Service: uint32(a), Destination: 1}}}).Encode())
	g.observations = &control.Observations{Reachable: []uint32{1, uint32(grid.Registry)}, MayFreeze: true}
	g.ready(a, control.Ready_NEAR)
	g.ready(a, control.Ready_VERIFIED)
	g.expect(g.host.rows[a].service.frozen(), "true")
	return func() {
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Abort{Abort: &control.Abort{Move: 1}}}).Encode())
	}
}

// The service may be refused any of its calls. But each one that is accepted runs and replies.
func TestRepliesThatComeDuringAFreezeAreNotDropped(t *testing.T) {
	for _, frozen := range []bool{false, true} {
		g, accepted, heard := newBench(t), uint64(0), map[sandbox.Status]uint64{}
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			if m.Kind == sandbox.KindOutcome {
				heard[m.Status]++
				return nil
			}
			for accepted < 300 && h.Call([]byte("far"), []byte("take"), nil, []byte("heard"), nil, 0) == nil {
				accepted++
			}
			return nil
		}
		g.expect(g.client(1, g.now, "gather"), "1 replied")
		abort := func() {}
		if frozen {
			abort = g.freezeA()
		}
		for n := range accepted {
			g.stream(1, outcomeFromFar(n+1, grid.Replied, make([]byte, grid.MaxBodyBytes)))
		}
		abort()
		if g.settle(); heard[sandbox.Replied] != accepted {
			t.Errorf("frozen=%v: %d calls ran and replied, and the caller was told that %d of them gave no reply", frozen, accepted, heard[sandbox.NoReply])
		}
	}
}

// The reply is on the disk already, so keeping it needs no space.
func TestAResendGetsALargeReplyAfterADeleteOnFullDisks(t *testing.T) {
	for _, spare := range []int64{64 << 20, 0} {
		g := newBench(t)
		first := g.now
		g.client(1, first, "large") // the answer is lost on its way
		g.restart()
		g.grant(diskspace.LargeReply, spare)
		g.rows(&control.Row{Service: uint32(a), Address: "a", Epoch: 1, Deleted: true})
		g.wait(time.Second)
		if told := g.client(1, first, "large"); len(told) < grid.MaxBodyBytes {
			t.Errorf("with %d bytes to spare, a resend after one second was told %q", spare, told)
		}
	}
}

// In each case the service replies in the first turn that it gets.
func TestTheTimeForADeferredReplyDoesNotRunWhileItsServiceMayNot(t *testing.T) {
	const outage = 2*grid.SessionTTL + 10*time.Second
	t.Run("a freeze that ends in an abort", func(t *testing.T) {
		g := newBench(t)
		g.relayToFar(func(sandbox.Host) error { return nil })
		g.client(1, g.now, "relay")
		abort := g.freezeA()
		g.stream(1, outcomeFromFar(1, grid.Replied, []byte("sent")))
		g.passSeconds(outage)
		abort()
		g.settle()
		g.expect(g.told(), "1 replied sent")
	})
	t.Run("an outcome that full disks have put off", func(t *testing.T) {
		g := newBench(t)
		g.relayToFar(func(h sandbox.Host) error { return h.Put([]byte("k"), nil) })
		g.client(1, g.now, "relay")
		g.grant(diskspace.Write, -1)
		g.stream(1, outcomeFromFar(1, grid.Replied, []byte("sent")))
		g.passSeconds(outage)
		g.grant(diskspace.Growth, 1<<20)
		g.settle()
		g.expect(g.told(), "1 replied sent")
	})
}

// The outcome has never been near the dead group.
func TestAnOutcomeThatFullDisksHavePutOffIsNotReplacedByLost(t *testing.T) {
	for _, retired := range []bool{false, true} {
		g := newBench(t)
		var heard []sandbox.Status
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			switch {
			case m.Self == "b":
				g.grant(diskspace.Write, -1)
				return sandbox.Reject("no such account")
			case m.Kind == sandbox.KindCall:
				return h.Call([]byte("b"), []byte("credit"), nil, []byte("settle"), nil, 0)
			case m.Status == sandbox.Rejected:
				if err := h.Put([]byte("refund"), nil); err != nil {
					return err
				}
			}
			heard = append(heard, m.Status)
			return nil
		}
		g.expect(g.client(1, g.now, "transfer"), "1 replied")
		g.settle()
		if retired {
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: &control.Retire{Group: 7, Dead: true}}}).Encode())
			g.settle()
		}
		g.grant(diskspace.Growth, 1<<20)
		if g.settle(); len(heard) != 1 || heard[0] != sandbox.Rejected {
			t.Errorf("retired=%v: the caller heard the statuses %v, where Rejected is %d and Lost is %d", retired, heard, sandbox.Rejected, sandbox.Lost)
		}
	}
}

// The disks are at the rank at which "services may only read and delete".
func TestOutcomesThatFullDisksHavePutOffDoNotStopANeighboursReads(t *testing.T) {
	for _, calls := range []uint64{1, testReserve/8/grid.MaxBodyBytes + 1} {
		g := newBench(t)
		g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
			if m.Kind == sandbox.KindOutcome {
				return h.Put([]byte("latest"), m.Body)
			}
			for n := uint64(0); n < calls && m.Self == "a"; n++ {
				err = errors.Join(err, h.Call([]byte("far"), []byte("fetch"), nil, []byte("store"), nil, 0))
			}
			return err
		}
		g.expect(g.client(1, g.now, "gather"), "1 replied")
		g.grant(diskspace.Write, -1)
		for n := range calls {
			g.stream(1, outcomeFromFar(n+1, grid.Replied, make([]byte, grid.MaxBodyBytes)))
		}
		g.passSeconds(time.Hour)
		g.clientOf(b, 1, 1, nil)
		if told := g.told(); told != "1 replied" {
			t.Errorf("an hour after %d outcomes of another service were put off, a read was told %q; the group says %q", calls, told, g.host.diskTrouble())
		}
	}
}

// The call ran on the dead group, and may have called others from there.
func TestAResendToAServiceThatWasLostWithItsGroupIsNotRejected(t *testing.T) {
	g := newBench(t)
	first := g.now
	g.wait(time.Minute)
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 1, Epoch: 1, Deleted: true})
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 0, Epoch: 2, Deleted: true})
	retire := &control.Retire{Group: 1, Dead: true, LostServices: []uint32{uint32(far)}}
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: retire}}).Encode())

	resend := grid.ClientCall{To: far, Epoch: 2, Number: 1, FirstSent: first, Method: []byte("transfer")}
	g.host.Deliver(resend.Append(nil))
	g.wait(time.Millisecond)
	g.expect(g.told(), "1 expired the service is deleted, and its records were lost with its group. It can tell that a call has not run only by one of its eras")
}

// An export has a service's data, and so any tickets that it has stored. It doesn't have the count of its tickets.
func TestATicketFromBeforeAnExportDoesNotAnswerAnotherCallAfterTheImport(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		method, topic := string(m.Method), m.Body
		if method == "await" {
			ticket, _ := h.Defer()
			return h.Put(topic, wire.Uint(nil, ticket))
		}
		if stored, ok := h.Get(topic); ok {
			r := wire.Read(stored)
			_ = h.ReplyTo(r.Uint(), fmt.Appendf(nil, "news for %s", topic))
		}
		return nil
	}
	send := func(to grid.ServiceID, session, number uint64, method string, body []byte) string {
		c := grid.ClientCall{To: to, Epoch: 1, Session: grid.SessionID{session}, Number: number, FirstSent: g.now, Method: []byte(method), Body: body}
		g.host.Deliver(c.Append(nil))
		g.wait(time.Millisecond)
		return g.told()
	}
	send(a, 1, 1, "await", []byte("ann"))
	g.checkpoint()
	image, err := g.store.Pin()
	if err != nil {
		t.Fatal(err)
	}
	defer image.Close()
	page, err := Export(image, g.host.rows[a].service.space, nil, 1<<20)
	if err != nil {
		t.Fatal(err)
	}
	g.passSeconds(time.Hour)
	g.told()

	const restored = 4
	g.rows(&control.Row{Service: restored, Address: "restored", Epoch: 1, Module: page.Module, Importing: true})
	g.expect(send(restored, 2, 1, grid.MethodImport, page.Pairs), "1 replied")
	g.expect(send(restored, 2, 2, grid.MethodOpen, wire.Fixed(nil, page.Digest)), "2 replied")
	g.expect(send(restored, 3, 1, "await", []byte("bob")), "")
	g.expect(send(restored, 2, 3, "publish", []byte("ann")), "3 replied") // and nothing for bob, who waits with his call 1
}

func TestAnOverflowFollowsItsServiceAsTheStreamHasRoom(t *testing.T) {
	const replies = 220
	g := newBench(t)
	g.freezeA()
	for n := range uint64(replies) {
		g.stream(1, outcomeFromFar(n+1, grid.Replied, make([]byte, grid.MaxBodyBytes)))
	}
	waiting := g.host.overflows[a]
	g.restart()
	g.sent = nil
	g.rows(&control.Row{Service: uint32(a), Address: "a", Owner: 1, Epoch: 2, Move: 1})
	g.settle()
	g.expect(waiting.next > 0 && g.host.overflows[a] == waiting, "true")
	g.acknowledgeAll(1)
	g.expect(fmt.Sprint(len(g.host.overflows), len(g.outcomes())), fmt.Sprint(0, replies))
}

// Group 1 acknowledges the call, so nothing here shows why it takes so long. The client asks once more, and then leaves.
func TestATicketOutlastsItsClientOnlyWhileACallServesIt(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		if m.Kind == sandbox.KindCall {
			_, _ = h.Defer()
			err = h.Call([]byte("far"), []byte("ask"), nil, []byte("heard"), nil, 0)
		}
		return err
	}
	first := g.now
	g.client(1, first, "relay")
	g.acknowledgeAll(1)
	g.passSeconds(2 * grid.SessionTTL)
	g.restart()
	g.expect(g.client(1, first, "relay"), "")
	g.stream(1, outcomeFromFar(1, grid.Replied, nil))
	g.farIsUp = true
	g.passSeconds(grid.SessionTTL - time.Second)
	g.expect(g.told(), "")
	g.passSeconds(3 * time.Second)
	g.expect(g.told(), "1 no reply")
}

// Neither a call of another handler, nor a repeating timer, nor a neighbouring failure is a reason to wait.
func TestATicketEndsWithItsClientThoughItsServiceWaitsForOtherThings(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		switch string(m.Method) {
		case "defer":
			_, _ = h.Defer()
			fallthrough
		case "tick":
			return h.SetTimer([]byte("tick"), m.Now+int64(time.Second), []byte("tick"), nil)
		case "ask":
			_ = h.SetTimer([]byte("bad"), m.Now, []byte("bad"), nil)
			return h.Call([]byte("far"), []byte("ask"), nil, []byte("heard"), nil, 0)
		}
		return sandbox.ErrTrap
	}
	g.client(1, g.now, "defer")
	g.expect(g.client(2, g.now, "ask"), "2 replied")
	g.acknowledgeAll(1)
	g.passSeconds(grid.SessionTTL + 3*time.Second)
	g.expect(g.told(), "1 no reply")
}

// Another client's call is to give the reply, and can't come while the group makes no entries.
func TestAReplyThatWaitsForNewsOutlastsAPauseOfItsGroup(t *testing.T) {
	g := newBench(t)
	g.client(1, g.now, "defer")
	g.wait(time.Hour)
	g.passSeconds(grid.SessionTTL/2 - 2*time.Second)
	g.expect(g.host.rows[a].service.tickets.Len(), "1")
}

// The wall time has gone back, so the calendar, in which the timer is overdue, runs slower than the ticket's clock.
func TestADeferredReplyWaitsForItsOverdueTimerWhileTheCalendarIsAhead(t *testing.T) {
	g, broken, ticket := newBench(t), true, uint64(0)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		switch {
		case m.Kind == sandbox.KindCall:
			ticket, _ = h.Defer()
			return h.SetTimer([]byte("first"), m.Now, []byte("first"), nil)
		case broken:
			return sandbox.ErrTrap
		case string(m.Method) == "first":
			return h.SetTimer([]byte("second"), m.Now+int64(time.Minute), []byte("second"), nil)
		}
		return h.ReplyTo(ticket, []byte("sent"))
	}
	g.client(1, g.now, "defer")
	g.observations = &control.Observations{Wall: new(int64(g.now.Add(-10 * time.Minute)))}
	g.wait(time.Second)
	g.observations = nil
	g.passSeconds(time.Hour)
	broken = false
	g.passSeconds(3 * time.Minute)
	g.expect(g.told(), "1 replied sent")
}

// Lesser subjects may put off three times as many replies as one. None of those tickets expires while its timer fails.
func TestRepliesThatArePutOffDoNotKeepEachOtherFromBeingGiven(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindCall {
			_, _ = h.Defer()
			return h.SetTimer(nil, 0, []byte("reply"), nil)
		}
		return h.ReplyTo(1, make([]byte, 2*defaults.Host.SmallReplyBytes.Get()))
	}
	g.client(1, g.now, "later")
	others, table := tickets.ID(3*int(defaults.Host.MaxSavedBytes.Get())/defaults.Host.SmallReplyBytes.Get()), &g.host.rows[a].service.tickets
	for id := range others {
		table.Add(100+id, tickets.Ticket{Opened: g.now.Add(24 * time.Hour)})
	}
	g.passSeconds(time.Hour)
	g.expect(table.Len()-int(others), "0")
}

// The flush would otherwise end, and Lost be believed, ahead of the real outcomes.
func TestAFlushWaitsForAnOverflowThatFollowsItsService(t *testing.T) {
	g := newBench(t)
	g.freezeA()
	for n := range uint64(220) {
		g.stream(1, outcomeFromFar(n+1, grid.Replied, make([]byte, grid.MaxBodyBytes)))
	}
	g.rows(&control.Row{Service: uint32(a), Address: "a", Owner: 1, Epoch: 2, Move: 1})
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Flush{Flush: &control.Flush{Asker: 1}}}).Encode())
	for streams := &g.host.env.Streams; len(g.host.doubts.owed) > 0; {
		g.apply(machine.Inputs{}.Ack(1, streams.Mark(1)).Ack(grid.Registry, streams.Mark(grid.Registry)))
	}
	g.expect(len(g.host.overflows), "0")
}

// The callees' group has heard of two moves of the caller, and this one of neither.
func TestOutcomesThatWaitForTheirCallersRouteOverflowToo(t *testing.T) {
	const replies = 300
	g := newBench(t)
	for n := range uint64(replies) {
		g.stream(1, (&grid.Message{Kind: grid.KindOutcome, To: far, Epoch: 3, From: b, Number: n + 1, Body: make([]byte, grid.MaxBodyBytes)}).Append(nil))
	}
	g.restart()
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 2, Epoch: 2})
	g.settle()
	g.atMost("bytes in memory", g.host.waitingMemory().Used, defaults.Host.WaitingBytes.Get())
	g.expect(len(g.outcomes()), "0")
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 1, Epoch: 3})
	g.acknowledgeAll(1)
	g.expect(fmt.Sprint(len(g.host.overflows), len(g.outcomes())), fmt.Sprint(0, replies))
}
