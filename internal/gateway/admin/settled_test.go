package admin

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// P1527.
func TestTheSettledTimeGoesOnThroughAnOutageAndTakesNoJump(t *testing.T) {
	var c settledClock
	for _, step := range []struct {
		what                      string
		steady, heard, wall, want grid.Time
	}{
		{"before any answer", 0, 0, 1000, 0},
		{"at the first", 10, 1010, 1010, 1010},
		{"after an outage", 110, 1011, 1110, 1110},
		{"after a jump forward", 120, 1021, 9000, 1120},
		{"once that has settled", 130, 9010, 9010, 9010},
		{"after the jump back", 140, 1140, 1140, 1140},
	} {
		if got := c.advance(step.heard, step.wall, time.Unix(0, int64(step.steady))); got != step.want {
			t.Errorf("%s: %d, want %d", step.what, got, step.want)
		}
	}
}
