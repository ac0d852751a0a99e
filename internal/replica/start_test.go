package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/statemachine/host"
	"meridian/internal/storage/wal"
	"meridian/internal/testing/sim/simworld"
)

// withLockedLog opens a replica whose log is held by another, lets a minute pass after act, and closes it.
func withLockedLog(t *testing.T, cfg Config, act func(*Replica)) *Replica {
	cfg.Replicas, cfg.FS, cfg.Dir, cfg.Log, cfg.Tuning = 3, vfs.NewMem(), "replica", slog.New(slog.DiscardHandler), DefaultTuning()
	cfg.CacheBytes, cfg.BlockCacheBytes, cfg.SegmentBytes = 1<<20, 1<<20, 32<<10
	locked, err := cfg.openLog(wal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer locked.Close()
	g := trio{Universe: simworld.New(1)}
	life := g.NewLife(cfg.Self, new(simworld.Hardware))
	r, err := Open(cfg, life)
	if err != nil {
		t.Fatal(err)
	}
	act(r)
	g.pass(time.Minute)
	life.End()
	if err := r.Close(); err != nil {
		t.Error(err)
	}
	return r
}

// The machine lane has begun by then, and reports to a control lane that has no log to work with.
func TestAReplicaWhoseLogCannotBeOpenedStops(t *testing.T) {
	var stopped error
	r := withLockedLog(t, Config{Stopped: func(err error) { stopped = err }}, func(r *Replica) { r.Lost(r.cfg.Self) })
	if stopped == nil || r.Health().Ready {
		t.Errorf("it stopped with %v", stopped)
	}
}

// An early replay asks this of the puller when it comes to an entry that counts on a copy. No page can arrive yet.
func TestNoCopyIsGivenUpBeforeTheLogIsOpen(t *testing.T) {
	cfg := Config{Stopped: func(error) {}, Event: func(name string) {
		if name == "copy unavailable" {
			t.Error("the copy was given up")
		}
	}}
	withLockedLog(t, cfg, func(r *Replica) {
		r.puller.Lane.Do(func() {
			r.puller.Want([]host.Copy{{Move: 1, Source: 1}})
			r.puller.Need(1)
		})
	})
}
