package consensus

import (
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/protocol/grid"
)

func TestAnAcknowledgementWaitsOnlyForAHashThatIsNear(t *testing.T) {
	v, running := newVoter(t), true
	v.Running = func(uint64) bool { return running }
	var acks, hashes int
	v.universe.Tap = func(_, _ grid.NodeID, frame []byte) {
		if e, _ := decodeEnvelope(frame[1:]); e.message.GetType() == pb.MsgAppResp {
			acks, hashes = acks+1, hashes+len(e.hashes)
		}
	}
	expect := func(when string, wantAcks, wantHashes int) {
		t.Helper()
		if acks != wantAcks || hashes != wantHashes {
			t.Fatalf("%s, %d acknowledgements were sent, with %d hashes", when, acks, hashes)
		}
		acks, hashes = 0, 0
	}
	flushNext := func() {
		v.hear(envelope{lifeStatus: standings[counted], toLife: v.trust.life, message: &pb.Message{
			Type: pb.MsgApp.Enum(), Term: new(uint64(1)), Index: new(v.Log.Last()), LogTerm: new(uint64(1)), Entries: []*pb.Entry{{Term: new(uint64(1))}},
		}})
		for v.flushing && v.universe.Step(time.Hour) {
		}
	}
	tellHash := func() { v.TellHash(StateHash{Index: v.Log.Last()}) }

	flushNext()
	expect("before the hash", 0, 0)
	tellHash()
	expect("with the hash", 1, 1)

	flushNext()
	v.AwaitCommit(v.Log.Last())
	expect("when the entry needed its commit", 1, 0)

	running = false
	flushNext()
	expect("when the entry was not being run", 1, 0)

	running = true
	flushNext()
	v.universe.After(v.Limits.TickInterval.Get(), v.Tick)
	for v.universe.Step(v.universe.Now()+time.Second) && acks == 0 {
	}
	expect("at a tick", 1, 0)
	tellHash()
	flushNext()
	expect("after a hash that came late", 1, 0)
}
