package sim

import (
	"maps"
	"slices"
	"testing"

	"meridian/internal/limits"
)

func TestTheLimitsThatAreNamedExist(t *testing.T) {
	coverage := limits.NewCoverage()
	for _, name := range slices.Concat(append(slices.Collect(maps.Values(rejectingLimits)), oftenDrawn)...) {
		coverage.Has(name)
	}
}
