package host

import (
	"crypto/sha256"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/arrival"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/machine"
)

// withFrozen has a frozen for move 1, to group 1.
func withFrozen(t *testing.T) *bench {
	g := newBench(t)
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: 1, Service: uint32(a), Destination: 1}}}).Encode())
	g.observations = &control.Observations{Reachable: []uint32{1, uint32(grid.Registry)}, MayFreeze: true}
	g.ready(a, control.Ready_NEAR)
	g.ready(a, control.Ready_VERIFIED)
	g.expect(g.host.rows[a].service.frozen(), "true")
	return g
}

func (g *bench) attempt(id grid.AttemptID, bytes int) {
	c := grid.ClientCall{To: a, Epoch: 1, Attempt: id, Number: uint64(id), FirstSent: g.now, Method: []byte("set"), Body: make([]byte, bytes)}
	g.apply(machine.Inputs{}.Calls(wire.Bytes(nil, c.Append(nil))))
}

// A gateway would tell its client that a call which the destination runs has never run.
func TestASourceTurnsBackOnlyTheAttemptsThatItHasNotCopied(t *testing.T) {
	g := withFrozen(t)
	g.attempt(1, 0)
	g.attempt(2, defaults.Move.HeldCopyBytes.Get())
	g.attempt(3, 0) // it would fit, but may not pass the other
	g.restart()
	g.rows(&control.Row{Service: uint32(a), Owner: 1, Epoch: 2, Move: 1})
	g.expect(g.attemptsTold(grid.Moved), "[2 3 0]") // the last only tells every gateway of the new route
	g.expect(g.host.waitingPool().Used, "0")
}

func TestAnAbortPutsTheOriginalsBackInTheirOrder(t *testing.T) {
	g := withFrozen(t)
	g.stream(2, call(a, 1, 0, "set"), call(a, 2, 0, "set")) // neither names the other, so only the mailbox orders them
	g.restart()
	g.expect(len(g.departure(1).Copied.Messages), "2")
	abort := (&control.Message{Kind: &control.Message_Abort{Abort: &control.Abort{Move: 1}}}).Encode()
	g.numbers[2]++
	g.numbers[grid.Registry]++
	g.apply(machine.Inputs{}.Slice(2, g.numbers[2], wire.Bytes(nil, call(a, 3, 0, "set"))).Slice(grid.Registry, g.numbers[grid.Registry], wire.Bytes(nil, abort)))
	g.expect(g.ran, "[a:1 a:2 a:3]")
	g.expect(g.host.waitingPool().Used, "0")
}

// The destination took over, gave the service to group 2, and died without having taken the copy.
func TestACopiedOutcomeIsSentOnWhenItsDestinationIsRetired(t *testing.T) {
	g := withFrozen(t)
	g.stream(2, (&grid.Message{Kind: grid.KindOutcome, To: a, Epoch: 1, From: far, Number: 7}).Append(nil), call(a, 1, 0, "set"))
	g.rows(&control.Row{Service: uint32(a), Owner: 1, Epoch: 2, Move: 1}, &control.Row{Service: uint32(a), Owner: 2, Epoch: 3, Move: 2})
	g.expect(len(g.sent), "0")
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Retire{Retire: &control.Retire{Group: 1, Dead: true}}}).Encode())
	g.expect(len(g.sent) == 1 && g.sent[0].Kind == grid.KindOutcome && g.sent[0].Epoch == 3, "true")
}

func TestADestinationKeepsCopiesThroughARestartAndAnswersNoneAfterAnAbort(t *testing.T) {
	g := newBench(t)
	attempt := (&grid.ClientCall{To: far, Epoch: 1, Number: 1, FirstSent: g.now}).Append(nil)
	held := (&control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: 1, Messages: [][]byte{attempt, nil}}}}).Encode()
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{Move: 1, Service: uint32(far), Source: 1}}}).Encode())
	g.stream(1,
		(&control.Message{Kind: &control.Message_Mirror{Mirror: &control.Mirror{Move: 1, NoCopy: true, Start: &control.Seal{SourceIndex: 9}}}}).Encode(),
		encodeChanges(&control.Changes{Move: 1, Seal: &control.Seal{}}), held)
	g.stream(2, held) // not the source
	g.restart()
	g.expect(g.host.waitingPool().Used == mailbox.Charge(attempt), "true")
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Abort{Abort: &control.Abort{Move: 1}}}).Encode())
	g.stream(1, held)
	g.expect([]any{g.host.waitingPool().Used, len(g.answers), g.host.arrivals.ExpectsCopies()}, "[0 0 false]")
}

var closedToAll = &control.Access{Tenant: "acme"}

// P932, S1011.
func TestAServiceIsNotFrozenWithCallsWhoseResendsWouldBeShutOut(t *testing.T) {
	g := newBench(t)
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: 1, Service: uint32(a), Destination: 1}}}).Encode())
	g.observations = &control.Observations{Reachable: []uint32{1, uint32(grid.Registry)}, MayFreeze: true}
	g.ready(a, control.Ready_NEAR)
	g.handler = func(h sandbox.Host, _ *sandbox.Message) error { // which waits for a lookup
		return h.Call([]byte("nowhere"), []byte("m"), nil, nil, nil, 0)
	}
	g.attempt(1, defaults.Move.HeldCopyBytes.Get())
	g.host.tenants.setAccess(&g.host.rows[a], closedToAll)
	g.ready(a, control.Ready_VERIFIED)
	g.expect(g.host.rows[a].service.frozen(), "false")
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_LookUp{LookUp: 1}}).Encode())
	g.wait(time.Millisecond)
	g.expect([]any{g.lastStatus() == grid.Rejected, g.host.rows[a].service.frozen()}, "[true true]")
}

// P932.
func TestADestinationRunsTheCopiesOfAClosedServicesCalls(t *testing.T) {
	g, module := newBench(t), sha256.Sum256([]byte("code"))
	g.rows(&control.Row{Service: 10, Address: "acme:10", Module: module[:], Owner: 1, Epoch: 1, Access: closedToAll})
	attempt := (&grid.ClientCall{To: 10, Epoch: 1, Caller: grid.NewCaller("zeta", "bob", false), Number: 1, FirstSent: g.now, Method: []byte("set")}).Append(nil)
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{Move: 1, Service: 10, Source: 1}}}).Encode())
	g.stream(1,
		(&control.Message{Kind: &control.Message_Mirror{Mirror: &control.Mirror{Move: 1, NoCopy: true, Start: &control.Seal{SourceIndex: 9}}}}).Encode(),
		encodeChanges(&control.Changes{Move: 1, Seal: &control.Seal{}}),
		(&control.Message{Kind: &control.Message_Held{Held: &control.Held{Move: 1, Messages: [][]byte{attempt}}}}).Encode())
	g.rows(&control.Row{Service: 10, Module: module[:], Epoch: 2, Move: 1, Access: closedToAll})
	g.expect(g.told(), "1 replied")
}

// P1014.
func TestAClosedServicesCallsAreCopiedBeforeItsBacklog(t *testing.T) {
	g := withFrozen(t)
	s := g.host.rows[a].service
	for number := uint64(1); !defaults.Move.HeldCopyBytes.Exceeded(s.mail.Bytes()); number++ {
		g.host.Deliver(call(a, number, 0, "set"))
	}
	g.host.Deliver((&grid.ClientCall{To: a, Epoch: 1, Attempt: 1, Number: 1, FirstSent: g.now, Body: make([]byte, 1000)}).Append(nil))
	g.host.tenants.setAccess(&g.host.rows[a], closedToAll)
	g.expect(defaults.Move.HeldCopyBytes.Exceeded(leaver{s}.ShutOutBytes()), "false")
	g.wait(0)
	g.rows(&control.Row{Service: uint32(a), Owner: 1, Epoch: 2, Move: 1})
	g.expect(g.attemptsTold(grid.Moved), "[0]")
}

// awaitHeld puts the group where it is after a move's commit, while the source has yet to send its last copy.
func (g *bench) awaitHeld(move uint64, source uint32) {
	g.host.loadArrivals(&layout.Host{HeldCopies: []*layout.HeldCopies{{Move: move, Source: source}}}, nil, arrival.Aside{})
}
