package consensus

import "meridian/internal/x"

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// A follower runs an entry while it flushes it. So the hash of its state can travel with the acknowledgement, and it needs no
// word of the commit before the next entry brings one. An entry then takes one frame each way.
//
// If the flush ends first, the acknowledgement waits for the hash: no result leaves without that anyway, and two small packets
// in a row would draw a third from TCP. It waits only while that very entry is running, if the last hash came soon, and never
// past a tick or another message. So a replica that is slow, or has no state, still counts toward the commit.

// An ackWait is a follower's record of that.
type ackWait struct {
	held  *pb.Message
	index uint64        // of the last acknowledgement that was ready before its hash
	since time.Duration // when that was
	took  time.Duration // until the last such hash came
}

// holdAck reports whether it has kept back a message for the leader. Otherwise it has sent whatever must go before it.
func (n *Node) holdAck(m *pb.Message) bool {
	n.releaseAck()
	if m.GetType() != pb.MsgAppResp || m.GetReject() || n.Running == nil || !n.Running(m.GetIndex()) {
		return false
	}
	if n.ack.index, n.ack.since = m.GetIndex(), n.World.Elapsed(); !x.Now().NoAckWait && !n.Limits.HashWait.Exceeded(n.ack.took) {
		n.ack.held = m
	}
	return n.ack.held != nil
}

func (n *Node) releaseAck() {
	if n.ack.held != nil {
		n.tellLeader()
	}
}

// tellLeader sends an envelope, with the acknowledgement if one is held.
func (n *Node) tellLeader() {
	m := n.ack.held
	n.ack.held = nil
	n.transmit(indexOf(n.lead), m)
}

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
	if h.Index == n.ack.index {
		n.ack.took = n.World.Elapsed() - n.ack.since
	}
	if !n.flushing || h.Index <= max(n.acknowledged, n.commit) || n.Limits.BatchEntries.Reached(len(n.hashes)) {
		n.tellLeader()
	}
}

// AwaitCommit asks the leader to say at once when an entry is committed. Otherwise it does so with the next entry or tick.
func (n *Node) AwaitCommit(index uint64) {
	if n.awaited = index; n.following() && index > n.commit {
		n.tellLeader()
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
