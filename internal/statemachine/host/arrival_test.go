package host

import (
	"slices"
	"testing"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/movestate"
	"meridian/internal/storage/store"
)

func TestAnArrivalThatIsRefusedBetweenTwoCheckpointsIsSaved(t *testing.T) {
	g := newBench(t)
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{Move: 1, Service: uint32(far), Source: 1}}}).Encode())
	g.stream(1, (&control.Message{Kind: &control.Message_Mirror{Mirror: &control.Mirror{Move: 1, Start: &control.Seal{SourceIndex: 9}}}}).Encode())
	g.host.arrivals.Advance(&control.Observations{Copied: []uint64{1}})
	g.stream(1, encodeChanges(&control.Changes{Move: 1, Pairs: store.AppendChange(nil, []byte("dk"), nil, true)}))
	g.host.Save()
	g.host.arrivals.Advance(&control.Observations{Invalid: []uint64{1}})
	g.restart()
	g.expect(g.host.arrivals.All()[1].State == movestate.Refused, "true")
}

func TestAMoveIsRefusedIfItsRecordsWouldOverfillTheDestination(t *testing.T) {
	g, size := newBench(t), int64(defaults.Host.RecordBytes.Get())
	for i, c := range []struct {
		records int64
		want    movestate.Destination
	}{{size, movestate.Prepared}, {size, movestate.Prepared}, {size / 8, movestate.Refused}, {size / 128, movestate.Prepared}} {
		move := uint64(i + 1)
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{Move: move, Service: uint32(10 + i), Source: 1}}}).Encode())
		g.stream(1,
			(&control.Message{Kind: &control.Message_Mirror{Mirror: &control.Mirror{Move: move, NoCopy: true, Start: &control.Seal{SourceIndex: 9}}}}).Encode(),
			encodeChanges(&control.Changes{Move: move, Seal: &control.Seal{}, RecordBytes: c.records}))
		g.restart()
		g.expect(g.host.arrivals.All()[grid.MoveID(move)].State == c.want, "true")
	}
}

func TestStagedCopiesGiveTheirDiskSpaceToAnOrderedMove(t *testing.T) {
	g := newBench(t)
	g.host.disk = budgets.DiskCredit{Limit: 1000 << 20}
	expect := func(move uint64, mebibytes int64, staged bool) (staying []grid.MoveID) {
		m := &control.Expect{Move: move, Service: uint32(10 + move), Source: 1, Bytes: mebibytes << 20, InRounds: true, Staged: staged}
		g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Expect{Expect: m}}).Encode())
		return slices.DeleteFunc(movestate.InOrder(g.host.arrivals.All()), func(m grid.MoveID) bool { return g.host.arrivals.All()[m].State == movestate.Refused })
	}
	expect(1, 300, true)
	g.expect(expect(2, 300, true), "[1 2]")
	g.expect(expect(3, 300, true), "[1 2]")   // none gives way to another staged one
	g.expect(expect(4, 2000, false), "[1 2]") // or to a move that wouldn't fit anyway
	g.expect(expect(5, 300, false), "[1 5]")
}

func encodeChanges(batch *control.Changes) []byte {
	return (&control.Message{Kind: &control.Message_Changes{Changes: batch}}).Encode()
}

// seal returns what the group would say of a service with that sum, after its last entry.
func (g *bench) seal(sum store.Sum) *control.Seal {
	return &control.Seal{SourceIndex: g.host.env.Index, Digest: sum.Digest, Bytes: sum.Bytes, Keys: sum.Keys}
}
