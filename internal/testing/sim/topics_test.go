package sim

import (
	"runtime"
	"testing"

	"meridian/internal/testing/slow"
)

func TestTopicSeeds(t *testing.T) {
	sweep := Sweep{First: 1, Seeds: slow.Size(8, 48), Topics: true, Workers: runtime.GOMAXPROCS(0), MaxFailures: 3}
	summary := sweep.Run(t.Context())
	for _, r := range summary.Failures {
		t.Errorf("meridian sim --topics --seed %d --log\n%v", r.Seed, r.Err)
	}
	for _, state := range []string{"events checked", "gap within one life: false", "listener has lost its gateway", "listeners checked after a restore"} {
		if summary.Reached[state].Times == 0 {
			t.Errorf("no seed has reached: %s", state)
		}
	}
}
