package consensus

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A vote is sent only once it is on disk. If a needed one takes longer than an election timeout, each new term would undo the last.
// So replicas tell each other how long their votes take, and leave a term that much time. But the slow one may not be needed, or may
// hang for good. So the first term gets no more time than usual, and the bound doubles with each that fails.
//
// The time goes in a field that Raft doesn't use in an election.

// slowVotes is what a replica has seen since it last had a leader.
type slowVotes struct {
	terms   int
	termAt  time.Duration // when the last began
	longest time.Duration // that a peer's vote is expected to take
}

func (s *slowVotes) beginTerm(now time.Duration) { s.terms, s.termAt = s.terms+1, now }

func (n *Node) ownVoteTime() time.Duration { return max(n.flushTime, n.lastFlush, n.FlushingFor()) }

func (n *Node) voteTime() time.Duration {
	return min(max(n.vote.slow.longest, n.ownVoteTime()), n.Limits.SlowCommit.Get())
}

func (n *Node) tellVoteTime(m *pb.Message) {
	switch m.GetType() {
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
		m.RejectHint = new(uint64(n.ownVoteTime()))
	case pb.MsgVote: // the quick voters must wait too
		m.RejectHint = new(uint64(n.voteTime()))
	}
}

func (n *Node) hearVoteTime(from int, m *pb.Message) {
	switch m.GetType() {
	case pb.MsgPreVoteResp, pb.MsgVoteResp, pb.MsgVote:
		n.vote.slow.longest = max(n.vote.slow.longest, time.Duration(m.GetRejectHint())+n.World.RoundTrip(n.node(from)))
	}
}

// awaitsSlowVotes reports whether the present term may yet get a leader. A vote may have to wait for one flush before its own.
func (n *Node) awaitsSlowVotes() bool {
	s := &n.vote.slow
	age := n.World.Elapsed() - s.termAt
	return s.terms > 1 && age < 3*n.voteTime() && age>>s.terms < n.electionTimeout()
}
