package router

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian/internal/protocol/grid"
)

// Moves can end an overload in about the time that it takes to be sure of one. So while the gateway's autopilot expects to relieve
// a group, its calls wait, and no overload is declared. They are refused after all once one has really waited too long.
// Their expected waits would be no measure: those assume that no relief comes.
//
// The limits on memory, and a call's own timeout, hold as ever. See journal/cool-before-refusing.md.

// A Relief is what the autopilot expects.
type Relief struct {
	Groups []grid.GroupID // all whose overloads moves may end
	Wait   time.Duration  // how long a call may wait for that
	Lasts  time.Duration  // how long this holds, in case the autopilot hangs
}

// relief is what passes between an admitter and the autopilot.
type relief struct {
	Relief
	since time.Duration
	long  atomic.Uint64 // a grid.GroupSet
}

func (r *relief) noteLongWait(group grid.GroupID) {
	if long := grid.GroupSet(r.long.Load()); !long.Has(group) {
		long.Add(group)
		r.long.Or(uint64(long))
	}
}

// LongWaits returns the groups in which some call has had a long wait before it, since it was last asked. A leader says so in its
// first answer to such a call. It doesn't wait for the lane.
func (r *Router) LongWaits() grid.GroupSet { return grid.GroupSet(r.admitter.relief.long.Swap(0)) }

// ExpectRelief replaces what was expected before.
func (r *Router) ExpectRelief(expected Relief) {
	r.do(func() { r.admitter.relief.Relief, r.admitter.relief.since = expected, r.now })
}

// awaitsRelief is false for a queue that has just had calls refused, or an overload that comes and goes would have long waits each time.
func (a *admitter) awaitsRelief(q *groupQueue, now time.Duration) bool {
	refusedLately := q.refusedAt != 0 && now-q.refusedAt < a.limits.OverloadMemory.Get()
	return now-a.relief.since < a.relief.Lasts && !refusedLately && slices.Contains(a.relief.Groups, q.group)
}

// spares takes the queue's longest expected wait. A great flood would leave a backlog that even several groups need long for.
func (a *admitter) spares(q *groupQueue, now, delay time.Duration) bool {
	return a.awaitsRelief(q, now) && !q.overdue && delay <= a.limits.StandingWait.Get()
}

// markOverdue finds the queues in which a call has waited for Relief.Wait.
func (t *tracker) markOverdue() {
	awaited := false
	for _, q := range t.admitter.watched {
		q.overdue, awaited = false, awaited || t.admitter.awaitsRelief(q, t.now)
	}
	if !awaited {
		return
	}
	for _, s := range t.active {
		for c := s.calls.first; c != nil && t.now-c.arrived >= t.admitter.relief.Wait; c = c.links[byArrival].next {
			if q := c.ticket.queue; q != nil && q.watched {
				q.overdue = true
			}
		}
	}
}
