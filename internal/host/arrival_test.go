package host

import (
	"testing"

	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/store"
)

func TestAnArrivalThatIsRefusedBetweenTwoCheckpointsIsSaved(t *testing.T) {
	g := newBench(t)
	g.stream(grid.Registry, (&control.Message{Kind: &control.Message_Expect{Expect: &control.Expect{Move: 1, Service: uint32(far), Source: 1}}}).Encode())
	g.stream(1,
		(&control.Message{Kind: &control.Message_Mirror{Mirror: &control.Mirror{Move: 1, NoCopy: true, Start: &control.Seal{SourceIndex: 9}}}}).Encode(),
		encodeChanges(&control.Changes{Move: 1, Pairs: store.AppendChange(nil, []byte("dk"), nil, true)}))
	g.host.Save()
	g.host.advanceArrivals(&control.Facts{Invalid: []uint64{1}})
	g.restart()
	g.expect(g.host.arrivals[1].stage == refused, "true")
}
