package backup

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
)

const distantWriters = 5

// A distantPlace calls arrive for each chunk, with its number, before it stores it.
type distantPlace struct {
	place.Memory
	chunks atomic.Int32
	arrive func(n int32) error
}

func (*distantPlace) Writers() int { return distantWriters }

func (p *distantPlace) Put(ctx context.Context, name string, data []byte) error {
	if strings.HasPrefix(name, dataFolder) {
		if err := errors.Join(p.arrive(p.chunks.Add(1)), ctx.Err()); err != nil {
			return err
		}
	}
	return p.Memory.Put(ctx, name, data)
}

func TestOneRangeKeepsAllOfAPlacesWritersBusy(t *testing.T) {
	allBusy := make(chan struct{})
	g, p := edition(1), &distantPlace{arrive: func(n int32) error {
		if n == distantWriters {
			close(allBusy)
		}
		<-allBusy
		return nil
	}}
	g.checkIn(t, p, must(Take(t.Context(), g, p, Options{ChunkBytes: 100})))
}

func TestABackupFailsIfAnyWriterDoes(t *testing.T) {
	errFull := errors.New("full")
	for failing := int32(1); ; failing++ {
		p := &distantPlace{arrive: func(n int32) error { return map[int32]error{failing: errFull}[n] }}
		_, err := Take(t.Context(), edition(1), p, Options{ChunkBytes: 100})
		if p.chunks.Load() < failing && err == nil {
			return
		} else if listed := must(List(t.Context(), p)); !errors.Is(err, errFull) || len(listed) > 0 {
			t.Fatalf("without object %d the backup ended with %v, and %d are listed", failing, err, len(listed))
		}
	}
}

// A failingGrid has five replicas, and fails one read.
type failingGrid struct {
	fakeGrid
	readsLeft atomic.Int32
}

func (g *failingGrid) Backup(ctx context.Context, q *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	r, err := g.fakeGrid.Backup(ctx, q)
	r.Replicas = 5
	return r, err
}

func (g *failingGrid) Snapshot(ctx context.Context, q *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	if q.Step == apiv1.SnapshotRequest_STEP_READ && g.readsLeft.Add(-1) == 0 {
		return nil, errors.New("the replica has died")
	}
	return g.fakeGrid.Snapshot(ctx, q)
}

func TestTheSpareReplicaTakesOverWhilePagesAreBeingStored(t *testing.T) {
	for failing := int32(1); failing <= 6; failing++ {
		g, p := &failingGrid{fakeGrid: edition(1)}, &distantPlace{arrive: func(int32) error { return nil }}
		g.readsLeft.Store(failing)
		g.checkIn(t, p, must(Take(t.Context(), g, p, Options{ChunkBytes: 100})))
	}
}
