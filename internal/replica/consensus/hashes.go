package consensus

import "go.etcd.io/raft/v3"

// A follower runs an entry while it flushes it. So the hash of its state can travel with the acknowledgement, and it needs no
// word of the commit before the next entry brings one. An entry then takes one frame each way. An acknowledgement never waits
// for a hash: a replica that is slow, or has no state, still counts toward the commit.

// A StateHash is that of a replica's state after an entry.
type StateHash struct {
	Index, Hash uint64
	Term        uint64 // of the entry, or 0 if that is known to be committed
}

// TellHash has a hash sent to the leader.
func (n *Node) TellHash(h StateHash) {
	if !n.following() {
		return
	}
	n.hashes = append(n.hashes, h)
	if !n.flushing || h.Index <= max(n.acknowledged, n.commit) || n.Limits.BatchEntries.Reached(len(n.hashes)) {
		n.transmit(indexOf(n.lead), nil)
	}
}

// AwaitCommit asks the leader to say at once when an entry is committed. Otherwise it does so with the next entry or tick.
func (n *Node) AwaitCommit(index uint64) {
	if n.awaited = index; n.following() && index > n.commit {
		n.transmit(indexOf(n.lead), nil)
	}
}

func (n *Node) following() bool { return n.lead != raft.None && n.lead != n.id() }

// takeHashes takes what a follower has added to its envelope.
func (n *Node) takeHashes(from int, e *envelope) {
	p := &n.peers[from]
	if p.awaited = e.awaited; p.awaits(p.held.GetCommit()) {
		n.release(from)
	}
	for _, h := range e.hashes {
		p.hashed = h.Index
		n.Hashed(from, h)
	}
}

// awaits reports whether a follower is waiting to hear of this commit index.
func (p *peer) awaits(commit uint64) bool { return p.toldCommit < p.awaited && p.awaited <= commit }
