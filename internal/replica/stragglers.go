package replica

import (
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

// A replica that is left behind learns of a move only when it has passed the takeovers before it. So it makes one after another
// the copies that its peers made side by side, and would lose ground for as long as moves keep coming. A straggler is one that
// has been behind in that way for a whole CopyGrace, though it reads ahead (readahead.go), and is getting on. No further service is
// frozen until it has caught up, or as long again has passed.
//
// One that stands still is not waited for. Nor is one that is behind for another reason, such as a lack of CPU time,
// since holding up moves gains it nothing. See journal/bugs/S531-a-replica-left-behind-lost-ground.md.

// A lag lasts from when a replica is left behind until it has passed every takeover that it was late for.
type lag struct {
	until          uint64 // the index that it has to reach; 0 if it isn't behind
	applied        uint64
	since, movedAt time.Duration
	heardAt        time.Duration // of its last status
	atTakeover     bool          // by that status
	waited         time.Duration // at takeovers
}

// follow takes the replica's latest status.
func (l *lag) follow(now, heardAt time.Duration, s *control.ReplicaStatus) {
	if l.until == 0 {
		l.since = now
	}
	if l.until == 0 || s.Applied != l.applied {
		l.applied, l.movedAt = s.Applied, now
	}
	if l.atTakeover {
		l.waited += heardAt - l.heardAt
	}
	l.heardAt, l.atTakeover = heardAt, s.AtTakeover
}

func (l *lag) straggles(now time.Duration, grace *limits.Duration) bool {
	lasted := l.movedAt - l.since
	return grace.Reached(lasted) && l.waited >= lasted/3 && !grace.Reached(2*(now-l.movedAt))
}

// findStragglers follows findLeftBehind.
func (f *observations) findStragglers() {
	now := f.r.world.Elapsed()
	f.stragglers = 0
	for i, s := range f.statuses {
		l := &f.lags[i]
		if !s.GetSound() || !f.live.has(i) || !f.leftBehind.has(i) && s.Applied >= l.until {
			*l = lag{}
			continue
		}
		if l.follow(now, f.heardAt[i], s); f.leftBehind.has(i) {
			l.until = f.r.state.applied
		}
		if l.straggles(now, &f.r.limits.CopyGrace) {
			f.stragglers |= 1 << i
		}
	}
}
