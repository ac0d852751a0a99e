package backup

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	apiv1 "meridian/api/v1"
)

// A tenderGrid's callers are delayed when more than so many bytes a second are read.
type tenderGrid struct {
	fakeGrid
	spare, read atomic.Int64
}

func (*tenderGrid) Sleep(ctx context.Context, d time.Duration) error {
	time.Sleep(d)
	return ctx.Err()
}

func (g *tenderGrid) Snapshot(context.Context, *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	return &apiv1.SnapshotResponse{Delayed: g.read.Swap(0)*int64(time.Second/paceInterval) > g.spare.Load()}, nil
}

func TestABackupTakesWhatTheCallersCanSpare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const seconds = 20
		g := new(tenderGrid)
		u := &upload{cut: &cut{grid: g}, group: new(cutGroup), options: Options{BytesPerSecond: 320 << 20, ChunkBytes: 1 << 20}}
		p, stop := u.startPace(t.Context())
		defer stop()
		for _, mib := range []struct{ spare, want int64 }{{1000, 320}, {100, 100}, {0, 32}, {1000, 320}} {
			g.spare.Store(mib.spare << 20)
			var read int64
			for began := time.Now(); time.Since(began) < seconds*time.Second; read++ {
				g.read.Add(1 << 20)
				must(0, p.wait(t.Context(), 1<<20))
			}
			if got := read / seconds; got < mib.want*85/100 || got > mib.want*115/100 {
				t.Errorf("with %d MiB/s to spare it read %d, not %d", mib.spare, got, mib.want)
			}
		}
	})
}
