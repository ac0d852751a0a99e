package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica/carriers"
	"meridian/internal/statemachine/stream"
	"meridian/internal/testing/sim/simworld"
)

// What replicas do together is told as scenarios in package sim. Here they are fed frames that none would send.

// A trio is group 0, alone in its universe.
type trio struct {
	*simworld.Universe
	replicas []*Replica
}

func newTrio(t *testing.T) *trio { return newTrioWith(t, func(*Config) {}) }

func newTrioWith(t *testing.T, change func(*Config)) *trio { return startReplicas(t, 3, change) }

func startReplicas(t *testing.T, count uint16, change func(*Config)) *trio {
	g := &trio{Universe: simworld.New(1)}
	g.Weather = simworld.Calm
	tuning := DefaultTuning()
	tuning.CacheBytes, tuning.BlockCacheBytes, tuning.SegmentBytes, tuning.Direct = 1<<20, 1<<20, 32<<10, false
	for i := range count {
		cfg := Config{
			Self: grid.NodeID{Index: i}, Replicas: 3, FS: vfs.NewMem(), Dir: "replica", Log: slog.New(slog.DiscardHandler),
			Tuning: tuning, Stopped: func(err error) { t.Errorf("replica %d has stopped: %v", i, err) },
		}
		change(&cfg)
		if err := Format(cfg); err != nil {
			t.Fatal(err)
		}
		life := g.NewLife(cfg.Self, new(simworld.Hardware))
		r, err := Open(cfg, life)
		if err != nil {
			t.Fatal(err)
		}
		life.Listen(r)
		t.Cleanup(func() {
			life.End()
			r.Close()
		})
		g.replicas = append(g.replicas, r)
	}
	g.pass(time.Second)
	return g
}

func (g *trio) pass(d time.Duration) {
	for deadline := g.Now() + d; g.Step(deadline); {
	}
}

// fuzzFrames holds that a group goes on, whatever its replicas are sent in one kind of frame.
func fuzzFrames(f *testing.F, kind grid.FrameKind, from grid.GroupID, seeds ...[]byte) {
	for _, seed := range seeds {
		f.Add(seed)
		f.Add(seed[:len(seed)/2])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		g, frame := newTrio(t), append([]byte{byte(kind)}, content...)
		for i, r := range g.replicas {
			if i == 0 && r.leader == nil {
				t.Fatal("replica 0 doesn't lead")
			}
			// The last is spared, since a replica that is told that it has diverged needs a peer's state.
			if i < len(g.replicas)-1 {
				r.Receive(grid.NodeID{Group: from, Index: 2}, frame)
				r.Receive(grid.NodeID{Group: from, Index: 2}, frame)
			}
		}
		g.pass(10 * time.Second)
		for _, r := range g.replicas {
			if h := r.Health(); !h.Ready {
				t.Fatalf("replica %v waits for %s", r.cfg.Self, h.WaitingFor)
			}
		}
	})
}

func FuzzSlices(f *testing.F) {
	header := func(acked, want, number uint64) []byte {
		return (&stream.Header{Term: 2, Acked: acked, Want: want, WantPass: 1, First: number, Urgent: true}).Append(nil)
	}
	slice := wire.Bytes(nil, (&grid.Message{Kind: grid.KindCall, To: 1, Epoch: 1, From: 2, Number: 1}).Append(nil))
	fuzzFrames(f, grid.FrameSlices, 1, wire.Bytes(wire.Bytes(header(0, 0, 1), slice), slice), wire.Bytes(header(9, 5, 7), slice))
}

func FuzzParcels(f *testing.F) {
	var b carriers.Bundles
	for in := range uint16(2) {
		b.Add(grid.NodeID{}, &carriers.Parcel{From: grid.NodeID{Group: 1}, In: in, Stamp: 1, Slices: (&stream.Header{Term: 2, First: 1}).Append(nil)})
	}
	for _, frame := range b.Drain {
		fuzzFrames(f, grid.FrameParcels, 1, frame[1:])
	}
}

func FuzzAppends(f *testing.F) {
	fuzzFrames(f, grid.FrameAppends, 0, []byte{0, 0, 1, 17, 1, 17, 9}, []byte{0, 1, 1, 17, 0})
}

func FuzzStatus(f *testing.F) {
	fuzzFrames(f, grid.FrameStatus, 0,
		control.Append(nil, &control.ReplicaStatus{Applied: 2, StateHash: 7, Sound: true, Clock: -1, Copied: []uint64{1}, Copying: []*control.Progress{{}}}),
		control.Append(nil, &control.ReplicaStatus{Applied: 2, Diverged: true}))
}

func FuzzTraces(f *testing.F) {
	fuzzFrames(f, grid.FrameHash, 0, hashFrame{asks: true, index: 2}.frame()[1:], hashFrame{hasState: true, index: 2, hash: 7}.frame()[1:])
}

func FuzzQuestions(f *testing.F) {
	ask := func(q *control.Question) []byte { return control.Append(wire.Fixed(nil, 1), q) }
	fuzzFrames(f, grid.FrameAsk, grid.Gateways,
		ask(&control.Question{Kind: &control.Question_Health{Health: true}}),
		ask(&control.Question{Kind: &control.Question_Load{Load: &control.LoadQuestion{Services: []uint32{7}}}}),
		ask(&control.Question{Kind: &control.Question_Export{Export: &control.ExportQuestion{Service: 1}}}))
}

func FuzzBackfill(f *testing.F) {
	envelope := []byte{1, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 0, 3, 2, 1, 1, 2, 0, 0, 0}
	fuzzFrames(f, grid.FrameBackfill, 0, append([]byte{0, 2, 2}, envelope...), append([]byte{9, 0, 0}, envelope...))
}
