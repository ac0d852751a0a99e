package replica

import "time"

// A replica that is left behind learns of a move only when it has passed the takeovers before it. So it makes one after another
// the copies that its peers made side by side, and would lose ground for as long as moves keep coming. A straggler is one that
// has long been behind in that way, and is getting on. No further service is frozen until it has caught up, or CopyGrace has
// passed. One that stands still is not waited for. See journal/S531-a-replica-left-behind-lost-ground.md.

// A lag lasts from when a replica is left behind until it has passed every takeover that it was late for.
type lag struct {
	until          uint64 // the index that it has to reach; 0 if it isn't behind
	applied        uint64
	since, movedAt time.Duration
}

// findStragglers follows findLeftBehind.
func (f *observations) findStragglers() {
	now, grace := f.r.world.Elapsed(), &f.r.limits.CopyGrace
	f.stragglers = 0
	for i, s := range f.statuses {
		l := &f.lags[i]
		if !s.GetSound() || !f.live.has(i) || !f.leftBehind.has(i) && s.Applied >= l.until {
			*l = lag{}
			continue
		}
		if l.until == 0 {
			l.since = now
		}
		if l.until == 0 || s.Applied != l.applied {
			l.applied, l.movedAt = s.Applied, now
		}
		if f.leftBehind.has(i) {
			l.until = f.r.state.applied
		}
		if grace.Reached(8*(l.movedAt-l.since)) && !grace.Reached(2*(now-l.movedAt)) {
			f.stragglers |= 1 << i
		}
	}
}
