package backup

import (
	"testing"
	"time"
)

func TestARestoreWaitsAMinuteAndLongerIfItsClockIsBehind(t *testing.T) {
	const s = time.Second
	for sinceSeen, want := range map[time.Duration]time.Duration{time.Hour: 60 * s, 60 * s: 60 * s, 20 * s: 60 * s, -30 * s: 90 * s, -time.Hour: 120 * s} {
		if got := RestoreWait(sinceSeen); got != want {
			t.Errorf("%v after a backup it waits %v", sinceSeen, got)
		}
	}
}
