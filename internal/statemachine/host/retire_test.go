package host

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
)

func inquiry(numbers ...uint64) []byte {
	m := grid.Message{Kind: grid.KindInquiry, To: a, Epoch: 1, From: far, Number: numbers[len(numbers)-1]}
	for _, n := range numbers {
		m.Body = wire.Uint(m.Body, n)
	}
	return m.Append(nil)
}

// outcomes returns those that have been sent since it last looked.
func (g *bench) outcomes() (outcomes []string) {
	names := map[grid.Status]string{grid.Replied: "replied", grid.Rejected: "rejected", grid.Lost: "lost"}
	for _, m := range g.sent {
		if m.Kind == grid.KindOutcome {
			outcomes = append(outcomes, fmt.Sprint(m.Number, ":", names[m.Status]))
		}
	}
	g.sent = nil
	return outcomes
}

func TestACallThatAnInquiryHasRejectedNeverRuns(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newBench(t)
		g.stream(1, call(a, 1, 0, "set"), call(a, 2, 1, "defer"), call(a, 4, 3, "set"), call(a, 5, 4, "set"))
		g.expect(g.outcomes(), "[1:replied]")
		g.stream(1, inquiry(1, 2, 3, 4))
		g.flushTwice(restarts)
		g.expect(g.outcomes(), "[1:replied 3:rejected 4:rejected 5:replied]")

		// Call 3 was only held up in another group. It comes long after an ordinary record would have been forgotten.
		g.restart()
		g.wait(time.Minute)
		g.stream(1, (&grid.Message{Kind: grid.KindForget, To: a, Epoch: 1, From: far, Number: 2}).Append(nil))
		for _, m := range g.sent {
			g.expect(m.Kind == grid.KindMayForget, "false")
		}
		g.stream(2, call(a, 3, 2, "set"))
		g.expect(g.ran, "[a:1 a:2 a:5]")
		g.expect(g.host.waitingPool().Used, "0")
	})
}

func TestARetiredGroupIsNotHeardAfterARestart(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newBench(t)
		g.stream(2, call(a, 2, 1, "set"))
		retire := &control.Retire{Group: 2, Dead: true, LostServices: []uint32{uint32(far)}}
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: retire}}).Encode())
		g.flushTwice(restarts)
		g.expect(g.host.waitingPool().Used, "0")
		g.restart()
		g.stream(2, call(a, 1, 0, "set"))
		g.expect(g.ran, "[]")
	})
}

// Another group passes the call on after the retirement. The one before it was lost with its caller, who can't inquire.
func TestALateCallOfALostServiceDoesNotWaitForEver(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newBench(t)
		retire := &control.Retire{Group: 2, Dead: true, LostServices: []uint32{uint32(far)}}
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: retire}}).Encode())
		g.stream(1, call(a, 2, 1, "set"))
		g.flushTwice(restarts)
		g.expect(g.host.waitingPool().Used, "0")
		g.restart()
		g.stream(1, call(a, 3, 2, "set"))
		g.flushTwice(restarts)
		g.expect(g.host.waitingPool().Used, "0")
		g.expect(g.ran, "[]")
	})
}

func withAndWithoutRestarts(t *testing.T, test func(t *testing.T, restarts bool)) {
	t.Run("staying up", func(t *testing.T) { test(t, false) })
	t.Run("restarting", func(t *testing.T) { test(t, true) })
}

// flushTwice plays the registry and group 1 in the flushes that the group has asked for. The host may restart before each.
func (g *bench) flushTwice(restarts bool) {
	for range 2 {
		if restarts {
			g.restart()
		}
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Flush{Flush: &control.Flush{Groups: []uint32{0, 1}}}}).Encode())
		g.stream(1, (&control.Message{Kind: &control.Message_Flushed{Flushed: true}}).Encode())
		g.acknowledgeAll(1)
		g.acknowledgeAll(grid.Registry)
		g.drain(nil)
	}
}

// L155: the callee has come from group 1, which passes its mailbox on. The calls that it had on its disk come after the others. Only call 6 was lost.
func TestCallsOfALostServiceThatAreOnlyOutOfOrderRun(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newBench(t)
		g.stream(1, call(a, 2, 1, "set"))
		retire := &control.Retire{Group: 2, Dead: true, LostServices: []uint32{uint32(far)}}
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: retire}}).Encode())
		g.stream(1, call(a, 4, 3, "set"), call(a, 5, 4, "set"), call(a, 7, 6, "set"))
		g.expect(len(g.host.doubts.all), "1")
		g.stream(1, (&grid.Message{Kind: grid.KindLost, To: a, Epoch: 1, From: far, CallersEpoch: 0}).Append(nil)) // of flushes before its move
		g.wait(time.Hour)
		g.stream(1, call(a, 1, 0, "set"), call(a, 3, 2, "set"))
		g.flushTwice(restarts)
		g.expect(g.ran, "[a:1 a:2 a:3 a:4 a:5]")
		g.expect(g.host.waitingPool().Used, "0")
	})
}

func TestOnlyAServiceThatCannotRunIsBlocked(t *testing.T) {
	g := newBench(t)
	g.flood(b)
	g.stream(1, call(a, 2, 1, "set"), call(99, 1, 0, "set"))
	for range 4 {
		g.wait(time.Millisecond)
		g.host.Sample(time.Second, 1)
	}
	var blocked []string
	for _, b := range g.host.blocked.longest() {
		blocked = append(blocked, fmt.Sprint(b.Service, " ", b.Cause, " ", time.Duration(b.Nanos)))
	}
	g.expect(blocked, "[99 UNKNOWN_ROUTE 3s 1 OUT_OF_ORDER 2s]")
}

// Each step survives a restart. Group 2 has a table and nothing else, and is retired before it has answered.
func TestLostIsBelievedOnlyAfterTwoFlushesInWhichTheRealOutcomeHasNotCome(t *testing.T) {
	g := newBench(t)
	var heard []string
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindOutcome {
			heard = append(heard, fmt.Sprint(string(m.Context), ":", m.Status))
			return nil
		}
		return h.Call([]byte("far"), []byte("ask"), nil, []byte("heard"), m.Body, 0)
	}
	tell := func(from grid.GroupID, m *control.Message) {
		g.restart()
		g.stream(from, m.Encode())
		g.acknowledgeAll(1)
		g.acknowledgeAll(grid.Registry)
		g.wait(time.Millisecond)
	}
	flush := &control.Message{Kind: &control.Message_Flush{Flush: &control.Flush{Groups: []uint32{0, 1, 2}}}}
	flushed := &control.Message{Kind: &control.Message_Flushed{Flushed: true}}
	g.client(1, g.now, "ask")
	g.client(2, g.now, "ask")
	g.stream(1, outcomeFromFar(1, grid.Lost, nil), outcomeFromFar(2, grid.Lost, nil))
	tell(1, flushed)
	tell(grid.Registry, flush)
	g.expect(g.stuck(), "2 calls or outcomes may have been lost with a retired group: their callers wait until groups [2] have passed on all that they hold")
	tell(2, flushed)
	tell(grid.Registry, flush)
	g.stream(1, outcomeFromFar(2, grid.Replied, nil))
	tell(1, flushed)
	g.expect(heard, "[2:0]")
	tell(grid.Registry, &control.Message{Kind: &control.Message_Retire{Retire: &control.Retire{Group: 2}}})
	g.expect(heard, "[2:0 1:3]")
	g.expect(g.host.describeLoad(new(control.LoadQuestion)).Waiting, "0")
}

func TestLostIsDoubtedAgainByACallerThatHasMoved(t *testing.T) {
	g := newBench(t)
	heard := g.relayToFar(func(sandbox.Host) error { return nil })
	g.client(1, g.now, "relay")
	g.stream(1, (&grid.Message{Kind: grid.KindLost, To: a, Epoch: 1, From: far, Number: 1, CallersEpoch: 0}).Append(nil))
	g.expect(fmt.Sprint(*heard, len(g.host.doubts.all)), "0 1")
}

// Only a service that was on the dead group doesn't know what it has run.
func TestADeletedServiceThatHasItsRecordsRejectsACallThatItHasNotRun(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newBench(t)
		g.stream(1, call(a, 1, 0, "set"))
		g.rows(&control.Row{Service: uint32(a), Address: "a", Epoch: 1, Deleted: true})
		g.restart()
		g.stream(1, inquiry(1, 2))
		g.flushTwice(restarts)
		g.expect(g.outcomes(), "[1:replied 1:replied 2:rejected]")
	})
}

func TestACondemnedGroupIsRememberedAndStillHeard(t *testing.T) {
	g := newBench(t)
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: &control.Retire{Group: 2, Condemned: true}}}).Encode())
	g.restart()
	g.stream(2, call(a, 1, 0, "set"))
	g.expect(g.ran, "[a:1]")
	g.expect(g.host.Condemned(), "[2]")
}

// The reject is an outcome like any other, and may be destroyed with a second group.
func TestARejectThatAnInquiryGaveIsGivenAgain(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newBench(t)
		g.stream(1, inquiry(1, 2)) // the callee has never heard of its caller
		g.flushTwice(restarts)
		g.expect(g.outcomes(), "[1:rejected 2:rejected]")
		g.restart()
		g.stream(1, call(a, 3, 2, "set"), inquiry(2, 3, 4))
		g.flushTwice(restarts)
		g.expect(g.outcomes(), "[3:replied 2:rejected 3:replied 4:rejected]")
		g.restart()
		g.stream(1, inquiry(2, 4))
		g.expect(g.outcomes(), "[2:rejected 4:rejected]")
		g.stream(1, callHaving(5, 4), callHaving(6, 5), callHaving(7, 6))
		g.expectRetained(1)
	})
}

// L300: call 1 comes by a group that its callee has left, and the inquiry comes straight. Only call 3 was lost.
func TestACallThatAnInquiryHasPassedRuns(t *testing.T) {
	withAndWithoutRestarts(t, func(t *testing.T, restarts bool) {
		g := newBench(t)
		g.stream(1, call(a, 2, 1, "set"), inquiry(1, 2, 3))
		before := grid.Message{Kind: grid.KindLost, To: a, Epoch: 1, From: far, CallersEpoch: 0, Body: []byte{3, 1, 2, 3}}
		g.stream(1, before.Append(nil)) // of flushes before its move
		g.wait(time.Hour)
		g.expect(g.outcomes(), "[]")
		g.stream(2, call(a, 1, 0, "defer"))
		g.flushTwice(restarts)
		g.expect(g.ran, "[a:1 a:2]")
		g.expect(g.outcomes(), "[2:replied 3:rejected]")
	})
}
