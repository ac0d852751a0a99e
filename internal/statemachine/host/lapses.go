package host

import (
	"slices"
	"time"

	"meridian/internal/protocol/grid"
)

// An overloaded grid gives a group thousands of notices (backlog.go), and few of them lapse in any one entry. So Host.lapsesAt has,
// for each callee with a notice, a time before which nothing of that lapses. It only saves reading the notice, and is not saved.

// noticeOf returns a callee's notice, which it makes if there is none. Whoever changes a notice gets it here.
func (h *Host) noticeOf(callee grid.ServiceID) *notice {
	r := &h.rows[callee]
	if r.notice == nil {
		r.notice, h.noticed = new(notice), append(h.noticed, callee)
		h.lapsesAt = append(h.lapsesAt, make([]grid.Time, len(h.rows)-len(h.lapsesAt))...)
	}
	h.lapsesAt[callee] = 0
	return r.notice
}

func (h *Host) dropLapsedNotices() {
	h.noticed = slices.DeleteFunc(h.noticed, func(id grid.ServiceID) bool {
		if h.env.Now < h.lapsesAt[id] {
			return false
		}
		r := &h.rows[id]
		if h.lapsesAt[id] = r.notice.lapse(h.env.Now, h.limits.BacklogMemory.Use()); h.lapsesAt[id] == grid.Never {
			r.notice = nil
		}
		return r.notice == nil
	})
}

// lapse forgets what is too old, and returns when more will be. That is never if nothing is left.
func (n *notice) lapse(now grid.Time, memory time.Duration) grid.Time {
	next := n.trail.at.Add(memory)
	if n.trail.hops == 0 || next <= now {
		n.trail, next = trail{}, grid.Never
	}
	for _, at := range [...]grid.Time{n.until, n.until.Add(memory), n.noRoomUntil} {
		if at > now {
			next = min(next, at)
		}
	}
	if n.until.Add(memory) <= now {
		*n = notice{noRoomUntil: n.noRoomUntil, trail: n.trail}
	} else if n.until <= now {
		*n = notice{until: n.until, noRoomUntil: n.noRoomUntil, trail: n.trail}
	}
	return next
}
