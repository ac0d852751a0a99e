package machine

import (
	"iter"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// entryFormat is the first byte of an entry. A replica refuses one that it doesn't know.
const entryFormat = 28

// Formats has the versions of what this package writes, for package formats.
var Formats = []int{entryFormat, stateFormat}

// An entry is its format, the time, the leader's observations, and then any number of these inputs.
const (
	inputSlice = iota + 1
	inputAck
	inputCalls
	inputRequest
	inputAhead
)

// Inputs is part of an entry that is being put together.
type Inputs []byte

// Slice adds a slice of the stream from a group.
func (in Inputs) Slice(from grid.GroupID, number uint64, data []byte) Inputs {
	return wire.Bytes(wire.Uint(wire.Uint(append(in, inputSlice), from), number), data)
}

// Ahead adds messages from a group that have passed the slices before them. They will come again in their places.
func (in Inputs) Ahead(from grid.GroupID, messages []byte) Inputs {
	return wire.Bytes(wire.Uint(append(in, inputAhead), from), messages)
}

// EachAhead yields those of a slice's messages that may go ahead: a destination's word on how far its copy is, which
// depends on no other message, and does no harm if it comes twice.
func EachAhead(slice []byte) iter.Seq2[[]byte, *control.Message] {
	return func(yield func([]byte, *control.Message) bool) {
		for r := wire.Read(slice); r.More(); {
			message := r.Bytes()
			if !control.IsReady(message) {
				continue
			}
			if m, err := control.Decode(message); err == nil && m.GetReady() != nil && !yield(message, m) {
				return
			}
		}
	}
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

// Entry puts an entry together. Observations may be nil.
func Entry(now grid.Time, observations *control.Observations, inputs ...Inputs) []byte {
	var encoded []byte
	if observations != nil {
		encoded = control.Append(nil, observations)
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

// An input is one of an entry's inputs, decoded.
type input struct {
	kind    uint64
	from    grid.GroupID // of a slice or an acknowledgement
	gateway uint16       // of a request
	number  uint64       // of the slice, or the request's id
	data    []byte
}

// eachInput yields the entry's inputs, up to the first that is malformed.
func (e Opened) eachInput(yield func(input) bool) {
	for r := e.inputs; r.More(); {
		in, from := input{kind: r.Uint()}, uint64(0)
		switch in.kind {
		case inputSlice:
			from, in.number, in.data = r.Uint(), r.Uint(), r.Bytes()
		case inputAck:
			from, in.number = r.Uint(), r.Uint()
		case inputAhead:
			from, in.data = r.Uint(), r.Bytes()
		case inputCalls:
			in.data = r.Bytes()
		case inputRequest:
			in.gateway, in.number, in.data = uint16(r.Uint()), r.Fixed(), r.Bytes()
		default:
			r.Fail()
		}
		if in.from = grid.GroupID(from); r.Err() == nil && from <= uint64(grid.Registry) && !yield(in) {
			return
		}
	}
}

// Controls yields the control messages that the entry has from a group, without applying them. They may include
// some that an earlier entry has brought already, or that a later one will bring again.
func (e Opened) Controls(from grid.GroupID) iter.Seq[*control.Message] {
	return func(yield func(*control.Message) bool) {
		for in := range e.eachInput {
			for r := wire.Read(in.data); in.kind == inputSlice && in.from == from && r.More(); {
				if m, err := control.Decode(r.Bytes()); err == nil && !yield(m) {
					return
				}
			}
		}
	}
}
