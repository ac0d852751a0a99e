package consensus

import (
	"bytes"
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// The protocol's tests are scenarios in package sim, which runs whole groups. These are of its parts.

func TestWhoIsEnough(t *testing.T) {
	for _, c := range []struct {
		why      string
		replicas int
		present  quorum
		atOnce   bool
		waited   bool
	}{
		{"a majority that has stayed up", 7, quorum{counted: 4}, true, true},
		{"a restarted disk doesn't make up a majority", 7, quorum{counted: 3, restarted: 1}, false, false},
		{"nor do more, while the rest may be up and out of touch", 7, quorum{counted: 3, restarted: 2, blank: 1}, false, false},
		{"three restarts are no power cut", 7, quorum{counted: 2, restarted: 3}, false, false},
		{"a power cut that one replica outlasts", 7, quorum{counted: 1, restarted: 4}, false, true},
		{"a power cut from which all return", 7, quorum{restarted: 7}, true, true},
		{"a power cut from which five return", 7, quorum{restarted: 5}, false, true},
		{"a power cut from which four return", 7, quorum{restarted: 4}, false, false},
		{"an empty disk is no help", 7, quorum{restarted: 4, blank: 2}, false, false},
		{"unless nobody is left to wait for", 7, quorum{restarted: 4, blank: 3}, true, true},
		{"empty disks never found a group", 7, quorum{restarted: 3, blank: 4}, false, false},
		{"three, of which one is dead and one restarted", 3, quorum{counted: 1, restarted: 1}, false, false},
		{"a majority that is vouched for", 7, quorum{restarted: 4, vouched: 4}, false, true},
		{"or has stayed up", 3, quorum{counted: 1, restarted: 1, vouched: 1}, false, true},
		{"the word is not for the others", 7, quorum{restarted: 4, vouched: 3}, false, false},
		{"a group of one", 1, quorum{restarted: 1}, true, true},
	} {
		atOnce, waited := c.present.enough(c.replicas, 1, false), c.present.enough(c.replicas, 1, true)
		if atOnce != c.atOnce || waited != c.waited {
			t.Errorf("%s: enough at once %v, after waiting %v", c.why, atOnce, waited)
		}
	}
}

func (e *envelope) frame() []byte {
	head, rest := e.parts()
	return append(head, rest...)
}

func FuzzEnvelope(f *testing.F) {
	for _, m := range []*pb.Message{
		nil,
		{Type: pb.MsgApp.Enum(), Term: new(uint64(3)), Index: new(uint64(9)), Entries: []*pb.Entry{{Term: new(uint64(3)), Data: []byte("x")}, {}}},
		{Type: pb.MsgVote.Enum(), Term: new(uint64(4)), Context: []byte("CampaignTransfer")},
		{Type: pb.MsgSnap.Enum(), Term: new(uint64(4)), Snapshot: &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
			Index: new(uint64(70)), Term: new(uint64(2)), ConfState: &pb.ConfState{Voters: []uint64{1, 2, 3}},
		}}},
	} {
		e := envelope{lifeStatus: lifeStatus{life: 7, recovering: true}, toLife: 9, floor: 5, message: m}
		f.Add(e.frame()[1:])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		e, err := decodeEnvelope(content)
		if err != nil {
			return
		}
		again, err := decodeEnvelope(e.frame()[1:])
		if err != nil || !bytes.Equal(again.frame(), e.frame()) {
			t.Fatalf("%x doesn't survive a round trip: %v", content, err)
		}
	})
}
