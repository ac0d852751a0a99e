//go:build slow

package sim

import (
	"testing"

	"meridian/internal/testing/knownbug"
)

// S460. A change of the core may give this seed another course without mending the bug.
func TestAServiceThatIsFullOfOutcomesAnswersAReadOnFullDisks(t *testing.T) {
	t.Parallel()
	if knownbug.Open(t, "S460", `answers no read`) {
		return
	}
	if r := RunWide(t.Context(), 29100072, nil); r.Err != nil {
		t.Fatal(r.Err)
	}
}
