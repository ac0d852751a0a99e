package sim

import (
	"runtime"
	"testing"

	"meridian/internal/testing/slow"
)

func TestSeedsWhoseGroupsDifferInSize(t *testing.T) {
	sweep := Sweep{First: FirstMixedSeed, Seeds: slow.Size(4, 48), Workers: runtime.GOMAXPROCS(0), MaxFailures: 3}
	for _, r := range sweep.Run(t.Context()).Failures {
		t.Errorf("meridian sim --seed %d --log\n%v", r.Seed, r.Err)
	}
}
