package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/wal"
	"meridian/internal/testing/sim/simworld"
)

// These tests hold a real node to the rules of voting that the model relies on.

// A voter is replica 0 of a group of three, just restarted. Replica 1 asks it for votes.
type voter struct {
	*Node
	universe *simworld.Universe
	granted  []uint64 // the lives to which it has sent a vote
}

func newVoter(t *testing.T) *voter {
	log, err := wal.Open(vfs.NewMem(), "log", wal.Options{SegmentBytes: 4 << 10})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	if err := Found(log, 1); err != nil {
		t.Fatal(err)
	}
	v := &voter{universe: simworld.New(1)}
	v.universe.Tap = func(_, _ grid.NodeID, frame []byte) {
		if e, _ := decodeEnvelope(frame[1:]); e.message.GetType() == pb.MsgVoteResp && !e.message.GetReject() {
			v.granted = append(v.granted, e.toLife)
		}
	}
	life := v.universe.NewLife(grid.NodeID{}, &simworld.Hardware{})
	v.Node, err = New(Config{
		Replicas: 3, OldDisks: 1, Limits: &limits.Default().Consensus, Log: log, World: life,
		Lane: life.NewLane("control", world.Brief), Disk: life.NewLane("log", world.Sync),
		Changed: func() { v.Drive() }, Failed: func(err error) { t.Error(err) }, Event: func(string) {},
	})
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func (v *voter) hear(e envelope) {
	v.Receive(1, e.frame()[1:])
	v.Drive()
}

func (v *voter) ask(fromLife, toLife uint64) {
	request := &pb.Message{Type: pb.MsgVote.Enum(), Term: new(uint64(2)), Index: new(uint64(1)), LogTerm: new(uint64(1))}
	v.hear(envelope{lifeStatus: lifeStatus{life: fromLife}, toLife: toLife, message: request})
}

// expectVotes lets the disk finish, and checks how many votes have been sent in all.
func (v *voter) expectVotes(t *testing.T, want int) {
	t.Helper()
	for deadline := v.universe.Now() + time.Second; v.universe.Step(deadline); {
	}
	if len(v.granted) != want {
		t.Fatalf("votes were sent to the lives %v, and there should be %d", v.granted, want)
	}
}

func TestARecoveringReplicaVotesOnlyOnARequestForItsPresentLife(t *testing.T) {
	v := newVoter(t)
	v.ask(7, 0)
	v.ask(7, v.trust.life+2)
	v.expectVotes(t, 0)
	v.ask(7, v.trust.life)
	v.expectVotes(t, 1)
}

func TestAVoteIsNotRepeated(t *testing.T) {
	v := newVoter(t)
	v.ask(7, v.trust.life)
	v.expectVotes(t, 1)
	v.ask(9, v.trust.life)
	v.expectVotes(t, 1)
}

func TestAVoteIsNotSentToALaterLifeOfTheCandidate(t *testing.T) {
	v := newVoter(t)
	v.ask(7, v.trust.life)
	v.hear(envelope{lifeStatus: lifeStatus{life: 9, recovering: true}}) // before the vote has been flushed
	v.expectVotes(t, 0)
}

func TestAPeerIsSeenToBecomeSteadyAndNeverToGoBack(t *testing.T) {
	v := newVoter(t)
	restarted := lifeStatus{life: 7, recovering: true}
	for _, s := range []lifeStatus{restarted, restarted.onceAdmitted(), restarted} {
		v.hear(envelope{lifeStatus: s})
	}
	if got := v.peers[1].lifeStatus; got != (lifeStatus{life: 7, recovering: true, steady: true}) {
		t.Fatalf("the peer is taken to be %+v", got)
	}
}

func TestAnAdmissionOutlastsTheLossOfAStateThatHadNotCaughtUp(t *testing.T) {
	v := newVoter(t)
	life := v.trust.life
	v.Distrust()
	heartbeat := &pb.Message{Type: pb.MsgHeartbeat.Enum(), Term: new(uint64(1))}
	v.hear(envelope{lifeStatus: standings[counted], toLife: life, admitted: true, message: heartbeat})
	if !v.trust.counts() || v.Trusted() {
		t.Fatalf("a replica that is admitted and has no state is %+v", v.trust.lifeStatus)
	}
}

func TestAnOperatorsWordIsOnlyForTheLivesThatItNames(t *testing.T) {
	v := newVoter(t)
	if v.Vouch([]uint64{v.Life() + 2}) || v.trust.vouched {
		t.Fatal("a replica has taken the word for another life")
	}
	if !v.Vouch([]uint64{7, v.Life()}) || !v.trust.vouched {
		t.Fatal("a replica has not taken the word for its own life")
	}
	for _, s := range []lifeStatus{{life: 7, recovering: true}, {life: 7, recovering: true, vouched: true}, {life: 7, recovering: true}} {
		v.hear(envelope{lifeStatus: s})
	}
	if !v.peers[1].vouched {
		t.Fatal("a peer is not seen to be vouched for")
	}
	if v.hear(envelope{lifeStatus: lifeStatus{life: 9, recovering: true}}); v.peers[1].vouched {
		t.Fatal("a peer's next life is taken to be vouched for")
	}
}

func TestALoneReplicaLeadsOnlyWithAWholeLog(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		v := newVoter(t)
		if v.Replicas = 1; damaged {
			v.Log.MarkDamaged()
		}
		var err error
		if v.Node, err = New(v.Config); err != nil {
			t.Fatal(err)
		}
		for range 100 {
			v.Lane.After(v.Limits.TickInterval.Get(), func() { v.Tick(); v.Drive() })
			v.expectVotes(t, 0)
		}
		if v.Leading() == damaged {
			t.Errorf("its log is damaged: %t, and it leads: %t", damaged, v.Leading())
		}
	}
}
