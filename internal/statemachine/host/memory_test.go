package host

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/machine"
)

func (g *bench) clientOf(to grid.ServiceID, session, number uint64, body []byte) {
	c := grid.ClientCall{To: to, Epoch: 1, Session: grid.SessionID{session}, Number: number, FirstSent: g.now, Method: []byte("set"), Body: body}
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
}

// expectServed checks that a new client of b is answered at once.
func (g *bench) expectServed() {
	g.t.Helper()
	g.answers = nil
	g.clientOf(b, uint64(g.machine.Index()), 1, nil)
	for range 3 {
		g.wait(time.Millisecond)
	}
	g.expect(g.told(), "1 replied")
}

// Within a group, the callee is told that its reply has no room. The call then waits, also if it is a service's own.
func TestLargeRepliesDoNotPileUpInAMailbox(t *testing.T) {
	for _, callee := range []string{"a", "b"} {
		g := newBench(t)
		heard := map[grid.Status]int{}
		g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
			switch string(m.Method) {
			case "flood":
				for range 200 {
					err = errors.Join(err, h.Call([]byte(callee), []byte("large"), nil, []byte("heard"), nil, 0))
				}
			case "large":
				err = h.Reply(make([]byte, grid.MaxBodyBytes))
			case "heard":
				heard[grid.Status(m.Status)]++
			}
			return err
		}
		g.expect(g.client(1, g.now, "flood"), "1 replied")
		for ; g.host.rows[a].service.outgoing.Len() > 0; g.wait(time.Millisecond) {
			if used := g.host.waitingPool().Used; used > defaults.Host.WaitingBytes.Get()/4 {
				t.Fatalf("one call has left %d MiB waiting", used>>20)
			}
		}
		if heard[grid.Replied] != 200 {
			t.Errorf("the outcomes from %s, by status: %v", callee, heard)
		}
	}
}

// A service that is slow to take its replies must not be sent more than its group's memory can hold. This replaces
// TestALargeReplyToAFullMailboxBecomesNoReply.
func TestALargeReplyToAFullMailboxWaitsOnTheDisk(t *testing.T) {
	g := newBench(t)
	s := g.host.rows[a].service
	deliver := func(status grid.Status, size int) (inMemory bool) {
		sent, before := grid.Message{Kind: grid.KindOutcome, To: s.id, Epoch: 1, From: far, Number: 7, Status: status, Body: make([]byte, size)}, s.mail.Bytes()
		g.host.Deliver(sent.Append(nil))
		return s.mail.Bytes() > before
	}
	for g.host.waitingPool().Lends() {
		g.expect(deliver(grid.Replied, grid.MaxBodyBytes), "true")
	}
	g.expect(deliver(grid.Replied, keptReplyBytes), "true")
	g.expect(deliver(grid.Rejected, 1<<10), "false")
	g.expect(deliver(grid.Replied, grid.MaxBodyBytes), "false")
	g.expect(deliver(grid.Replied, 1), "false") // it keeps its place

	// Nothing is lent any more, but a neighbour's replies may still take twice its share.
	for s = g.host.rows[b].service; s.mail.Bytes()/2 < g.host.waitingPool().Share(); {
		g.expect(deliver(grid.Replied, grid.MaxBodyBytes), "true")
	}
	g.expect(deliver(grid.Replied, grid.MaxBodyBytes), "false")
	g.expect(g.host.overflows, "map[1:{0 3} 2:{0 1}]")
	g.settle()
	g.expect(fmt.Sprint(len(g.host.overflows), g.host.waitingPool().Used), "0 0")
	g.expect(len(g.sent) == 2 && g.sent[0].Kind == grid.KindNoRoom && g.sent[0].To == far, "true")
}

func TestACallerWithNoRoomIsGivenNoLargeReplyForAWhile(t *testing.T) {
	g := newBench(t)
	g.stream(1, (&grid.Message{Kind: grid.KindNoRoom, To: a, Epoch: 1, From: far}).Append(nil))
	g.restart()
	g.stream(1, call(b, 1, 0, "large"), call(b, 2, 1, "set"))
	g.wait(time.Second - time.Millisecond)
	g.expect(g.outcomes(), "[]")
	g.wait(defaults.Host.RoomInterval.Get())
	g.stream(1, call(b, 3, 2, "large"))
	g.settle()
	g.expect(g.outcomes(), "[1:replied 2:replied 3:replied]")
}

// The handler ignores ErrNoRoom, as the example bank does, so it would never give its reply.
func TestATimersReplyThatHasNoRoomIsGivenLater(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindCall {
			_, _ = h.Defer()
			return h.SetTimer(nil, 0, []byte("reply"), nil)
		}
		if err := h.ReplyTo(1, make([]byte, grid.MaxBodyBytes)); err != sandbox.ErrNoRoom {
			return err
		}
		return nil
	}
	g.stream(1, (&grid.Message{Kind: grid.KindNoRoom, To: a, Epoch: 1, From: far}).Append(nil), call(a, 1, 0, "later"))
	g.wait(time.Millisecond)
	g.expect(g.outcomes(), "[]")
	g.passSeconds(2 * time.Second)
	g.expect(g.outcomes(), "[1:replied]")
}

// A client's call can be refused without loss.
func TestNoMemoryIsLentForAClientsCall(t *testing.T) {
	g := newBench(t)
	g.stream(1, largeCalls(100)...)
	g.expect(g.host.waitingPool().Lends(), "true")
	g.expect(g.client(1, g.now, "set"), "1 busy")
}

func largeCalls(calls uint64) (flood [][]byte) {
	for n := range calls {
		m := grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: far, Number: n + 1, After: n, Method: []byte("slow"), Body: make([]byte, grid.MaxBodyBytes-16)}
		flood = append(flood, m.Append(nil))
	}
	return flood
}

// Other groups hold calls for one that is down, and these arrive at once when it is back.
func TestWhatFiveGroupsMayHoldForOneServiceIsNotShed(t *testing.T) {
	calls := 5 * defaults.Host.BacklogBytes.Get() / grid.MaxBodyBytes
	g := newBench(t)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error { return h.Reply(nil) }
	g.stream(1, largeCalls(uint64(calls))...)
	for g.host.rows[a].service.mail.Services.Len() > 0 {
		g.wait(time.Millisecond)
	}
	replies := slices.DeleteFunc(g.sent, func(m grid.Message) bool { return m.Kind != grid.KindOutcome || m.Status != grid.Replied })
	g.expect(len(replies), fmt.Sprint(calls))
}

// This replaces TestCallsThatHaveNoRoomAreRejectedInOrder.
func TestCallsThatHaveNoRoomRunInOrder(t *testing.T) {
	const calls = 250
	g := newBench(t)
	g.stream(1, largeCalls(calls)...)
	isWarning := func(m grid.Message) bool { return m.Kind == grid.KindBacklog && m.Backlog.Full }
	if used := g.host.waitingPool().Used; used > defaults.Host.WaitingBytes.Get()*4/5 || !slices.ContainsFunc(g.sent, isWarning) {
		t.Fatalf("%d MiB are waiting, or the callers' group has not been told", used>>20)
	}
	g.restart()
	g.expectServed()
	for g.host.rows[a].service.mail.Services.Len() > 0 {
		g.wait(time.Millisecond)
		g.acknowledgeAll(1)
	}
	g.sent = slices.DeleteFunc(g.sent, func(m grid.Message) bool { return isWarning(m) || m.Kind == grid.KindWhichLack })
	g.expect(len(g.sent), fmt.Sprint(calls))
	for i, m := range g.sent {
		g.expect(fmt.Sprint(m.Number, m.Status), fmt.Sprint(i+1, grid.Replied))
	}
	g.expect(g.host.waitingPool().Used, "0")
}

func TestEarlyCallsDoNotCloseTheGroup(t *testing.T) {
	g := newBench(t)
	for session := range uint64(300) {
		g.clientOf(a, session+1, 2, make([]byte, grid.MaxBodyBytes))
	}
	g.expectServed()
	g.expect(g.client(1, g.now, "set"), "1 replied")
}

func TestOneKindOfRecordLeavesRoomForTheOthers(t *testing.T) {
	g := newBench(t)
	body, made := make([]byte, 64<<10), 0
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Self != "a" {
			return nil
		}
		err := h.Call(m.Body, []byte("x"), body, nil, nil, 0)
		if err == nil {
			made++
		} else if !errors.Is(err, sandbox.ErrNoRoom) {
			t.Error(err)
		}
		return nil
	}
	for n := range uint64(1000) {
		g.clientOf(a, 1, n+1, []byte("far"))
		g.apply(machine.Inputs{}.Ack(1, n+1))
	}
	used := g.host.recordPool().Used
	if size := defaults.Host.RecordBytes.Get(); used < size/10 || used > size/8 {
		t.Fatalf("its %d calls to a callee that never answers are charged %d MiB", made, used>>20)
	}
	g.restart()
	g.expect(g.host.recordPool().Used, fmt.Sprint(used))
	before := made
	g.clientOf(a, 2, 1, []byte("b"))
	g.expect(made-before, "1")
}

func TestTheTimersOfOneHandlerCountAgainstTheShare(t *testing.T) {
	for _, replacing := range []bool{false, true} {
		g := newBench(t)
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			for i := 0; i < 500 && h.SetTimer(fmt.Append(nil, i), m.Now+int64(time.Hour), nil, m.Body) == nil; i++ {
			}
			return nil
		}
		if replacing {
			g.clientOf(a, 1, 1, nil)
		}
		const left = 1 << 20
		g.host.desk().ledger.RecordBytes += defaults.Host.RecordBytes.Get() - left // as if other services held that
		g.addServices(1000)
		g.clientOf(a, 2, 1, make([]byte, 3000))
		if held := g.host.rows[a].service.account.Held(budgets.Timers); held < left/16 || held > left/4 {
			t.Errorf("its timers have %d KiB of the last %d", held>>10, left>>10)
		}
	}
}

// addServices gives the group more services, and returns the id of the first.
func (g *bench) addServices(n int) grid.ServiceID {
	first, hash := len(g.host.rows), sha256.Sum256([]byte("code"))
	var rows []*control.Row
	for id := first; id < first+n; id++ {
		rows = append(rows, &control.Row{Service: uint32(id), Address: fmt.Sprint("s", id), Epoch: 1, Module: hash[:]})
	}
	g.rows(rows...)
	return grid.ServiceID(first)
}

func TestServicesThatFillTheRecordsInTurnLeaveANeighbourItsPart(t *testing.T) {
	const others = 100
	g := newBench(t)
	first, made := g.addServices(others), 0
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		for i := 0; m.Self != "a" && h.SetTimer(fmt.Append(nil, i), m.Now+int64(time.Hour), nil, m.Body) == nil; i++ {
		}
		for m.Self == "a" && h.Call([]byte("far"), []byte("x"), m.Body, nil, nil, 0) == nil {
			made++
		}
		return nil
	}
	for id := range grid.ServiceID(others) {
		g.clientOf(first+id, 1, 1, make([]byte, 4000))
	}
	g.restart()
	g.expect(g.host.recordPool().Share(), "0")
	g.clientOf(a, 1, 1, make([]byte, 32<<10))
	if part := defaults.Host.RecordBytes.Get() / (others + 2); made<<15 < part*2/5 {
		t.Errorf("the neighbour could make %d calls of 32 KiB, with a part of %d KiB", made, part>>10)
	}
}

// The messages of a service that has moved away can make a stream long at any moment.
func TestALongStreamRefusesSmallCallersOnlyOnceItsGroupIsSilent(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		return h.Call([]byte("far"), []byte("x"), m.Body, nil, nil, 0)
	}
	for n := range uint64(defaults.Host.BacklogBytes.Get()/grid.MaxBodyBytes + 8) {
		m := grid.Message{Kind: grid.KindCall, To: far, Epoch: 1, From: b, Number: n + 1, Body: make([]byte, grid.MaxBodyBytes)}
		g.stream(2, m.Append(nil))
	}
	for n := range uint64(4) {
		g.wait(defaults.Host.Stalled.Get() / 2)
		g.apply(machine.Inputs{}.Ack(1, n+1))
		g.expect(g.client(n+1, g.now, "set"), fmt.Sprint(n+1, " replied"))
	}
	g.answers = nil
	g.clientOf(b, 1, 1, make([]byte, 512<<10))
	g.expect(g.told(), "1 rejected "+sandbox.ErrNoRoom.Error())
	g.wait(defaults.Host.Stalled.Get())
	g.expect(g.client(5, g.now, "set"), "5 rejected "+sandbox.ErrNoRoom.Error())
}

func TestAServiceOverItsShareForgetsItsCallersSooner(t *testing.T) {
	g := newBench(t)
	s := g.host.rows[a].service
	g.stream(1, call(a, 1, 0, "set"))
	g.expect(s.askCallerAt().Sub(s.clock), defaults.Host.ForgetAfter.Get().String())
	for id := range grid.ServiceID(defaults.Host.RecordBytes.Get() / budgets.PeerBytes / 8) {
		s.incoming.Skip(10+id, 0, grid.Never)
	}
	g.stream(1, call(a, 2, 1, "set"))
	g.acknowledgeAll(1)
	g.wait(defaults.Host.SweepRest.Get() + time.Second)
	g.expect(slices.ContainsFunc(g.sent, func(m grid.Message) bool { return m.Kind == grid.KindMayForget }), "true")
}
