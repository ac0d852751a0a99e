package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower that has taken a peer's state has no use for the entries before it, but isn't admitted until its log has its fence.
// So it tells the leader of that state, and is given a new base there, as if it were behind the leader's log. The base is no later than
// the stable index (stable.go), nor than the state on its disk, so the log continues that state at every moment.
//
// While it fetches that state it is sent old entries as ever, since the group may need its vote long before it has finished.

// ownState is what a follower knows of the state on its disk.
type ownState struct {
	saved uint64 // the index of one that no machine has opened yet
}

// SetSavedState tells the node of a peer's state that has reached the disk.
func (n *Node) SetSavedState(index uint64) { n.state.saved = index }

// stateBeyondLog returns the index of a state that is far ahead of our log, or 0.
func (n *Node) stateBeyondLog() uint64 {
	if index := max(n.opened.index, n.state.saved); index > n.Log.Last()+n.Limits.CaughtUpEntries.Get() {
		return index
	}
	return 0
}

// skip answers a follower that has such a state. Raft takes the snapshot for one that was delayed, and learns from the answer.
func (n *Node) skip(to int, e *envelope) {
	p, index := &n.peers[to], min(e.state, n.Stable(), n.commit)
	if index == 0 || !n.Leading() || p.skippedAt == n.ticks || !n.Limits.CaughtUpEntries.Exceeded(index-min(index, n.matches()[to])) {
		return
	}
	if term, ok := n.Log.Term(index); ok {
		n.Event("log skipped")
		p.skippedAt = n.ticks
		base := &pb.SnapshotMetadata{Index: new(index), Term: new(term), ConfState: storage{n}.members()}
		n.transmit(to, &pb.Message{Type: pb.MsgSnap.Enum(), Term: new(n.term), Snapshot: &pb.Snapshot{Metadata: base}})
	}
}

// GroupCommit returns an index that is committed, though our log may not reach it.
func (n *Node) GroupCommit() uint64 { return max(n.commit, n.applied.committed, n.GroupApplied()) }
