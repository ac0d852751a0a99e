package machine

import (
	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/wire"
)

// entryFormat is the first byte of an entry. A replica refuses one that it doesn't know.
const entryFormat = 4

// An entry is its format, the time, the leader's facts, and then any number of these inputs.
const (
	inputSlice = iota + 1
	inputAck
	inputCalls
	inputRequest
)

// Inputs is part of an entry that is being put together.
type Inputs []byte

// Slice adds a slice of the stream from a group.
func (in Inputs) Slice(from grid.GroupID, number uint64, data []byte) Inputs {
	return wire.Bytes(wire.Uint(wire.Uint(append(in, inputSlice), from), number), data)
}

// Ack adds that a group has taken our slices up to number.
func (in Inputs) Ack(from grid.GroupID, number uint64) Inputs {
	return wire.Uint(wire.Uint(append(in, inputAck), from), number)
}

// Calls adds the content of a grid.FrameCalls.
func (in Inputs) Calls(calls []byte) Inputs { return wire.Bytes(append(in, inputCalls), calls) }

// Request adds the exchange of a grid.FrameSubmit.
func (in Inputs) Request(r Request) Inputs {
	return wire.Bytes(wire.Fixed(wire.Uint(append(in, inputRequest), r.Gateway), r.ID), r.Body)
}

// Entry puts an entry together. Facts may be nil.
func Entry(now grid.Time, facts *control.Facts, inputs ...Inputs) []byte {
	var encoded []byte
	if facts != nil {
		encoded = control.Append(nil, facts)
	}
	size := 24 + len(encoded)
	for _, in := range inputs {
		size += len(in)
	}
	entry := wire.Bytes(wire.Uint(append(make([]byte, 0, size), entryFormat), now), encoded)
	for _, in := range inputs {
		entry = append(entry, in...)
	}
	return entry
}
