package host

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/executor"
)

// A timeout is a timer that belongs to a deferred reply. It is stored, charged, moved and tried
// again like any timer, but is named by its ticket, so the service can neither cancel nor replace it. The two end together:
//
//   - The ticket stays while its timeout is there, whatever its client does, unless the service is deleted.
//   - A reply removes the timeout.
//   - If the timeout's handler succeeds or rejects its message, and has not replied, the caller is told NoReply.
//
// A service may have as many as it has tickets, so they don't count toward MaxTimers. Its share of the records' memory bounds them.

// nextTimer returns when the service's first timer is due, by its calendar.
func (s *service) nextTimer() grid.Time {
	if s.account.Held(budgets.Timers) == 0 || s.importing {
		return grid.Never
	}
	name, at := s.timers.Next()
	return max(at, s.timers.Find(name).NotBefore, s.timersWait)
}

// fireTimer runs the earliest timer, which stays if its handler is stopped. If that was for full disks, all
// of the service's timers wait, for it may be about to cancel the next.
func (w *shard) fireTimer(s *service) int64 {
	name, _ := s.timers.Next()
	timer := s.timers.Take(name)
	t := w.prepare(s, fromTimers, sandbox.KindTimer, timer.Method, timer.Body)
	t.firedAt, t.place = timer.AskedFor(), timer.At
	if t.serves, t.freed = timer.Serves, timer.Charge(name); name.Ticket != 0 {
		t.message.Kind, t.message.Context = sandbox.KindTimeout, wire.Fixed(nil, uint64(name.Ticket))
	}
	e := w.run(t)
	switch e.Verdict {
	case executor.Decided:
		if s.tickets.Find(name.Ticket) != nil {
			w.redeem(s, name.Ticket, grid.NoReply, nil)
		}
		return e.Fuel
	case executor.DiskFull:
		s.timersWait = s.calendar.Add(w.limits.TimerRetry.Use())
	case executor.Stopped:
		timer.Failure = timer.Failure.Again(e.Err, s.calendar, s.chances, w.limits)
	}
	s.timers.Set(name, timer)
	return e.Fuel
}

// queuesPastTimers reports whether a handler's timers for times that have passed go behind others that are due already, or have
// been queued so. Or timers for the time 0 could stay ahead for ever. A schedule that is catching up keeps its place, since that ends.
func (t *handler) queuesPastTimers(e *executor.Effects) bool {
	s := t.service
	for _, timer := range e.Timers {
		if !timer.Cancel && timer.NotBefore != 0 && (t.source != fromTimers || timer.At <= t.firedAt) {
			return s.nextTimer() <= s.calendar || s.timers.HasQueued()
		}
	}
	return false
}
