package consensus

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
)

// A leader answers each reply that takes no entry with a whole window of appends. If each of those had a reply
// too, their number would grow with every round trip.
func TestAFullLogAnswersOneAppendInEachTick(t *testing.T) {
	v, replies, full := newVoter(t), 0, true
	v.LogFull = func(int) bool { return full }
	v.universe.Tap = func(_, _ grid.NodeID, frame []byte) {
		if e, _ := decodeEnvelope(frame[1:]); e.message.GetType() == pb.MsgAppResp {
			replies++
		}
	}
	const window = 8
	sendWindow := func(wantReplies int, wantLast uint64) {
		t.Helper()
		replies = 0
		for previous := uint64(1); previous <= window; previous++ {
			v.hear(envelope{lifeStatus: standings[counted], toLife: v.trust.life, message: &pb.Message{
				Type: pb.MsgApp.Enum(), Term: new(uint64(1)), Index: new(previous), LogTerm: new(uint64(1)),
				Entries: []*pb.Entry{{Term: new(uint64(1)), Index: new(previous + 1), Data: []byte("x")}},
			}})
			for deadline := v.universe.Now() + time.Second; v.universe.Step(deadline); {
			}
		}
		if replies != wantReplies || v.Log.Last() != wantLast {
			t.Fatalf("%d appends had %d replies, and the log ends at %d; want %d and %d", window, replies, v.Log.Last(), wantReplies, wantLast)
		}
	}
	sendWindow(1, 1)
	sendWindow(0, 1)
	v.Tick()
	sendWindow(1, 1)
	full = false
	sendWindow(window, 1+window)
}
