package consensus

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// Most of the bytes that a busy leader sends are the copies of its entries. So it can pair its followers, and have the steadier
// of each pair pass the other's appends on. To Raft that is a slower link. Answers and heartbeats still go directly, and a
// pair is parted at the first tick at which either lacks an entry from before the last.
//
// A grid.FrameAppends holds the leader's index, the receiver's, the receiver's envelope without its last entry's data, the length
// of that data, and then the relay's own envelope if it ends with the same. Otherwise the data stands alone.

// relays is a leader's record of this.
type relays struct {
	wanted bool
	unsent []outgoing // until the end of Drive
}

// An outgoing is an append for one of a pair: see envelope.parts.
type outgoing struct {
	to, via    int
	head, rest []byte
}

// SetRelaying says whether followers should pass large entries on.
func (n *Node) SetRelaying(wanted bool) { n.relays.wanted = wanted }

// chooseRelays is given the log's last index at the last tick.
func (n *Node) chooseRelays(before uint64) {
	for i, p := range n.others {
		p.via, p.paired = i, false
	}
	if !n.relays.wanted || !n.Limits.BusyBytes.Reached(n.Log.Bytes(before)) {
		return
	}
	match := n.matches()
	sound := slices.DeleteFunc(slices.Clone(n.Steadiest()), func(i uint16) bool { return !n.peers[i].flowing || match[i] < before })
	direct := min(len(sound), grid.Majority(n.Replicas)-1)
	for rank, i := range sound[direct:] {
		relay, p := &n.peers[sound[rank]], &n.peers[i]
		p.via, p.paired, p.batched, relay.paired, relay.batched = relay.via, true, false, true, false
	}
}

// sendPaired sends the appends that transmit has kept back.
func (n *Node) sendPaired() {
	unsent := n.relays.unsent
	for i, o := range unsent {
		if o.head == nil { // it has gone with its partner's
			continue
		}
		var partner outgoing
		later := unsent[i+1:]
		if j := slices.IndexFunc(later, func(l outgoing) bool { return l.head != nil && l.via == o.via && l.to != o.to }); j >= 0 && sameData(later[j].rest, o.rest) {
			partner, later[j].head = later[j], nil
		}
		switch {
		case o.to != o.via:
			n.sendAppends(o.via, grid.Urgent, int(n.Self.Index), o, partner.head)
		case partner.head != nil:
			n.sendAppends(o.via, grid.Urgent, int(n.Self.Index), partner, o.head)
		default:
			world.SendJoined(n.World, n.node(o.to), grid.Urgent, o.head, o.rest)
		}
	}
	clear(unsent)
	n.relays.unsent = unsent[:0]
}

func sameData(a, b []byte) bool { return len(a) == len(b) && (len(a) == 0 || &a[0] == &b[0]) }

func (n *Node) sendAppends(next int, channel grid.Channel, leader int, o outgoing, relaysHead []byte) {
	head := wire.Bytes(wire.Uint(wire.Uint([]byte{byte(grid.FrameAppends)}, leader), o.to), o.head)
	world.SendJoined(n.World, n.node(next), channel, append(wire.Uint(head, len(o.rest)), relaysHead...), o.rest)
}

// ReceiveAppends takes a grid.FrameAppends without its first byte. One that is malformed is dropped.
func (n *Node) ReceiveAppends(from int, content []byte) {
	r := wire.Read(content)
	leader, to, head, shared, own := r.Uint(), r.Uint(), r.Bytes(), r.Uint(), r.Rest()
	if r.Err() != nil || max(leader, to) >= uint64(n.Replicas) || len(head) == 0 || shared > uint64(len(own)) {
		return
	}
	rest := own[len(own)-int(shared):]
	if to != uint64(n.Self.Index) {
		if int(leader) != from {
			return
		}
		if n.sendAppends(int(to), grid.Urgent, from, outgoing{to: int(to), head: head, rest: rest}, nil); len(own) > len(rest) {
			n.Receive(from, own[1:])
		}
		return
	}
	// A relay brings no news of who leads, or lives. It may still be listening to a machine that we know to be replaced.
	e, err := decodeEnvelope(slices.Concat(head[1:], rest))
	if m := e.message; err == nil && m.GetType() == pb.MsgApp && m.GetTerm() == n.term && n.following() && n.lead == voterID(int(leader)) && e.life == n.peers[leader].life {
		n.Event("append relayed")
		n.take(int(leader), &e)
	}
}

func (n *Node) node(index int) grid.NodeID {
	return grid.NodeID{Group: n.Self.Group, Index: uint16(index)}
}
