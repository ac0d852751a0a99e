package bench

import (
	"time"

	"meridian/internal/testing/workload"
)

// A grid has cooled at the first of CoolSeconds running in which every call that fell due was answered, at a p99 under CoolP99.
const (
	CoolSeconds = 5
	CoolP99     = 100 * time.Millisecond
)

// coolingStart returns when the grid was first asked to cool, if it ever was.
func coolingStart(plan *workload.Plan, autopilot bool) (time.Duration, bool) {
	if autopilot {
		return overloadBefore(plan, plan.Duration.D()), true
	}
	if orders := plan.Orders(); len(orders) > 0 {
		return orders[0].At, true
	}
	return 0, false
}

// cooled returns how long after a time the grid had cooled, or nil if the traffic ended first.
func cooled(due []Second, from time.Duration) *Seconds {
	running := 0
	for i := int((from + time.Second - 1) / time.Second); i < len(due); i++ {
		s := &due[i]
		if running++; s.Rejected > 0 || s.Unknown > 0 || s.Waits.count() == 0 || s.Waits.p99() >= CoolP99 {
			running = 0
		}
		if running == CoolSeconds {
			return new(Seconds(time.Duration(i+1-running)*time.Second - from))
		}
	}
	return nil
}
