package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"meridian/internal/protocol/control"
	"meridian/internal/replica/datadir"
)

// smallLogFS has 2 GiB, and a mount of 200 MiB for the log.
type smallLogFS struct{ vfs.FS }

func (fs smallLogFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if fs.PathBase(path) == datadir.Log {
		return vfs.DiskUsage{AvailBytes: 190 << 20, TotalBytes: 200 << 20}, nil
	}
	return vfs.DiskUsage{AvailBytes: 2000 << 20, TotalBytes: 2048 << 20}, nil
}

// S1462.
func TestAStateIsFetchedIfItFitsOnItsOwnDisk(t *testing.T) {
	for size, fits := range map[int64]bool{300 << 20: true, 3000 << 20: false} {
		g := newTrioWith(t, func(cfg *Config) { cfg.FS, cfg.Mounts.Log = smallLogFS{cfg.FS}, cfg.dir().Path(datadir.Log) })
		r := g.replicas[2]
		r.erase()
		r.onSpaceAdvice(0, &control.SpaceAdvice{StateBytes: size})
		if r.reviewErasure(r.space.Measure()); r.state.erased == fits || r.logFull(1000) {
			t.Errorf("a state of %d MiB is fetched: %v, and the log is full: %v", size>>20, !r.state.erased, r.logFull(1000))
		}
	}
}
