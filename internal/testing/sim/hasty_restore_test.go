package sim

import (
	"testing"
	"time"

	"meridian/internal/backup"
	"meridian/internal/testing/knownbug"
)

// lostJustBefore is the old grid's last call. The restore begins at once, on machines whose clocks are all so far behind. Its backup is
// too old to show either.
func lostJustBefore(behind time.Duration) lostCall {
	const age = 2 * time.Minute
	return lostCall{afterBackup: age, lead: 50 * time.Second, restoredAfter: backup.RestoreWait(age-behind, false) - behind}
}

func TestALostCallExpiresThoughItsGridHasOnlyJustStopped(t *testing.T) {
	resendAfterRestore(t, lostJustBefore(0))
}

func TestALostCallExpiresThoughAllNewClocksAreSlow(t *testing.T) {
	if knownbug.Open(t, "L1320", `the resend was told (?i:repl)`) {
		return
	}
	resendAfterRestore(t, lostJustBefore(time.Minute))
}

func TestALostCallExpiresThoughNoWaitWasGivenTooSoon(t *testing.T) {
	if knownbug.Open(t, "L1320", `the resend was told (?i:repl)`) {
		return
	}
	c := lostJustBefore(0)
	c.restoredAfter = backup.RestoreWait(c.afterBackup, true)
	resendAfterRestore(t, c)
}
