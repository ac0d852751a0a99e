package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/sim/simworld"
	"meridian/internal/wal"
)

// The machine lane has begun by then, and reports to a control lane that has no log to work with.
func TestAReplicaWhoseLogCannotBeOpenedStops(t *testing.T) {
	var stopped error
	cfg := Config{
		Replicas: 3, FS: vfs.NewMem(), Dir: "replica", Log: slog.New(slog.DiscardHandler), Tuning: DefaultTuning(),
		Stopped: func(err error) { stopped = err },
	}
	cfg.CacheBytes, cfg.BlockCacheBytes, cfg.SegmentBytes = 1<<20, 1<<20, 32<<10
	locked, err := cfg.openLog(nil, wal.EarlyReader{})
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
	r.Lost(cfg.Self)
	g.pass(time.Second)
	life.End()
	if err := r.Close(); err != nil || stopped == nil || r.Health().Ready {
		t.Errorf("it stopped with %v, and closed with %v", stopped, err)
	}
}
