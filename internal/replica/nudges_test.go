package replica

import (
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/stream"
)

func TestOnlyANudgeThatRepeatsAWaitingOneIsDropped(t *testing.T) {
	var n nudges
	a, b := grid.NodeID{Group: grid.Registry, Index: 1}, grid.NodeID{Group: grid.Registry, Index: 2}
	poll, ack := (&stream.Header{Poll: true}).Append(nil), (&stream.Header{Acked: 1}).Append(nil)
	taken, _ := n.admit(a, grid.FrameProbe, nil)
	for i, c := range []struct {
		from     grid.NodeID
		kind     grid.FrameKind
		content  []byte
		admitted bool
	}{
		{a, grid.FrameProbe, nil, false}, {b, grid.FrameProbe, nil, true},
		{a, grid.FrameSlices, poll, true}, {a, grid.FrameSlices, poll, false},
		{a, grid.FrameSlices, wire.Bytes(poll, []byte("slice")), true}, {a, grid.FrameSlices, ack, true}, {a, grid.FrameSlices, ack, true},
	} {
		if _, ok := n.admit(c.from, c.kind, c.content); ok != c.admitted {
			t.Errorf("frame %d is admitted: %v", i, ok)
		}
	}
	taken()
	if _, ok := n.admit(a, grid.FrameProbe, nil); !ok {
		t.Error("a probe is dropped after the last has been answered")
	}
}
