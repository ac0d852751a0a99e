package bench

import (
	"testing"
	"time"

	"meridian/internal/testing/history"
)

func TestHealedCountsOnlyCallsDueBeforeTheLastFaultEnded(t *testing.T) {
	const s = time.Second
	faults := []FaultReport{{Undone: Seconds(20 * s)}, {Undone: Seconds(12 * s)}}
	var ends outcomeTimes
	ends.record(11*s, 23*s, history.Tally{Answered: 1})
	ends.record(19*s, 22*s, history.Tally{Rejected: 1})
	ends.record(21*s, 40*s, history.Tally{Unknown: 1})
	if got := ends.healed(faults); got == nil || got.D() != 3*s {
		t.Errorf("healed in %s, want 3 s", optional(got, durationText))
	}
	if ends.healed(nil) != nil {
		t.Error("a run without faults has a time to heal")
	}
	ends.record(15*s, 90*s, history.Tally{Unknown: 1})
	if ends.healed(faults) != nil {
		t.Error("a run healed although a call had no outcome")
	}
}
