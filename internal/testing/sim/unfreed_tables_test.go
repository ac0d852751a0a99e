package sim

import (
	"fmt"
	"testing"

	"meridian/internal/testing/knownbug"
)

// Which sizes stop changes with any change of timing, so there are several.
func TestTwoFullGroupsDrainThoughTheirDisksFreeNoOldTable(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "S1571", `the two groups wait for each other`) {
		return
	}
	for calls := 350; calls <= 390; calls += 10 {
		t.Run(fmt.Sprint(calls), func(t *testing.T) { fillBetween(t, calls) })
	}
}
