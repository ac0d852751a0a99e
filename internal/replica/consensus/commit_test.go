package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
)

// Its peers elect it, and acknowledge no entry.
func TestALeaderTakesACommitThatOnlyAFollowerKnows(t *testing.T) {
	v := newVoter(t)
	answers := map[pb.MessageType]pb.MessageType{pb.MsgPreVote: pb.MsgPreVoteResp, pb.MsgVote: pb.MsgVoteResp}
	v.universe.Tap = func(_, to grid.NodeID, frame []byte) {
		e, _ := decodeEnvelope(frame[1:])
		if kind, ok := answers[e.message.GetType()]; ok {
			vote := envelope{lifeStatus: standings[counted], toLife: v.Life(), message: &pb.Message{Type: kind.Enum(), Term: e.message.Term}}
			v.Lane.Do(func() { v.Receive(int(to.Index), vote.frame()[1:]); v.Drive() })
		}
	}
	for i := 0; i < 100 && !v.Leading(); i++ {
		v.Lane.After(v.Limits.TickInterval.Get(), func() { v.Tick(); v.Drive() })
		v.expectVotes(t, 0)
	}
	last := v.Log.Last()
	if !v.Leading() || v.Commit() >= last {
		t.Fatalf("it leads: %t, and has committed %d entries of %d", v.Leading(), v.Commit(), last)
	}
	for _, term := range []uint64{v.term - 1, v.term} {
		v.hear(envelope{lifeStatus: standings[counted], toLife: v.Life(), message: &pb.Message{Type: pb.MsgHeartbeatResp.Enum(), Term: &term, Commit: &last}})
		if (v.Commit() == last) != (term == v.term) {
			t.Errorf("told of index %d in term %d, the leader of term %d has committed %d", last, term, v.term, v.Commit())
		}
	}
}
