package backup

import (
	"context"
	"testing"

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
