package host

import (
	"time"

	"meridian/internal/protocol/grid"
)

// Only a client's own call can be undone, but the service that it overloads may be several calls away. So an outcome says whether its
// call has led on to a backlog, and where. If all of a callee's outcomes have said so for a while, its callers' groups expect that
// of the next call too, and admit.go treats the callee as if the backlog were its own. A callee whose calls also lead elsewhere
// is not judged so: its callers can't tell those calls apart.

// maxHops ends the word of a backlog that services which call each other would pass round for ever.
const maxHops = 4

// A trail is where all the latest calls to a callee have led. The zero value is none.
type trail struct {
	hops      uint8
	group     grid.GroupID
	drainedAt grid.Time
	since, at grid.Time // of the first and the last outcome that said so
}

// follow takes what a callee's outcome says.
func (t *trail) follow(b grid.Beyond, now grid.Time) {
	switch {
	case b.Hops == 0:
		*t = trail{}
	case t.hops == 0 || b.Group != t.group:
		*t = trail{b.Hops, b.Group, now.Add(b.Wait), now, now}
	default:
		*t = trail{b.Hops, b.Group, now.Add(b.Wait), t.since, now}
	}
}

// beyond returns the backlog to which a call to a service is expected to lead that service.
func (h *Host) beyond(r *row) (b grid.Beyond) {
	if n := r.notice; n != nil && n.trail.hops != 0 && h.limits.TrailTime.Reached(n.trail.at.Sub(n.trail.since)) {
		b = grid.Beyond{Hops: n.trail.hops, Group: n.trail.group, Wait: h.ifLong(n.trail.drainedAt)}
	}
	return b
}

// ifLong returns the wait until some time, or 0 if that isn't long.
func (h *Host) ifLong(until grid.Time) time.Duration {
	if wait := until.Sub(h.env.Now); until != 0 && h.limits.LongWait.Exceeded(wait) {
		return wait
	}
	return 0
}

// findBeyond returns what the outcomes that a handler gives are to say. It goes by the handler's calls, and by the call whose
// outcome it has taken. The nearest backlog counts, and of those the longest.
func (t *handler) findBeyond() (found grid.Beyond) {
	h := t.service.shard.host
	consider := func(r *row) {
		b := h.beyond(r)
		if r.crowded() {
			b = grid.Beyond{Group: r.Owner, Wait: h.ifLong(r.notice.drainedAt)}
		} else if b.Hops == 0 || b.Hops >= maxHops {
			return
		}
		if b.Hops++; found.Hops == 0 || b.Hops < found.Hops || b.Hops == found.Hops && b.Wait > found.Wait {
			found = b
		}
	}
	if t.heard != nil {
		consider(t.heard)
	}
	for i := range t.staged().Calls {
		consider(&h.rows[t.staged().Calls[i].Callee])
	}
	return found
}
