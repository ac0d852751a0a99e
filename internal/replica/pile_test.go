package replica

import (
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// A tightFS has no space for compactions, until it is told otherwise.
type tightFS struct {
	vfs.FS
	roomy *atomic.Bool
}

func (fs tightFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == store.CategoryCompaction && !fs.roomy.Load() {
		return nil, diskspace.ErrNoSpace
	}
	return fs.FS.Create(name, category)
}

// S58: once checkpoints are refused, a group can neither delete nor move a service. So it refuses calls before that.
func TestAGroupWhoseTablesHavePiledUpRefusesCallsFirst(t *testing.T) {
	const maxPile = 32
	var roomy atomic.Bool
	g := newTrioWith(t, func(cfg *Config) {
		cfg.FS, cfg.MaxPile, cfg.CheckpointAge = tightFS{cfg.FS, &roomy}, maxPile, time.Millisecond
	})
	g.pass(5 * time.Second) // until the leader knows the time
	for id := range uint64(maxPile - 4) {
		for _, r := range g.replicas {
			r.store.Set(1<<40, []byte("a"), nil)
			r.store.Set(1<<40, []byte("z"), nil)
			r.Receive(grid.NodeID{Group: grid.Gateways}, grid.AppendExchange(nil, grid.FrameSubmit, id+1, []byte("x")))
		}
		g.pass(100 * time.Millisecond)
	}
	// Compactions run on goroutines of their own.
	await := func(allowed bool) {
		for deadline := time.Now().Add(5 * time.Minute); time.Now().Before(deadline); runtime.Gosched() {
			g.pass(100 * time.Millisecond)
			for _, r := range g.replicas {
				if r.leader == nil || r.leader.observations.credit == nil {
					continue
				}
				if u := usageOf(r.leader.observations.credit); u.Allows(diskspace.Checkpoint) && u.Allows(diskspace.Message) == allowed {
					return
				}
			}
		}
		t.Fatalf("whether the credit allows calls never became %v", allowed)
	}
	await(false)
	roomy.Store(true)
	await(true)
}
