package moves

import (
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/statemachine/registry/record"
)

// expire ends the moves whose time is up.
func (c *Coordinator) expire() {
	for _, m := range c.underWay.Values() {
		c.expireOne(m)
	}
	if len(c.queued) == 0 {
		return
	}
	for looked, wrapped := 0, c.state.SweptTo == 0; !c.limits.SweptMoves.Reached(looked); {
		m := c.after(c.state.SweptTo)
		if c.state.SweptTo = m.GetView().GetId(); m == nil && wrapped {
			return
		} else if m == nil {
			wrapped = true
		} else if m.View.Phase != apiv1.Phase_PHASE_QUEUED || !c.expireOne(m) {
			looked++
		}
	}
}

// expireOne reports whether it has ended the move.
func (c *Coordinator) expireOne(m *record.Move) bool {
	switch waited, waitLimit := c.waitLimit(m); {
	case waitLimit == nil || !waitLimit.Reached(waited):
		return false
	case m.Settled:
		c.end(m, apiv1.Phase_PHASE_DONE)
	default:
		c.Abort(m, "waited %v for %s", waitLimit.Get(), c.waitingFor(m))
	}
	return true
}

// timed reports whether time has yet to tell what becomes of a move that is under way, or if any is stuck.
func (c *Coordinator) timed() bool {
	timed := c.Len() > 0 && !c.limits.StalledAfter.Reached(c.since(c.state.MovesHeard))
	c.underWay.Scan(func(_ uint64, m *record.Move) bool {
		_, waitLimit := c.waitLimit(m)
		timed = timed || waitLimit != nil
		return !timed
	})
	return timed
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
