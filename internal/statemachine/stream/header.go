package stream

import "meridian/internal/protocol/wire"

// A Header begins a grid.FrameSlices, which one group's leader sends to another's. It speaks of both streams
// between them. The sender's slices follow it, each behind its length.
type Header struct {
	Term uint64 // in which the sender leads
	Cut  uint64 // the last that the sender has passed or heard of: see machine/cuts.go

	// Of the stream from the sender:
	First  uint64 // the number of the frame's first slice, or of the next to be sent if it has none
	Pass   uint64 // changes whenever the sender goes back to send slices again
	Urgent bool   // the slices should enter the receiver's log at once
	Poll   bool   // the sender's acknowledgement is overdue, and it wants an answer
	// Ahead repeats, in a poll, those of its messages that need not wait for the others, in case the receiver has no space for those.
	// It is encoded like a slice.
	Ahead []byte

	// Of the stream to the sender:
	Acked    uint64 // it has applied this many slices
	Want     uint64 // it wants the slices from this number on again, unless this is 0
	WantPass uint64 // the pass in which it missed them
}

// Append encodes h.
func (h *Header) Append(b []byte) []byte {
	b = wire.Bool(wire.Bool(wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, h.Term), h.Cut), h.First), h.Pass), h.Urgent), h.Poll)
	return wire.Uint(wire.Uint(wire.Uint(wire.Bytes(b, h.Ahead), h.Acked), h.Want), h.WantPass)
}

// ReadHeader is the inverse of Header.Append.
func ReadHeader(r *wire.Reader) Header {
	return Header{r.Uint(), r.Uint(), r.Uint(), r.Uint(), r.Bool(), r.Bool(), r.Bytes(), r.Uint(), r.Uint(), r.Uint()}
}
