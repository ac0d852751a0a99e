// Package carriers lets followers carry a leader's frames to and from other groups.
//
// A leader with 47 peers would send and receive 94 packets for each entry, which can cost more than running it, while its
// followers' machines are half idle. So it gives each of a few followers one bundle, with the frames for a share of the peers.
// That carrier passes each on to the peer's carrier, which gathers what comes and gives its own leader one bundle.
//
// To a stream this is only another network, which may lose, delay or reorder frames. A path is used only while round trips by it
// are seen to end in time (link.go), so nothing has to detect a carrier's failure, and frames go directly in any doubt.
//
// The package has no clock. journal/packets-of-a-leader.md has the figures.
package carriers

import (
	"iter"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// A Parcel goes from one leader to another, by way of a carrier in each group. A leader may be its own.
type Parcel struct {
	From, To grid.NodeID
	Out, In  uint16        // the carriers, in the groups of From and of To
	Stamp    time.Duration // From's time, if it wants that returned
	Echo     time.Duration // the last Stamp that From has had from To
	Urgent   bool          // no carrier may wait for more
	Slices   []byte        // a grid.FrameSlices without its first byte, or nothing
}

func (p *Parcel) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Uint(b, p.From.Group), p.From.Index), p.Out)
	b = wire.Uint(wire.Uint(wire.Uint(b, p.To.Group), p.To.Index), p.In)
	return wire.Bytes(wire.Bool(wire.Uint(wire.Uint(b, p.Stamp), p.Echo), p.Urgent), p.Slices)
}

// Parcels yields those of a grid.FrameParcels without its first byte, up to the first that is malformed.
func Parcels(content []byte) iter.Seq[Parcel] {
	return func(yield func(Parcel) bool) {
		for r := wire.Read(content); r.More(); {
			var p Parcel
			p.From.Group, p.From.Index, p.Out = grid.GroupID(r.Uint()), uint16(r.Uint()), uint16(r.Uint())
			p.To.Group, p.To.Index, p.In = grid.GroupID(r.Uint()), uint16(r.Uint()), uint16(r.Uint())
			p.Stamp, p.Echo, p.Urgent, p.Slices = time.Duration(r.Uint()), time.Duration(r.Uint()), r.Bool(), r.Bytes()
			if r.Err() != nil || !yield(p) {
				return
			}
		}
	}
}

// Next returns where self is to send a parcel that has come from sender, which is self if it has arrived.
//
// It is valid only if sender comes just before self on its path. So a leader believes what group a parcel is from on the word
// of that group or of its own, and of no third. Nothing of the registry's is carried. Replicas is the size of self's group.
func (p *Parcel) Next(sender, self grid.NodeID, replicas int) (next grid.NodeID, valid bool) {
	if p.From.Group == p.To.Group || max(p.From.Group, p.To.Group) >= grid.Registry {
		return next, false
	}
	own, other := max(p.From.Index, p.Out), max(p.In, p.To.Index)
	if self.Group == p.To.Group {
		own, other = other, own
	}
	if int(own) >= replicas || other >= grid.MaxReplicas {
		return next, false
	}
	return p.after(self), sender != self && p.after(sender) == self
}

// after returns the node that follows one on the path, or the same if none does.
func (p *Parcel) after(node grid.NodeID) grid.NodeID {
	path := [...]grid.NodeID{p.From, {Group: p.From.Group, Index: p.Out}, {Group: p.To.Group, Index: p.In}, p.To}
	for i, next := range path[1:] {
		if path[i] == node && next != node {
			return next
		}
	}
	return node
}

// FirstHop returns the node to which its leader gives a parcel.
func (p *Parcel) FirstHop() grid.NodeID { return p.after(p.From) }
