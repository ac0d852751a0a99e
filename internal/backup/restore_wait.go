package backup

import (
	"context"
	"time"

	"meridian/internal/backup/place"
	"meridian/internal/protocol/grid"
)

// LastSeenRunning returns the latest time at which a place shows that a backup's grid was up, by that grid's clocks.
func LastSeenRunning(ctx context.Context, p place.Place, m *Manifest) time.Time {
	if newest, err := Find(ctx, p, ""); err == nil && newest.Began.After(m.Began) {
		return newest.Began
	}
	return m.Began
}

// RestoreWait returns how long it takes until all stamps of the old grid's calls have passed. That grid was seen running so long ago,
// which is negative if this machine's clock is behind. However long ago that was, it may only just have stopped.
//
// The wait has a bound, since the wrong clock may be the old grid's. See journal/L1320-a-restore-cannot-tell-when-its-grid-stopped.md.
func RestoreWait(sinceSeen time.Duration) time.Duration {
	return grid.MaxStampLead + min(max(0, -sinceSeen), grid.MaxStampLead)
}
