package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower that has taken a peer's state has no use for the entries before it, but isn't admitted until its log has its fence.
// So it tells the leader of that state, and is given a new base there, as if it were behind the leader's log. The base is no later than
// the stable index (stable.go), nor than the state on its disk, so the log continues that state at every moment.

// stateBeyondLog returns the index of a state that is far ahead of our log, or 0.
func (n *Node) stateBeyondLog() uint64 {
	if n.opened.index > n.Log.Last()+n.Limits.CaughtUpEntries.Get() {
		return n.opened.index
	}
	return 0
}

// skip answers a follower that has such a state. Raft takes the snapshot for one that was delayed, and learns from the answer.
func (n *Node) skip(to int, state uint64) {
	p, index := &n.peers[to], min(state, n.Stable(), n.commit)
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
