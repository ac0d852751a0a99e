package sim

import (
	"testing"
	"time"

	"meridian/internal/testing/knownbug"
)

// The backup is too old to show that the grid has only just stopped, so `restore --no-wait` doesn't wait.
func TestALostCallExpiresThoughNoWaitWasGivenTooSoon(t *testing.T) {
	if knownbug.Open(t, "L1320", `the resend was told (?i:repl)`) {
		return
	}
	resendAfterRestore(t, lostCall{afterBackup: 2 * time.Minute, lead: 50 * time.Second})
}
