package cli

import (
	"context"
	"time"

	"meridian/internal/backup"
	"meridian/internal/backup/place"
	"meridian/internal/protocol/grid"
)

// lastSeenRunning returns the latest time at which a place shows that a backup's grid was up, by that grid's clocks.
func lastSeenRunning(ctx context.Context, p place.Place, m *backup.Manifest) time.Time {
	if newest, err := backup.Find(ctx, p, ""); err == nil && newest.Began.After(m.Began) {
		return newest.Began
	}
	return m.Began
}

// restoreWait returns how long it takes until all stamps of the old grid's calls have passed. That grid was seen running so long ago,
// which is negative if this machine's clock is behind. The operator's word that it has long been down counts only as far as it fits.
//
// The wait has a bound, since the wrong clock may be the old grid's. See journal/L1320-a-restore-cannot-tell-when-its-grid-stopped.md.
func restoreWait(sinceSeen time.Duration, longDown bool) time.Duration {
	least := grid.MaxStampLead
	if longDown {
		least = 0
	}
	return min(max(least, grid.MaxStampLead-sinceSeen), 2*grid.MaxStampLead)
}
