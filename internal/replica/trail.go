package replica

import (
	"fmt"
	"time"

	"meridian/internal/platform/limits"
)

// A replica is ready only while it keeps up: it applies within DiskTimeout what its leader, or a majority, has applied.
// That one rule covers every cause, and a load that slows all replicas alike makes none of them unready.

// A trail follows a replica's distance from its group. It belongs to the control lane.
type trail struct {
	goal  uint64 // how far the group was
	setAt time.Duration
	late  bool // for this goal, or for the one before
}

// follow is called at each tick.
func (t *trail) follow(now time.Duration, applied, group uint64, timeout *limits.Duration) {
	overdue := timeout.Reached(now - t.setAt)
	if applied >= min(t.goal, group) {
		*t = trail{group, now, overdue && applied < group}
	} else if overdue {
		t.late = true
	}
}

// passesTakeovers is true of a replica that waits for no copy, or only for a moment and while it keeps up. One that is a little behind
// amid moves is at some takeover most of the time.
func (r *Replica) passesTakeovers() bool {
	s := &r.state
	return s.awaited == 0 || !r.trail.late && !r.limits.TakeoverWait.Reached(r.world.Elapsed()-s.awaitedAt)
}

// lagsFor says what keeps a replica behind that would otherwise be ready, if anything.
func (r *Replica) lagsFor() string {
	s := &r.state
	switch still := r.world.Elapsed() - s.appliedAt; {
	case !r.trail.late || !r.fit() || !r.node.Trusted() || !r.known.Known || s.halted != nil || s.inquiry.dispute != "":
		return ""
	case s.applied >= r.node.Commit():
		return "entries from its leader, which it hears: the link may be slow, or lose large packets"
	case r.limits.DiskTimeout.Reached(still):
		return fmt.Sprintf("its store: it has applied no entry in %.0fs, while its group went on", still.Seconds())
	}
	return fmt.Sprintf("its backlog of entries: it is over %v behind its group", r.limits.DiskTimeout.Get())
}
