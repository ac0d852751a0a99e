package consensus

import (
	"slices"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
)

func TestALogSkipsNoFurtherThanItsStateOrTheStableIndex(t *testing.T) {
	v := newVoter(t)
	var bases []uint64
	answers := map[pb.MessageType]pb.MessageType{pb.MsgPreVote: pb.MsgPreVoteResp, pb.MsgVote: pb.MsgVoteResp}
	v.universe.Tap = func(_, to grid.NodeID, frame []byte) {
		e, _ := decodeEnvelope(frame[1:])
		if kind, ok := answers[e.message.GetType()]; ok {
			vote := envelope{lifeStatus: standings[counted], toLife: v.Life(), message: &pb.Message{Type: kind.Enum(), Term: e.message.Term}}
			v.Lane.Do(func() { v.Receive(int(to.Index), vote.frame()[1:]); v.Drive() })
		} else if e.message.GetType() == pb.MsgSnap {
			bases = append(bases, e.message.Snapshot.Metadata.GetIndex())
		}
	}
	for i := 0; i < 100 && !v.Leading(); i++ {
		v.Lane.After(v.Limits.TickInterval.Get(), func() { v.Tick(); v.Drive() })
		v.expectVotes(t, 0)
	}
	for range 1000 {
		v.Propose(nil)
	}
	v.Drive()
	v.learnCommit(v.Log.Last())
	v.LearnStable(600)
	for _, state := range []uint64{100, 500, 900} { // the first is too near to be worth it
		v.ticks++
		v.hear(envelope{lifeStatus: standings[counted], toLife: v.Life(), state: state})
	}
	if !slices.Equal(bases, []uint64{500, 600}) {
		t.Fatalf("the follower was given the bases %v", bases)
	}
}
