package consensus

import (
	pb "go.etcd.io/raft/v3/raftpb"
)

// In Raft the commit index flows only from the leader, and a new leader that knows less than its predecessor
// makes up for it by committing an entry of its own. Here that can be impossible: a replica without a state
// doesn't count toward a commit, and it may be waiting for a state at an index that only it knows to be
// committed. Its peers hold those entries, but would never apply them.
//
// So each follower answers a heartbeat with the highest index that it knows to be committed, and the leader
// takes that as its own. This is safe because the follower knew it in the leader's term: a leader holds every
// entry that was committed in its term or before, and no later leader replaces one. The leader's heartbeats
// then bring every replica in touch to the same commit index, and so every state to the same entry, whether
// or not anything new can be committed.

// A position is an index, and a term by which the log was committed that far.
type position struct{ index, term uint64 }

// SetOpenedState tells the node of a state that was read from the disk or fetched from a peer. Such a state
// proves that the log is committed up to its index, which may be more than any replica's log remembers.
func (n *Node) SetOpenedState(index, term uint64) {
	if index > n.opened.index {
		n.opened = position{index, term}
	}
}

// knownCommit returns the highest index that is known to have been committed in our term or before.
func (n *Node) knownCommit() uint64 {
	if n.opened.term > n.term {
		return n.commit
	}
	return max(n.commit, n.opened.index)
}

// learnCommit takes, as leader, an index that was committed in our term or before.
func (n *Node) learnCommit(index uint64) {
	if index > n.commit && index <= n.Log.Last() {
		n.Event("commit index learned")
		n.commit = index
	}
}

// shareCommit adds what we know to an outgoing heartbeat, or to the response to one.
func (n *Node) shareCommit(to int, m *pb.Message) {
	switch {
	case m.GetTerm() != n.term:
	case m.GetType() == pb.MsgHeartbeatResp:
		m.Commit = new(n.knownCommit())
	case m.GetType() == pb.MsgHeartbeat && m.GetCommit() < n.commit:
		// A follower commits what a heartbeat says unchecked, so it is told only of entries that it holds.
		m.Commit = new(min(n.commit, n.matches()[to]))
	}
}
