package node

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
)

// Calls must end within 10 s of a fault, which takes a replay too. And a file is given up only after about 23 s.
func TestReopeningIsPromptAndOutlastsABriefReadError(t *testing.T) {
	wait, total := minReopenWait, time.Duration(0)
	for range limits.Default().Replica.UnreadableOpenings.Get() {
		wait, total = nextReopenWait(wait), total+wait
	}
	if wait > 5*time.Second || total.Round(time.Second) != 23*time.Second {
		t.Errorf("a replica waits up to %v for an opening, and gives up a file after %v", wait, total)
	}
}
