package backup

import (
	"testing"
	"time"

	"meridian/internal/backup/place"
)

func TestARestoreWaitsForAsLongAsItsBackupsShowToBeNeeded(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ sinceSeen, plain, noWait time.Duration }{
		{time.Hour, 60 * s, 0}, {60 * s, 60 * s, 0}, {20 * s, 60 * s, 60 * s}, {-30 * s, 90 * s, 90 * s}, {-time.Hour, 120 * s, 120 * s},
	} {
		if plain, noWait := RestoreWait(c.sinceSeen, false), RestoreWait(c.sinceSeen, true); plain != c.plain || noWait != c.noWait {
			t.Errorf("%v after a backup it waits %v, and %v with --no-wait", c.sinceSeen, plain, noWait)
		}
	}
}

// P1444.
func TestAGridHasRunUntilItsBackupEnded(t *testing.T) {
	p, now := must(place.Open(t.TempDir())), time.Now()
	m := must(edition(1).backUp(t, p))
	m.Began = now.Add(-time.Hour)
	must(0, writeManifest(t.Context(), p, manifestFolder, m))
	if since := SinceSeenRunning(t.Context(), p, m, now); since < 0 || since > time.Second {
		t.Errorf("it was last seen %v ago", since)
	}
}
