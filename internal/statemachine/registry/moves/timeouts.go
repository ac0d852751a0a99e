package moves

import (
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/statemachine/registry/record"
)

// expire ends the moves whose time is up.
func (c *Coordinator) expire() {
	soonest := min(c.limits.MaxIdle.Get(), c.limits.MaxCompile.Get())
	for _, m := range c.Active() {
		if !m.Admitted && !m.Settled && m.View.Phase < apiv1.Phase_PHASE_FROZEN && c.since(m.Heard) < soonest {
			continue // thousands may be queued, and asking what each waits for takes long
		}
		switch waited, waitLimit := c.waitLimit(m); {
		case waitLimit == nil || !waitLimit.Reached(waited):
		case m.Settled:
			c.end(m, apiv1.Phase_PHASE_DONE)
		default:
			c.Abort(m, "waited %v for %s", waitLimit.Get(), c.waitingFor(m))
		}
	}
}

// timed reports whether time has yet to tell what becomes of a move, or if it is stuck.
func (c *Coordinator) timed(m *record.Move) bool {
	waited, waitLimit := c.waitLimit(m)
	return waitLimit != nil || !c.limits.StalledAfter.Reached(waited)
}

// waitLimit returns how long a move has waited, and how long it may; or nil if it may wait for ever.
func (c *Coordinator) waitLimit(m *record.Move) (waited time.Duration, waitLimit *limits.Duration) {
	v, waited := m.View, c.since(m.Heard)
	switch {
	case m.Settled:
		return waited, &c.limits.LeftWait
	case v.Phase == apiv1.Phase_PHASE_COMMITTED:
		return waited, nil
	case v.Phase == apiv1.Phase_PHASE_FROZEN:
		return waited, &c.limits.MaxFrozen
	case v.Paused || v.Ready:
		return waited, nil
	case m.Admitted:
		return waited, &c.limits.MaxIdle
	}
	switch c.obstacle(m) {
	case silentSource:
		return min(waited, c.grid.Silence(v.Source)), &c.limits.MaxIdle
	case silentDestination:
		return min(waited, c.grid.Silence(v.Destination)), &c.limits.MaxIdle
	case moduleNotCompiled:
		return min(waited, c.grid.SinceCompiled(v.Destination)), &c.limits.MaxCompile
	}
	return waited, nil
}
