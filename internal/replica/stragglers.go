package replica

import (
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/control"
)

// A replica that a move has left behind isn't ready until it has the copy. If its copies are slow, each further move would leave it
// behind again. A straggler is one that has lately been long behind in that way, and is getting on. No further service is frozen until
// it has verified its copy too, or CopyGrace has passed. That goes on after it has caught up, or the very moves that waited for it
// would undo that.
//
// One that stands still is not waited for. Nor is one that is behind for another reason, such as a lack of CPU time or of a state,
// since holding up moves gains it nothing. See journal/S1280-a-slow-follower-is-never-ready-amid-moves.md.

// rememberedGraces of CopyGrace is how long a replica stays a straggler once it has caught up.
const rememberedGraces = 6

// A lag lasts from when a replica is left behind until it has passed every takeover that it was late for.
type lag struct {
	until  uint64 // the index that it has to reach; 0 if it isn't behind
	since  time.Duration
	waited time.Duration // at takeovers

	// These outlast it.
	status           *control.ReplicaStatus // the last
	heardAt, movedAt time.Duration
	straggledAt      time.Duration // or 0
}

// follow takes the replica's latest status. If the replica is left behind now, lateFor is the leader's index, and otherwise 0.
func (l *lag) follow(now, heardAt time.Duration, s *control.ReplicaStatus, lateFor uint64, grace *limits.Duration) {
	if l.until == 0 {
		l.since, l.waited = now, 0
	} else if l.status.AtTakeover {
		l.waited += heardAt - l.heardAt
	}
	if l.getsOn(s) {
		l.movedAt = now
	}
	if l.status, l.heardAt = s, heardAt; lateFor != 0 || s.Applied >= l.until {
		l.until = lateFor
	}
	switch lasted := l.movedAt - l.since; {
	case !grace.Reached(8 * lasted):
	case l.waited >= lasted/3:
		l.straggledAt = now
	default:
		l.straggledAt = 0
	}
}

// getsOn reports whether the replica has come nearer to having all copies, or lacks none. Entries count only while it is behind.
func (l *lag) getsOn(s *control.ReplicaStatus) bool {
	if bytesHandled(s) != bytesHandled(l.status) {
		return true
	} else if l.until != 0 {
		return s.Applied != l.status.Applied
	}
	return len(s.Lacking) == 0
}

// bytesHandled changes while a replica fetches copies or reads them back.
func bytesHandled(s *control.ReplicaStatus) int64 {
	bytes := s.GetVerifiedBytes()
	for _, c := range s.GetCopying() {
		bytes += c.Bytes
	}
	return bytes
}

func (l *lag) straggles(now time.Duration, grace *limits.Duration) bool {
	return l.straggledAt != 0 && !grace.Reached((now-l.straggledAt)/rememberedGraces) && !grace.Reached(2*(now-l.movedAt))
}

// findStragglers follows findLeftBehind.
func (f *observations) findStragglers() {
	now, grace := f.r.world.Elapsed(), &f.r.limits.CopyGrace
	f.stragglers = 0
	for i, s := range f.statuses {
		l, lateFor := &f.lags[i], uint64(0)
		if s.GetApplied() == 0 || !f.live.has(i) || f.short(i) {
			l.until = 0
			continue
		}
		if f.leftBehind.has(i) || s.AtTakeover {
			lateFor = f.r.state.applied
		}
		if l.follow(now, f.heardAt[i], s, lateFor, grace); l.straggles(now, grace) {
			f.stragglers |= 1 << i
		}
	}
}
