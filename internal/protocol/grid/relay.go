package grid

import "meridian/internal/protocol/wire"

// A Relay carries a frame between a gateway and a replica by way of a third node, because their own link is cut.
//
// The receiver has only the third node's word for who sent the frame. So that node must be another gateway, or
// another replica of the same group: one that the receiver already trusts as far as it trusts either end.
type Relay struct {
	From, To NodeID
	Inner    []byte
}

// Frame encodes r as a FrameRelay.
func (r Relay) Frame() []byte {
	b := append(make([]byte, 0, 16+len(r.Inner)), byte(FrameRelay))
	b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, r.From.Group), r.From.Index), r.To.Group), r.To.Index)
	return append(b, r.Inner...)
}

// OpenRelay takes a FrameRelay without its first byte, which self has received from sender. If it is valid, then
// self either is its To, or should pass the same frame on to that.
func OpenRelay(content []byte, sender, self NodeID) (relay Relay, valid bool) {
	r := wire.Read(content)
	relay = Relay{NodeID{GroupID(r.Uint()), uint16(r.Uint())}, NodeID{GroupID(r.Uint()), uint16(r.Uint())}, r.Rest()}
	via := self
	if relay.To == self {
		via = sender
	} else if relay.From != sender {
		return relay, false
	}
	from, to := relay.From.Group, relay.To.Group
	return relay, r.Err() == nil && len(relay.Inner) > 0 &&
		max(from, to) == Gateways && min(from, to) <= Registry && (via.Group == from || via.Group == to)
}

// A Path is the way to a node: direct, or through a relay. The zero Path is direct.
type Path struct {
	Via     NodeID
	Relayed bool
}

// Through returns the path through a relay.
func Through(via NodeID) Path { return Path{via, true} }

// Next returns the first node on the path to another.
func (p Path) Next(to NodeID) NodeID {
	if p.Relayed {
		return p.Via
	}
	return to
}

// Wrap returns what to send to Next, for a frame to take the path.
func (p Path) Wrap(from, to NodeID, frame []byte) []byte {
	if p.Next(to) == to {
		return frame
	}
	return Relay{from, to, frame}.Frame()
}
