package upgrade

import (
	"bytes"
	"encoding/hex"
	"errors"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simworld"
)

// Whole rollouts are tested in package sim.

// A node is replica 0 of group 0, which has three.
type node struct {
	*Agent
	universe *simworld.Universe
	saved    []byte
	diskErr  error
	switches int
}

var peer, outsider = grid.NodeID{Index: 1}, grid.NodeID{Group: grid.Gateways}

func newNode(format int, saved []byte) *node {
	n := &node{universe: simworld.New(1)}
	n.Agent = NewAgent(Config{
		Sizes: grid.AllOf(3), World: n.universe.NewLife(grid.NodeID{}, new(simworld.Hardware)), Formats: []int{format}, Saved: saved,
		Members: func() []grid.NodeID { return []grid.NodeID{{}, peer, outsider} },
		Verify: func(o *Order) error {
			if string(o.Signature) != "ok" {
				return errors.New("forged")
			}
			return nil
		},
		Save:   func(data []byte) error { n.saved = data; return n.diskErr },
		Switch: func(*Order) { n.switches++ },
	})
	return n
}

func (n *node) settle() {
	for deadline := n.universe.Now() + 3*time.Second; n.universe.Step(deadline); {
	}
}

func (n *node) hear(from grid.NodeID, r *Rollout) {
	n.Receive(from, control.Append([]byte{byte(grid.FrameUpgrade)}, &Exchange{Rollouts: []*Rollout{r}}))
	n.settle()
}

func haltedRollout() *Rollout {
	order := NewOrder(bytes.Repeat([]byte{0xab}, 32), []int{24}, []int{25})
	order.Id, order.Extra, order.Signature = 7, []byte("x"), []byte("ok")
	return &Rollout{Order: order, Phase: Phase_HALTING, Groups: []*Group{
		{Stages: []Stage{Stage_HEARD, Stage_STOPPED, Stage_SERVING}, Halt: &Halt{Index: 300, Term: 4, Hash: 5, CommittedBy: 6, Holders: 0b110}},
		{Id: 1, Stages: []Stage{Stage_READY, Stage_LOGGED, Stage_SWITCHED}},
	}}
}

// Released builds have these encodings. If this test fails, the change is wrong, and not the test.
func TestTheEncodingsAreFrozen(t *testing.T) {
	n := newNode(24, nil)
	var frame []byte
	n.universe.Tap = func(_, _ grid.NodeID, sent []byte) { frame = sent }
	n.hear(peer, haltedRollout())
	const rollout = "0a590a3108071220abababababababababababababababababababababababababababababababab1a01182201192a017832026f6b10021a1912030104061a1208ac021004190500000000000000200628061a0708011203020305"
	for _, c := range []struct {
		got  []byte
		want string
	}{
		{haltedRollout().Order.Signed(), "6d6572696469616e20726f6c6c6f7574206f72646572000720abababababababababababababababababababababababababababababababab011801190178"},
		{frame, "ff" + rollout + "1001"},
		{n.saved, "b34c93cd" + rollout},
	} {
		if got := hex.EncodeToString(c.got); got != c.want {
			t.Errorf("got %s, want %s", got, c.want)
		}
	}
}

func TestAnOrderWithAWrongSignatureIsIgnored(t *testing.T) {
	n, forged := newNode(24, nil), haltedRollout()
	forged.Order.Signature = nil
	n.Receive(peer, []byte{byte(grid.FrameUpgrade), 0xff})
	n.hear(peer, new(Rollout))
	if n.hear(peer, forged); n.Latest() != nil || n.saved != nil {
		t.Fatalf("it follows %v", n.Latest())
	}
}

func TestOnlyItsOwnGroupTellsAReplicaWhereItHasHalted(t *testing.T) {
	n := newNode(24, nil)
	if n.hear(outsider, haltedRollout()); !n.View().HaltNow || n.View().Halt != nil {
		t.Fatalf("from an outsider it has learned %+v", n.View())
	}
	if n.hear(peer, haltedRollout()); !n.View().Halt.Final(3) {
		t.Fatalf("from a peer it has learned %+v", n.View())
	}
}

func TestAReplicaSwitchesOnceAndOnlyAfterSaving(t *testing.T) {
	n := newNode(24, nil)
	n.diskErr = errors.New("the disk is full")
	n.hear(peer, haltedRollout())
	n.Release(7)
	if n.settle(); n.switches != 0 {
		t.Fatal("it has switched without having saved")
	}
	n.diskErr = nil
	if n.settle(); n.switches != 1 {
		t.Fatalf("it has switched %d times", n.switches)
	}
	if v := newNode(25, n.saved).View(); v.Since != 300 || v.Order != nil {
		t.Errorf("its successor begins with %+v", v)
	}
	if v := newNode(23, n.saved).View(); *v != (View{}) {
		t.Errorf("a build that the order isn't for begins with %+v", v)
	}
	if n.saved[len(n.saved)-1] ^= 1; newNode(25, n.saved).Latest() != nil {
		t.Error("a damaged record is believed")
	}
}
