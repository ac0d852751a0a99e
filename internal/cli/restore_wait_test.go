package cli

import (
	"testing"
	"time"
)

func TestARestoreWaitsForAsLongAsItsBackupsShowToBeNeeded(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ sinceSeen, plain, noWait time.Duration }{
		{time.Hour, 60 * s, 0}, {60 * s, 60 * s, 0}, {20 * s, 60 * s, 40 * s}, {-30 * s, 90 * s, 90 * s}, {-time.Hour, 120 * s, 120 * s},
	} {
		if plain, noWait := restoreWait(c.sinceSeen, false), restoreWait(c.sinceSeen, true); plain != c.plain || noWait != c.noWait {
			t.Errorf("%v after a backup it waits %v, and %v with --no-wait", c.sinceSeen, plain, noWait)
		}
	}
}
