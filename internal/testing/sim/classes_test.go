package sim

import (
	"runtime"
	"testing"

	"meridian/internal/testing/slow"
)

func TestClassSeeds(t *testing.T) {
	sweep := Sweep{First: 1, Seeds: slow.Size(8, 48), Classes: true, Workers: runtime.GOMAXPROCS(0), MaxFailures: 3}
	summary := sweep.Run(t.Context())
	for _, r := range summary.Failures {
		t.Errorf("meridian sim --classes --seed %d --log\n%v", r.Seed, r.Err)
	}
	for _, state := range []string{
		"calls to instances checked", "session lent to another instance", "resend after a destroy", "migration of a partition",
		"event: instance erased in pages", "event: instance destroyed with work under way",
	} {
		if summary.Reached[state].Times == 0 {
			t.Errorf("no seed has reached: %s", state)
		}
	}
}
