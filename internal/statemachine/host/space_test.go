package host

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/modules"
	"meridian/internal/statemachine/layout"
	"meridian/internal/storage/diskspace"
)

const testReserve = 64 << 20

// credit returns one that leaves a rank so many bytes to spare.
func (g *bench) credit(rank diskspace.Rank, spare int64) budgets.DiskCredit {
	written := g.host.disk.Written
	return budgets.DiskCredit{Written: written, Limit: written + spare - diskspace.Usage{Reserve: testReserve}.Spare(rank), Reserve: testReserve}
}

// grant gives the host such a credit, as a fact would.
func (g *bench) grant(rank diskspace.Rank, spare int64) {
	g.host.onDiskCredit(&control.DiskCredit{Limit: g.credit(rank, spare).Limit, Reserve: testReserve})
}

func (g *bench) settle() {
	for range 1000 {
		g.wait(time.Millisecond)
	}
}

func TestOutcomesWaitForDiskSpaceAndAreNotLost(t *testing.T) {
	const calls, spare = 100, 8 << 20
	g := newBench(t)
	value := make([]byte, 1<<20)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindOutcome {
			return h.Put(m.Context, value)
		}
		for i := 0; i < calls && string(m.Method) == "ask"; i++ {
			if err := h.Call([]byte(m.Self), []byte("nothing"), nil, []byte("store"), fmt.Append(nil, i), 0); err != nil {
				return err
			}
		}
		return nil
	}
	g.grant(diskspace.Write, spare)
	g.expect(g.client(1, g.now, "ask"), "1 replied")
	g.settle()
	if stored := g.host.rows[a].service.data.Bytes; stored > spare+2*int64(len(value)) {
		t.Fatalf("with %d bytes to spare, outcomes have stored %d", spare, stored)
	}
	g.expect(g.client(2, g.now, "read"), "2 replied")

	g.restart()
	g.grant(diskspace.Write, 2*calls<<20)
	g.settle()
	s := g.host.rows[a].service
	g.expect(fmt.Sprint(s.data.Keys, s.outgoing.Len(), s.outgoing.CalleeCount(), s.outgoing.Unanswered(), g.host.unansweredPool().Used, g.host.unpostedBytes()), "100 0 0 {0 0} 0 0")
}

func TestNoOutcomePassesThoseThatFullDisksHavePutOff(t *testing.T) {
	g := newBench(t)
	var order []byte
	g.handler = func(h sandbox.Host, m *sandbox.Message) (err error) {
		if m.Kind != sandbox.KindOutcome {
			return h.Call([]byte("far"), []byte("ask"), nil, []byte("store"), m.Body, 0)
		} else if err = h.Put(m.Context, make([]byte, 1000)); err == nil {
			order = append(order, m.Context...)
		}
		return err
	}
	var outcomes [][]byte
	for n := uint64(1); n <= 8; n++ {
		g.client(n, g.now, "ask")
		outcomes = append(outcomes, outcomeFromFar(n, grid.Replied, nil))
	}
	g.grant(diskspace.Write, -1)
	g.stream(1, outcomes[:4]...)
	g.host.rows[a].service.restUntil = g.now.Add(time.Second / 2) // so that the others are waiting when there is space
	g.stream(1, outcomes[4:]...)
	g.grant(diskspace.Write, 1<<20)
	if g.settle(); string(order) != "12345678" {
		t.Errorf("the outcomes were stored in the order %s", order)
	}
}

// The handlers ignore ErrNoRoom, so each would lose its call or its reply if a full disk were given that name.
func TestAFullDiskStopsAHandlerThatCallsOrRepliesAndSaysWhy(t *testing.T) {
	g := newBench(t)
	var ran []string
	tolerate := func(err error) error {
		if errors.Is(err, sandbox.ErrNoRoom) {
			return nil
		}
		return err
	}
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		switch string(m.Method) {
		case "ask":
			return tolerate(h.Call([]byte(m.Self), []byte("fill"), nil, []byte("heard"), nil, 0))
		case "fill":
			g.grant(diskspace.LargeReply, -1)
		case "heard":
			return tolerate(h.Call([]byte(m.Self), []byte("last"), nil, nil, nil, 0))
		case "last":
			ran = append(ran, "last")
		case "large":
			ticket, _ := h.Defer()
			return tolerate(h.ReplyTo(ticket, make([]byte, grid.MaxBodyBytes)))
		}
		return nil
	}
	g.expect(g.client(1, g.now, "ask"), "1 replied")
	g.settle()
	g.expect(g.client(2, g.now, "ask"), "2 rejected "+errReadOnly.Error())
	g.expect(g.client(3, g.now, "large"), "3 rejected "+errLargeReply.Error())
	g.expect(ran, "[]")
	g.grant(diskspace.Write, 1<<20)
	g.settle()
	g.expect(ran, "[last]")
}

func TestDeferredRepliesDoNotFillADisk(t *testing.T) {
	const calls, spare = 100, 8 << 20
	g := newBench(t)
	reply := make([]byte, grid.MaxBodyBytes)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		if m.Kind == sandbox.KindTimer {
			r := wire.Read(m.Body)
			return h.ReplyTo(r.Uint(), reply)
		}
		ticket, _ := h.Defer()
		return h.SetTimer(wire.Uint(nil, ticket), m.Now+1e9, []byte("reply"), wire.Uint(nil, ticket))
	}
	for n := range uint64(calls) {
		g.client(n+1, g.now, "defer")
	}
	g.grant(diskspace.LargeReply, spare)
	g.wait(time.Second)
	g.settle()
	if saved := g.host.rows[a].service.SavedBytes; saved > spare+2*grid.MaxBodyBytes {
		t.Fatalf("with %d bytes to spare, %d bytes of outcomes were saved", spare, saved)
	}
	g.grant(diskspace.Growth, 2*calls<<20)
	g.wait(time.Second)
	g.settle()
	g.expect(len(g.answers), fmt.Sprint(calls))
}

func TestAsADiskFillsAServiceMayDoLessAndLess(t *testing.T) {
	g := newBench(t)
	g.handler = func(h sandbox.Host, m *sandbox.Message) error {
		switch string(m.Method) {
		case "grow":
			return h.Put(m.Body, nil)
		case "overwrite":
			return h.Put([]byte("1"), nil)
		case "delete":
			return h.Delete([]byte("1"))
		case "large":
			return h.Reply(make([]byte, grid.MaxBodyBytes))
		}
		return nil
	}
	g.expect(g.client(1, g.now, "grow"), "1 replied")
	g.grant(diskspace.Growth, -1)
	g.expect(g.client(2, g.now, "grow"), "2 rejected "+errDiskFull.Error())
	g.expect(g.client(3, g.now, "overwrite"), "3 replied")
	g.grant(diskspace.Write, -1)
	g.expect(g.client(4, g.now, "overwrite"), "4 rejected "+errReadOnly.Error())
	g.grant(diskspace.LargeReply, -1)
	g.expect(g.client(5, g.now, "large"), "5 rejected "+errLargeReply.Error())
	g.expect(g.client(6, g.now, "read"), "6 replied")
	g.expect(g.client(7, g.now, "delete"), "7 replied")
	g.grant(diskspace.ClientCall, -1)
	g.expect(g.client(8, g.now, "read"), "8 busy")
	g.expect(g.client(7, g.now, "delete"), "7 replied")
}

func TestDeletingAServiceNeedsNoSpaceForItsLargeOutcomes(t *testing.T) {
	g := newBench(t)
	g.client(1, g.now, "set")
	g.client(2, g.now, "large")
	g.restart()
	g.grant(diskspace.LargeReply, 0)
	g.rows(&control.Row{Service: 1, Address: "a", Epoch: 1, Deleted: true})
	if dirty := g.store.Dirty(); dirty > grid.MaxBodyBytes/2 {
		t.Fatalf("the checkpoint that frees the service must write %d bytes", dirty)
	}
	g.expect(g.client(1, g.now, "set"), "1 replied")
	g.expect(len(g.client(2, g.now, "large")), fmt.Sprint(len("2 replied ")+grid.MaxBodyBytes))
	g.expect(g.client(3, g.now, "set"), "3 rejected "+errDeleted.Error())
	g.restart()
	old := g.host.rows[a].service.space
	g.passSeconds(grid.OutcomeTTL + 10*time.Second)
	if s := g.host.rows[a].service; s.space == old || s.size() > 0 {
		t.Fatalf("its outcomes have expired, and the service still has %d bytes", s.size())
	}
}

// keepOldCopy gives the group the copy of a service that has left, by a move that has yet to settle.
func (g *bench) keepOldCopy(move grid.MoveID, offer *layout.Offer) {
	old := &layout.OldCopy{Space: uint64(keyspace.Arrived(move)), Offer: offer, FreeAt: int64(grid.Never)}
	g.host.departures.Load(&layout.Host{OldCopies: map[uint64]*layout.OldCopy{uint64(move): old}})
}

func TestALowDiskKeepsOnlyTheOldCopiesThatADestinationMayDependOn(t *testing.T) {
	const unstable, released = 1, 2
	g := newBench(t)
	for _, move := range []grid.MoveID{unstable, released} {
		g.keepOldCopy(move, &layout.Offer{Mirrored: 1})
	}
	g.host.departures.Release(&control.Release{Move: released})
	g.grant(diskspace.KeptLog, 1<<20)
	if g.wait(time.Second); len(g.host.departures.OldCopies()) != 2 {
		t.Fatal("with space to spare, a copy was not kept for the replicas that missed it")
	}
	g.grant(diskspace.KeptLog, -1)
	if g.wait(time.Millisecond); g.host.departures.OldCopies()[unstable] == nil || g.host.departures.OldCopies()[released] != nil {
		t.Errorf("on a low disk it keeps %v", g.host.departures.OldCopies())
	}
}

func TestTheOldCopyOfAServiceThatWentThroughTheLogIsKeptOnlyUntilItsRelease(t *testing.T) {
	const unstable, released = 1, 2
	g := newBench(t)
	for _, move := range []grid.MoveID{unstable, released} {
		g.keepOldCopy(move, nil)
	}
	g.host.departures.Release(&control.Release{Move: released})
	g.grant(diskspace.KeptLog, 1<<20)
	if g.wait(time.Second); g.host.departures.OldCopies()[unstable] == nil || g.host.departures.OldCopies()[released] != nil {
		t.Errorf("it keeps %v", g.host.departures.OldCopies())
	}
}

func TestAModuleIsStoredOnlyIfServicesMayGrowByAsMuchAndIsFreedOnRequest(t *testing.T) {
	g := newBench(t)
	send := func(fill byte) (hash modules.Hash) {
		code := append(make([]byte, 1<<20), fill)
		hash = sha256.Sum256(code)
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Module{Module: &control.Module{Hash: hash[:], Code: code}}}).Encode())
		return hash
	}
	g.grant(diskspace.Growth, 3<<19)
	first, second := send(1), send(2)
	g.expect(fmt.Sprint(len(g.host.modules.Code(first)), len(g.host.modules.Code(second))), "1048577 0")
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_DropModule{DropModule: &control.DropModule{Hash: first[:]}}}).Encode())
	g.restart()
	g.expect(fmt.Sprint(len(g.host.modules.Code(first)), g.host.modules.Len(), len(g.host.modules.Compiling())), "0 1 1")
	g.expect(g.client(1, g.now, "set"), "1 replied")
}

// The callers' group takes nothing, so the replies stay on the stream.
func TestWhatWaitsOnFullDisksFitsTheirReserve(t *testing.T) {
	for _, method := range []string{"wait", "large"} {
		g := newBench(t)
		g.grant(diskspace.Growth, -1)
		g.handler = func(h sandbox.Host, m *sandbox.Message) error {
			if method == "large" {
				return h.Reply(make([]byte, grid.MaxBodyBytes))
			}
			return nil
		}
		if method == "wait" {
			g.host.rows[a].service.restUntil = grid.Never
		}
		for n := range uint64(100) {
			call := grid.Message{Kind: grid.KindCall, To: a, Epoch: 1, From: far, Number: n + 1, After: n, Method: []byte(method), Body: make([]byte, 512<<10)}
			g.stream(1, call.Append(nil))
		}
		if waiting := g.host.WaitingBytes() + int64(g.machine.StreamBytes()); waiting > testReserve/8 {
			t.Errorf("%s: every checkpoint must hold %d bytes", method, waiting)
		}
	}
}
