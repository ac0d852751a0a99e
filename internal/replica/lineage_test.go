package replica

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/storage/wal"
	"meridian/internal/testing/crashfs"
)

// L1461: each machine has a second whole log, as under a mount point.
func TestAReplicaThatCountsHasSupersededItsOtherLog(t *testing.T) {
	var others []Config
	g := newTrioWith(t, func(cfg *Config) {
		cfg.FS, cfg.Home = crashfs.New(), "home"
		other := *cfg
		other.Dir = "mount point"
		if err := errors.Join(cfg.FS.MkdirAll(cfg.Home, 0o700), Format(other)); err != nil {
			t.Fatal(err)
		}
		others = append(others, other)
	})
	countsAfterPowerCut := func(cfg Config) bool {
		cfg.FS = vfs.Root(cfg.FS).(*crashfs.FS).CrashClone(vfs.CrashCloneCfg{})
		log, err := cfg.openLog(wal.Options{Home: cfg.Home})
		if err != nil {
			t.Fatal(err)
		}
		defer log.Close()
		return !log.Damaged() && log.Superseded() == ""
	}
	for i, r := range g.replicas {
		if ready, own, other := r.Health().Ready, countsAfterPowerCut(r.cfg), countsAfterPowerCut(others[i]); !ready || !own || other {
			t.Errorf("replica %d is ready: %v, its log counts: %v, and the other: %v", i, ready, own, other)
		}
	}
}
