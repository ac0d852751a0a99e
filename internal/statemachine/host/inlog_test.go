package host

import (
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/machine"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

// expectInLog has a service begin to arrive from group 1, whose mirror started at index 9.
func (g *bench) expectInLog(move uint64, id grid.ServiceID, module []byte) {
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{Move: move, Service: uint32(id), Source: 1, Module: module}}}).Encode())
	g.stream(1, (&control.Message{Kind: &control.Message_Mirror{Mirror: &control.Mirror{Move: move, NoCopy: true, Start: &control.Seal{SourceIndex: 9}}}}).Encode())
}

// batchOf takes keys and values by turns. An empty value is a deletion.
func batchOf(through uint64, delta store.Sum, pairs ...string) []byte {
	batch := &control.Changes{Move: 1, Through: through, Digest: delta.Digest, Bytes: delta.Bytes, Keys: delta.Keys}
	for ; len(pairs) > 0; pairs = pairs[2:] {
		batch.Pairs = store.AppendChange(batch.Pairs, []byte(pairs[0]), []byte(pairs[1]), pairs[1] != "")
	}
	return encodeChanges(batch)
}

func pairSum(key, value string) store.Sum { return store.SumOf([]byte(key), []byte(value)) }

func TestAServiceThatComesThroughTheLogIsCheckedInItAndIsPartOfTheState(t *testing.T) {
	g := newBench(t)
	g.expectInLog(1, far, nil)
	first := pairSum("Da", "3").Plus(pairSum("Db", "2"))
	g.stream(1, batchOf(8, first, "Da", "1", "Db", "2", "Da", "3"))
	g.expect(g.host.arrivals.All()[1].State == movestate.Verifying, "true") // the source's entry may have more
	g.restart()
	g.stream(1, batchOf(9, pairSum("Da", "4").Minus(first), "Da", "4", "Db", "", "Dc", ""))
	g.restart()
	arrived, tasks := g.host.arrivals.All()[1], g.host.Tasks()
	g.expect([]any{arrived.State == movestate.AwaitingSeal, g.host.Totals()[0].Sum == pairSum("Da", "4")}, "[true true]")
	g.expect([]int{len(tasks.Copies), len(tasks.Checks), len(tasks.Lacking), len(g.host.arrivals.TakeClaims())}, "[0 0 0 0]")
	progress, err := g.host.env.Store.Arrived(arrived.Space)
	g.expect([]any{progress.Done, err, g.host.Totals()[0] == store.Total{Space: arrived.Space, Sum: pairSum("Da", "4")}}, "[false <nil> true]")
}

func TestAServiceThatHasComeThroughTheLogNeedsNoReadForANewKey(t *testing.T) {
	g := newBench(t)
	g.expectInLog(1, far, nil)
	g.stream(1, batchOf(9, pairSum("Da", "1"), "Da", "1"))
	puts := []store.Put{{Key: store.Key{Space: g.host.arrivals.All()[1].Space, Name: []byte("Db")}}}
	g.host.env.Store.PutAll(puts)
	g.expect(puts[0].Missed, "false")
}

func TestPairsThatDoNotAddUpEndAMoveThroughTheLog(t *testing.T) {
	sum := pairSum("Da", "1")
	seal := encodeChanges(&control.Changes{Move: 1, Through: 9, Seal: &control.Seal{Digest: sum.Digest, Bytes: sum.Bytes, Keys: sum.Keys}})
	for name, batch := range map[string][]byte{
		"another value":  batchOf(9, sum, "Da", "2"),
		"a missing pair": batchOf(9, sum),
		"cut short":      encodeChanges(&control.Changes{Move: 1, Through: 9, Pairs: []byte{0xff}, Digest: sum.Digest, Bytes: sum.Bytes, Keys: sum.Keys}),
		"another seal":   batchOf(9, pairSum("Da", "2"), "Da", "2"),
	} {
		t.Run(name, func(t *testing.T) {
			g := newBench(t)
			g.expectInLog(1, far, nil)
			g.stream(1, batch, seal)
			g.expect(g.host.arrivals.All()[1].State == movestate.Refused, "true")
		})
	}
}

func TestASmallServiceIsNotFrozenBeforeItsDestinationHasLoadedItsModule(t *testing.T) {
	g := newBench(t)
	hash := g.withOwnModule(10)
	g.host.modules.SetBudget(1, g.host.lastUses)
	g.observations = nil
	g.expectInLog(1, far, hash)
	g.stream(1, batchOf(9, store.Sum{}))
	g.expect(g.host.arrivals.All()[1].State == movestate.Verifying, "true")
	g.wait(time.Second)
	g.finishLoading()
	g.stream(1, batchOf(10, store.Sum{}))
	g.expect(g.host.arrivals.All()[1].State == movestate.AwaitingSeal, "true")
}

func TestASmallServiceWhoseOrderNamesARateIsCopied(t *testing.T) {
	for _, throttled := range []bool{false, true} {
		g := newBench(t)
		pairsOf{g.host.rows[a].service}.Insert([]byte("Dk"), make([]byte, 100<<10))
		begin := &control.Begin{Move: 1, Service: uint32(a), Destination: 1, Throttled: throttled}
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: begin}}).Encode())
		g.restart()
		g.ready(a, control.Ready_NEAR)
		g.expect((len(g.host.departures.Offered()) == 0) != throttled, "true")
	}
}

func TestAnEntryWithASealRunsNoHandlersUnlessOneHasJustBeenSpared(t *testing.T) {
	g := newBench(t)
	sealAndCall := func(move uint64) {
		g.expectInLog(move, grid.ServiceID(20+move), nil)
		g.numbers[1]++
		seal := encodeChanges(&control.Changes{Move: move, Seal: &control.Seal{}})
		g.apply(machine.Inputs{}.Slice(1, g.numbers[1], wire.Bytes(wire.Bytes(nil, seal), call(a, move, 0, "set"))))
	}
	sealAndCall(1)
	g.expect(g.ran, "[]")
	g.restart()
	sealAndCall(2)
	g.expect(g.ran, "[a:1 a:2]")
}

// L2500. One twin writes a checkpoint just before it is asked to start a mirror, while another service crowds the stream.
func TestTwinsAgreeOnWhetherAServiceGoesThroughTheLog(t *testing.T) {
	play := func(smallBytes int64, checkpoint bool) (g *bench) {
		g = newBench(t)
		lower(t, &defaults.Move.SmallBytes, smallBytes)
		lower(t, &defaults.Move.WindowBytes, 8)
		for _, id := range []grid.ServiceID{b, a} {
			g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Begin{Begin: &control.Begin{Move: uint64(id), Service: uint32(id), Destination: 1}}}).Encode())
		}
		g.ready(b, control.Ready_NEAR)
		if g.client(1, g.now, "set"); checkpoint {
			g.host.Save()
		}
		g.ready(a, control.Ready_NEAR)
		return g
	}
	weight := play(1, true).departure(1).Weight()
	for smallBytes, want := range map[int64]movestate.Source{weight - 1: movestate.Mirroring, weight: movestate.Near} {
		saved, unsaved := play(smallBytes, true), play(smallBytes, false)
		saved.expect([]bool{saved.departure(1).State == want, saved.machine.StateHash() == unsaved.machine.StateHash()}, "[true true]")
	}
}
