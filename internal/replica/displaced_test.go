package replica

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian/internal/replica/datadir"
	"meridian/internal/storage/disk"
	"meridian/internal/storage/durable"
)

// L802: it must stop even if its group is idle, or an operator would count on it, and restart the next machine.
func TestAReplicaStopsWhenADiskTakesThePlaceOfItsOwn(t *testing.T) {
	for _, name := range []string{".", datadir.Log, datadir.State} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(t.TempDir(), "data")
			var stopped error
			g := newTrioWith(t, func(cfg *Config) {
				if cfg.Self.Index == 2 {
					cfg.FS, cfg.Dir, cfg.Stopped = disk.FS(), dir, func(err error) { stopped = err }
				}
			})
			g.pass(30 * time.Second) // until the first checkpoint is written
			if stopped != nil || !g.replicas[2].Health().Ready {
				t.Fatalf("it is not ready: %v", stopped)
			}
			path := filepath.Join(dir, name)
			if err := errors.Join(os.Rename(path, path+".hidden"), os.CopyFS(path, os.DirFS(path+".hidden"))); err != nil {
				t.Fatal(err)
			}
			g.pass(2 * g.replicas[2].limits.DiskProbeInterval.Get())
			if !errors.Is(stopped, durable.ErrDisplaced) {
				t.Errorf("it has stopped with %v", stopped)
			}
			if marks, _ := filepath.Glob(filepath.Join(dir, datadir.DamageMark+"*")); len(marks) > 0 {
				t.Error("the other disk is marked as damaged")
			}
		})
	}
}
