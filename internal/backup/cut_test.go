package backup

import (
	"context"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/backup/place"
)

// In a laggingGrid, the replica that backups usually read never reaches a cut.
type laggingGrid struct {
	fakeGrid
	replicas uint32
	admits   bool // that it is not ready
	polls    int  // that it has had
}

func (g *laggingGrid) Backup(ctx context.Context, q *apiv1.BackupRequest) (*apiv1.BackupResponse, error) {
	r, err := g.fakeGrid.Backup(ctx, q)
	r.Replicas = g.replicas
	return r, err
}

func (g *laggingGrid) Snapshot(ctx context.Context, q *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	if q.Replica != (q.Group+g.replicas-1)%g.replicas {
		return g.fakeGrid.Snapshot(ctx, q)
	} else if q.Step == apiv1.SnapshotRequest_STEP_DESCRIBE {
		g.polls++
	}
	return &apiv1.SnapshotResponse{Unready: g.admits}, nil
}

func TestAReplicaThatNeverReachesTheCutIsPassedOver(t *testing.T) {
	for name, c := range map[string]struct {
		grid      laggingGrid
		mostPolls int
	}{
		"it says so":       {laggingGrid{replicas: 3, admits: true}, 0},
		"there is a spare": {laggingGrid{replicas: 5}, sparePolls + 1},
		"there is none":    {laggingGrid{replicas: 3}, describePolls},
	} {
		g, p := &c.grid, new(place.Memory)
		g.fakeGrid = edition(1)
		m, err := Take(t.Context(), g, p, Options{Workers: 1})
		if err != nil || g.polls > c.mostPolls {
			t.Fatalf("%s: it was asked %d times, and the backup ended with %v", name, g.polls, err)
		}
		g.checkIn(t, p, m)
	}
}

// A leasingGrid lets four standstills pass, and notes when a snapshot was last renewed.
type leasingGrid struct {
	fakeGrid
	now, renewed time.Duration
	onSleep      func()
}

func (g *leasingGrid) Sleep(_ context.Context, d time.Duration) error {
	if g.now += d; g.now > 4*maxStandstill {
		return context.Canceled
	}
	g.onSleep()
	return nil
}

func (g *leasingGrid) Snapshot(context.Context, *apiv1.SnapshotRequest) (*apiv1.SnapshotResponse, error) {
	g.renewed = g.now
	return new(apiv1.SnapshotResponse), nil
}

func TestABackupThatStandsStillLetsItsSnapshotsGo(t *testing.T) {
	g := new(leasingGrid)
	c := &cut{grid: g, workers: 1, groups: []*cutGroup{{holders: []uint32{0}}}}
	g.onSleep = func() {
		if g.now <= 2*maxStandstill {
			_, _ = watchedPlace{new(place.Memory), &c.steps}.Get(t.Context(), "any")
		}
	}
	if c.renew(t.Context()); g.renewed != 3*maxStandstill-renewInterval {
		t.Errorf("it stood still from %v on, and last renewed its snapshots at %v", 2*maxStandstill, g.renewed)
	}
}
