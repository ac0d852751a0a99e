package bench

import (
	"math"
	"slices"
	"time"

	"meridian/internal/testing/history"
)

// outcomeTimes holds, for the calls that fell due in each finestSlot of a run, when the last outcome came.
type outcomeTimes []time.Duration

// noOutcome stands for the time of an outcome that never came.
const noOutcome = time.Duration(math.MaxInt64)

func (o *outcomeTimes) record(due, now time.Duration, t history.Tally) {
	if t.Unknown > 0 {
		now = noOutcome
	}
	slot := int(due / finestSlot)
	*o = append(*o, make(outcomeTimes, max(slot+1-len(*o), 0))...)
	(*o)[slot] = max((*o)[slot], now)
}

// healed returns the time from the end of the last fault until every call that was due before then had
// its outcome. It returns nil if there was no fault, or if one of those calls never had an outcome.
func (o outcomeTimes) healed(faults []FaultReport) *Seconds {
	if len(faults) == 0 || len(o) == 0 {
		return nil
	}
	var end time.Duration
	for _, f := range faults {
		end = max(end, f.Undone.D())
	}
	last := slices.Max(o[:min(int(end/finestSlot)+1, len(o))])
	if last == noOutcome {
		return nil
	}
	return new(Seconds(max(last-end, 0)))
}
