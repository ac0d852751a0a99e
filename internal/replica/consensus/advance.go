package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Heartbeats are small, and may arrive where entries don't. So being in touch doesn't show that a follower advances, and its own
// log can't tell it what it lacks. A heartbeat says how far the leader has applied, in a field that Raft doesn't use there.

type appliedIndices struct{ own, leaders, committed uint64 }

func (n *Node) tellApplied(m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeat {
		m.Index = new(n.applied.own)
	}
}

func (n *Node) hearApplied(m *pb.Message) {
	if m.GetType() == pb.MsgHeartbeat {
		n.applied.leaders = m.GetIndex()
	}
	n.applied.committed = max(n.applied.committed, m.GetCommit())
}

// GroupApplied returns an index that a leader or a majority is known to have applied. A busy follower gets no heartbeats.
func (n *Node) GroupApplied() uint64 {
	if n.Leading() {
		return n.Stable()
	}
	return max(n.applied.leaders, n.Stable())
}

// An intake is a leader's record of whether a follower's log grows.
type intake struct {
	matched   uint64
	matchedAt time.Duration // when that last changed, or was all that is committed
}

func (i *intake) follow(now time.Duration, match, commit uint64) {
	if match != i.matched || match >= commit {
		i.matched, i.matchedAt = match, now
	}
}

// TakesEntries is false for a follower that has long lacked committed entries, and has acknowledged none to us, its leader.
func (n *Node) TakesEntries(index int) bool {
	return !n.Limits.CommitTimeout.Reached(n.World.Elapsed() - max(n.peers[index].matchedAt, n.vote.tookOfficeAt))
}
