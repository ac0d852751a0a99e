package gateway

import (
	"time"

	"meridian/internal/protocol/pipeline"
)

const (
	// refusedRunLife outlasts the longest pause of a client that resends.
	refusedRunLife = 2 * limitRetry
	maxRefusedRuns = 16 << 10
)

// refusedRuns has the numbers that one pipeline has refused for its token's limits, and that have yet to come again. Higher numbers can't run
// before those. If they were let in they would wait in their group, and hold the very room that the lower ones need.
type refusedRuns map[pipeFlow]*refusedRun

type pipeFlow struct{ session, address string }

type refusedRun struct {
	lowest, highest uint64
	why             *denial
	at              time.Time // when a call that was no higher than the lowest last came
}

// before returns why a lower number was refused, if that still holds a call up.
func (rs refusedRuns) before(c *pipeline.Call) *denial {
	if len(rs) == 0 || c.IsUpkeep() {
		return nil
	}
	flow := pipeFlow{string(c.Session), string(c.Address)}
	run := rs[flow]
	if run == nil || c.Number <= run.lowest {
		return nil
	}
	if c.Received >= run.lowest || time.Since(run.at) > refusedRunLife { // it has gone by another way, or won't come
		delete(rs, flow)
		return nil
	}
	run.highest = max(run.highest, c.Number)
	return run.why
}

// note takes the verdict on a call that no lower number holds up.
func (rs *refusedRuns) note(c *pipeline.Call, d *denial) {
	if d == nil && len(*rs) == 0 || c.IsUpkeep() {
		return
	}
	flow := pipeFlow{string(c.Session), string(c.Address)}
	switch run := (*rs)[flow]; {
	case run != nil && c.Number == run.lowest:
		if run.at = time.Now(); d == nil {
			run.lowest++
		}
		if run.lowest > run.highest {
			delete(*rs, flow)
		}
	case d != nil:
		if *rs == nil || len(*rs) == maxRefusedRuns {
			*rs = refusedRuns{}
		}
		(*rs)[flow] = &refusedRun{c.Number, c.Number, d, time.Now()}
	}
}
