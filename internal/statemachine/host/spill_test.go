package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
)

func (h *Host) countSpilled() (spilled, stubs int) {
	h.env.Store.Scan(keyspace.Spill, nil, nil, func(_, _ []byte) bool { spilled++; return true })
	count := func(message []byte) bool {
		if mailbox.IsEncodedStub(message) {
			stubs++
		}
		return true
	}
	h.env.Store.Scan(keyspace.Overflow, nil, nil, func(_, message []byte) bool { return count(message) })
	for _, p := range h.parked {
		for _, message := range p.Messages {
			count(message)
		}
	}
	for s := range h.services {
		s.mail.FromServices(count)
	}
	return spilled, stubs
}

func (g *bench) expectMemoryWithinBounds() {
	g.t.Helper()
	g.atMost("bytes that wait in memory", g.host.waitingMemory().Used, defaults.Host.WaitingBytes.Get())
}

func (g *bench) expectNothingLeft() {
	g.t.Helper()
	spilled, _ := g.host.countSpilled()
	g.expect(fmt.Sprint(spilled, len(g.host.overflows), g.host.waitingMemory().Used), "0 0 0")
}

// Until the other group has been silent for a second, a caller that has little unanswered is not refused. This group plays each of the 47
// that hold calls, and then the one that was down. It replaces TestManyCallersInTheFirstSecondOfAnOutageKeepToTheirGroupsPart.
func TestCallsFromTheFirstSecondOfAnOutageAllRun(t *testing.T) {
	const groups, callers = 48, 100
	g, body := newBench(t), make([]byte, 128<<10)
	for group := range uint32(groups - 2) {
		g.rows(&control.Row{Service: 4 + group, Address: fmt.Sprint("other", group), Owner: 2 + group, Epoch: 1})
	}
	ran := uint64(0)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Self != "b" {
			return h.Call([]byte("far"), []byte("set"), body, nil, nil, 0)
		} else if string(m.Method) == fmt.Sprint(ran+1) && len(m.Body) == len(body) {
			ran++
		}
		return nil
	}
	for id := uint32(100); id < 100+callers; id++ {
		g.rows(&control.Row{Service: id, Address: fmt.Sprint("caller", id), Epoch: 1, Module: g.host.rows[a].service.module[:]})
		c := grid.ClientCall{To: grid.ServiceID(id), Epoch: 1, Number: 1, FirstSent: g.now, Method: []byte("ask")}
		g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
	}
	accepted := uint64((groups - 1) * g.host.unansweredPool().Used)
	g.host.rows[b].service.restUntil = g.now.Add(time.Second)
	for n := range accepted {
		g.stream(1, (&grid.Message{Kind: grid.KindCall, To: b, Epoch: 1, From: far, Number: n + 1, After: n, Method: fmt.Append(nil, n+1), Body: body}).Append(nil))
	}
	g.expectMemoryWithinBounds()
	g.restart()
	g.drain(nil)
	g.expect(ran, fmt.Sprint(accepted))
	g.expectNothingLeft()
}

// Each case gives the group eight times the calls that it has memory for, and they can't run yet.
func TestCallsThatHaveNoRoomWaitOnTheDisk(t *testing.T) {
	const calls, size = 128, 64 << 10
	lower(t, &defaults.Host.WaitingBytes, calls*size/8)
	deliver := func(g *bench, to grid.ServiceID, epoch grid.Epoch, from, upTo uint64) {
		for n := from; n <= upTo; n++ {
			g.stream(1, (&grid.Message{Kind: grid.KindCall, To: to, Epoch: epoch, From: far, Number: n, After: n - 1, Method: []byte("set"), Body: make([]byte, size)}).Append(nil))
		}
		g.expectMemoryWithinBounds()
		g.restart()
	}
	// whole counts the calls that have run here, or have been sent on, with their bodies.
	expectWhole := func(g *bench, want int) {
		g.t.Helper()
		g.settle()
		g.acknowledgeAll(1)
		whole := 0
		for _, ran := range g.ran {
			whole += len(ran) / size
		}
		for _, m := range g.sent {
			if m.Kind == grid.KindCall {
				whole += len(m.Body) / size
			}
		}
		g.expect(whole, fmt.Sprint(want))
		g.expectNothingLeft()
	}
	t.Run("for an earlier call", func(t *testing.T) {
		g := newBench(t)
		deliver(g, a, 1, 2, calls)
		deliver(g, a, 1, 1, 1)
		expectWhole(g, calls)
	})
	t.Run("for an earlier call that was lost", func(t *testing.T) {
		withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
			g := newBench(t)
			deliver(g, a, 1, 2, calls)
			g.stream(1, inquiry(1, calls))
			g.flushTwice(restarts)
			expectWhole(g, 0)
		})
	})
	t.Run("for a row", func(t *testing.T) {
		g := newBench(t)
		deliver(g, 4, 1, 1, calls)
		g.addServices(1)
		expectWhole(g, calls)
	})
	t.Run("for a move that is aborted", func(t *testing.T) {
		g := newBench(t)
		abort := g.freezeA()
		deliver(g, a, 1, 1, calls)
		abort()
		expectWhole(g, calls)
	})
	t.Run("for a move that is committed", func(t *testing.T) {
		g := newBench(t)
		g.freezeA()
		deliver(g, a, 1, 1, calls)
		copied := len(g.host.rows[a].service.leaving.Copied.Messages)
		g.rows(&control.Row{Service: uint32(a), Address: "a", Owner: 1, Epoch: 2, Move: 1})
		expectWhole(g, calls-copied)
	})
	t.Run("unless that is full", func(t *testing.T) {
		g := newBench(t)
		g.grant(diskspace.Growth, 0)
		deliver(g, a, 1, 2, calls)
		deliver(g, a, 1, 1, 1)
		g.settle()
		g.acknowledgeAll(1)
		outcomes := g.outcomes()
		g.expect(fmt.Sprint(len(outcomes), " ", outcomes[calls-1]), fmt.Sprint(calls, " ", calls, ":rejected"))
		g.expectNothingLeft()
	})
}

// The group doesn't hear the registry. It has never heard of the outcomes' callers, or of their callee.
func TestOutcomesOfServicesThatTheGroupHasNeverHeardOfWaitOnTheDisk(t *testing.T) {
	const replies, size = 128, 64 << 10
	lower(t, &defaults.Host.WaitingBytes, replies*size/8)
	for _, callers := range []uint64{1, replies} {
		g := newBench(t)
		for n := range uint64(replies) {
			g.stream(1, (&grid.Message{Kind: grid.KindOutcome, To: grid.ServiceID(4 + n%callers), Epoch: 1, From: far, Number: n + 1, Body: make([]byte, size)}).Append(nil))
		}
		g.expectMemoryWithinBounds()
		g.restart()
		for id := range uint32(callers) {
			g.rows(&control.Row{Service: 4 + id, Address: fmt.Sprint("s", id), Owner: 1, Epoch: 2})
		}
		g.acknowledgeAll(1)
		whole := 0
		for _, m := range g.sent {
			if m.Kind == grid.KindOutcome && m.Status == grid.Replied && m.Epoch == 2 {
				whole += len(m.Body) / size
			}
		}
		g.expect(whole, fmt.Sprint(replies))
		g.expectNothingLeft()
	}

	g, heard := newBench(t), 0
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		for n := 0; n < replies && m.Kind == sandbox.KindCall; n++ {
			_ = h.Call([]byte("far"), []byte("ask"), nil, []byte("heard"), nil, 0)
		}
		heard += len(m.Body) / size
		return nil
	}
	g.client(1, g.now, "gather")
	g.host.rows[far].Epoch = 0 // as if a had made its calls in another group
	for n := range uint64(replies) {
		g.stream(1, outcomeFromFar(n+1, grid.Replied, make([]byte, size)))
	}
	g.expectMemoryWithinBounds()
	g.rows(&control.Row{Service: uint32(far), Address: "far", Owner: 1, Epoch: 1})
	g.settle()
	g.expect(heard, fmt.Sprint(replies))
	g.expectNothingLeft()
}
