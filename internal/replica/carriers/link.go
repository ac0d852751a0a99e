package carriers

import (
	"time"

	"meridian/internal/protocol/grid"
)

// A Link is what a leader knows of the path to another. Each chooses its own carrier, and learns the other's from its parcels,
// so that both directions share their connections and TCP's acknowledgements need no packets.
type Link struct {
	self, peer grid.NodeID
	out, in    uint16

	since  time.Duration // earlier stamps say nothing of this path
	proven time.Duration // the last of our stamps that has come back

	stamp time.Duration // the peer's last
	owed  bool          // it has not been returned
}

// NewLink returns one with no carriers.
func NewLink(self, peer grid.NodeID, now time.Duration) Link {
	return Link{self: self, peer: peer, out: self.Index, in: peer.Index, since: now}
}

// Choose sets our carrier.
func (l *Link) Choose(out uint16, now time.Duration) {
	if out != l.out {
		l.out = out
		l.Shun(now)
	}
}

// Shun has frames go directly, until a parcel that is sent after a time has been answered.
func (l *Link) Shun(until time.Duration) { l.since = max(l.since, until) }

// HasCarrier reports whether either end has chosen one.
func (l *Link) HasCarrier() bool { return l.out != l.self.Index || l.in != l.peer.Index }

// Works reports whether it has a carrier, and a parcel that was sent after a time has been answered.
func (l *Link) Works(after time.Duration) bool {
	return l.HasCarrier() && l.proven > max(l.since, after)
}

// Owes reports whether the peer is waiting for a parcel.
func (l *Link) Owes() bool { return l.owed }

// Wrap returns the next parcel.
func (l *Link) Wrap(now time.Duration, slices []byte, urgent bool) Parcel {
	p := Parcel{From: l.self, To: l.peer, Out: l.out, In: l.in, Echo: l.stamp, Urgent: urgent, Slices: slices}
	if l.owed = false; l.HasCarrier() {
		p.Stamp = now
	}
	return p
}

// Take notes a parcel that has arrived.
func (l *Link) Take(now time.Duration, p *Parcel) {
	if p.From != l.peer {
		return
	}
	if l.in = p.Out; p.Stamp != 0 {
		l.stamp, l.owed = p.Stamp, true
	}
	if p.Echo <= now {
		l.proven = max(l.proven, p.Echo)
	}
}
