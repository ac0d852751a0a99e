package sim

import (
	"runtime"
	"testing"

	"meridian/internal/testing/slow"
)

func TestEgressSeeds(t *testing.T) {
	sweep := Sweep{First: 1, Seeds: slow.Size(8, 48), Egress: true, Workers: runtime.GOMAXPROCS(0), MaxFailures: 3}
	summary := sweep.Run(t.Context())
	for _, r := range summary.Failures {
		t.Errorf("meridian sim --egress --seed %d --log\n%v", r.Seed, r.Err)
	}
	for _, state := range []string{
		"request ended with status 0", "request ended with status 1", "request ended with status 2", "request ended with status 3",
		"request sent again", "event: request offered again",
	} {
		if summary.Reached[state].Times == 0 {
			t.Errorf("no seed has reached: %s", state)
		}
	}
}
