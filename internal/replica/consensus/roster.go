package consensus

import (
	"errors"

	"meridian/internal/protocol/grid"
)

// The argument in trust.go takes it that a replica's earlier life has ended. If its folder was copied, that life may go on, and the
// two could each make a majority with other peers. So only one incarnation of a replica counts: the one that holds its seat in the roster.
//
//   - A leader gives the seat to a recovering life before it appends that life's fence.
//   - Every envelope carries its sender's whole roster, and the receiver takes the later seats before anything else.
//   - What an incarnation says as one that counts is ignored once another has its seat. If it hears of that, it stops.
//
// So all who hold a fence know of the seat. They are a majority without that replica, and any quorum with the earlier incarnation
// has one of them, whose answer brings the news. A replica that restarts learns the roster from the leader that admits it, which has it
// from the holders of its fence.
// If a majority has restarted, nobody may know. The earlier incarnation is then one old disk among restarted ones. A leader that
// relies on it renews its seat, so that the later one can't come back and count beside it.
// A gateway reads the rosters of those whom it asks for a read index in the same way.
//
// A late message from a process that has died must not unseat its successor. So a life gets the seat only once it has shown that
// it was running after the present one was given: its log has that seat's entry, or it has heard of the seat.
//
// journal/one-life-of-a-replica.md has the designs that were rejected.

// ErrUnseated is why a replica stops if its peers have accepted another process in its place. It begins anew if it is opened again.
var ErrUnseated = errors.New("another process has taken this replica's place in its group: if its folder has been copied, stop one of the two")

// Roster returns this replica's incarnation, and what it knows of all its group's.
func (n *Node) Roster() (grid.Incarnation, grid.Roster) { return n.trust.incarnation, n.roster }

// unseated reports whether this replica has come to rely on a seat that is now another's. One that has not waits for the next.
func (n *Node) unseated() bool {
	t := &n.trust
	return (t.counts() || t.admitted || n.Leading()) && !n.roster[n.Self.Index].Admits(t.incarnation)
}

// hearRoster takes the roster of an envelope, and reports whether the rest may be acted on.
func (n *Node) hearRoster(from int, e *envelope) bool {
	if e.roster != n.roster {
		known := n.roster
		n.roster.Merge(&e.roster)
		for i := range n.others {
			if n.roster[i] != known[i] {
				n.forgetUnseated(i)
			}
		}
	}
	switch {
	case n.trust.ended:
	case n.unseated():
		n.trust.ended = true
		n.Event("unseated")
		n.Failed(ErrUnseated)
	case e.counts() && !n.roster[from].Admits(e.incarnation):
		n.transmit(from, nil) // which tells it
	default:
		return true
	}
	return false
}

// forgetUnseated follows news of a peer's seat. It drops all that an incarnation has said which has lost that.
func (n *Node) forgetUnseated(index int) {
	seat, p := n.roster[index], &n.peers[index]
	if g := &n.vote.grants[index]; g.voter.counts() && !seat.Admits(g.voter.incarnation) {
		*g = grant{}
	}
	if p.fence = 0; p.life != 0 && p.counts() && !seat.Admits(p.incarnation) {
		if p.lifeStatus = (lifeStatus{}); n.Leading() {
			n.track(index)
		}
	}
}

// seen returns the latest entry that this life can show to be older than its next message.
func (n *Node) seen() grid.LogEnd {
	end := grid.LogEnd{Index: n.Log.Last()}
	end.Term, _ = n.Log.Term(end.Index)
	if seat := n.roster[n.Self.Index].At; seat.Compare(end) > 0 {
		return seat
	}
	return end
}

// maySeat reports whether we, as leader, can give a peer's present life its seat.
func (n *Node) maySeat(index int) bool {
	p, seat := &n.peers[index], n.roster[index]
	return seat.Holder == p.incarnation || p.seen.Compare(seat.At) >= 0
}

// renewSeats is for a fence that has been proven with the help of replicas which have restarted, and forgotten the roster.
func (n *Node) renewSeats(fence uint64) {
	at := grid.LogEnd{Term: n.term, Index: fence}
	for i := range n.peers {
		p, seat := &n.peers[i], &n.roster[i]
		if holder := i == int(n.Self.Index) || p.counts() && p.holds(fence, n.trust.match[i]); holder && *seat != (grid.Seat{}) && at.Compare(seat.At) > 0 {
			seat.At = at
		}
	}
}

// seat must come before the entry is sent.
func (n *Node) seat(index int, holder grid.Incarnation, entry uint64) {
	if s := &n.roster[index]; s.Holder != holder {
		*s = s.Next(grid.LogEnd{Term: n.term, Index: entry}, holder)
	}
}
