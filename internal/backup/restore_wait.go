package backup

import (
	"context"
	"time"

	"meridian/internal/backup/place"
	"meridian/internal/protocol/grid"
)

// SinceSeenRunning returns how long ago a place last shows that a backup's grid was up. That is negative if this machine's
// clock is behind that grid's.
func SinceSeenRunning(ctx context.Context, p place.Place, m *Manifest, now time.Time) time.Duration {
	since := now.Sub(m.Began)
	if newest, err := Find(ctx, p, ""); err == nil {
		since = min(since, now.Sub(newest.Began))
	}
	manifests, _ := listIDs(ctx, p, manifestFolder)
	for _, o := range manifests { // the grid ran until its backup ended, of which only the place's clock tells
		since = min(since, max(0, now.Sub(o.Written)))
	}
	return since
}

// RestoreWait returns how long it takes until all stamps of the old grid's calls have passed. The operator's word that
// it has long been down counts only if it fits. Even then the grid doesn't rely on it: see machine.Restore.
//
// The wait has a bound, since the wrong clock may be the old grid's. See journal/bugs/L1320-a-restore-cannot-tell-when-its-grid-stopped.md.
func RestoreWait(sinceSeen time.Duration, longDown bool) time.Duration {
	if longDown && sinceSeen >= grid.MaxStampLead {
		return 0
	}
	return min(max(grid.MaxStampLead, grid.MaxStampLead-sinceSeen), 2*grid.MaxStampLead)
}
