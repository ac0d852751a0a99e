package host

import (
	"maps"
	"slices"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/statemachine/layout"
	"meridian/internal/statemachine/machine"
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
	return max(s.timers.Next().DueAt, s.timersWait)
}

// fireTimer runs the earliest timer, which stays if its handler is stopped. If that was for full disks, all
// of the service's timers wait, for it may be about to cancel the next.
func (w *shard) fireTimer(s *service) int64 {
	next := s.timers.Next()
	if s.partition {
		next = w.shareTimers(s, next)
	}
	name := next.Name()
	timer := s.timers.Take(name)
	if s.passing[next.Instance] != nil && (timer.NotBefore == 0 || s.timers.FirstOf(next.Instance).At() > s.present()) {
		delete(s.passing, next.Instance) // its timers have moved on
	}
	w.observeTimer(s, name, &timer)
	t := w.prepare(s, fromTimers, sandbox.KindTimer, timer.Method, timer.Body)
	t.firedAt = timer.AskedFor()
	if t.serves, t.freed = timer.Serves, timer.Charge(name); name.Ticket != 0 {
		t.message.Kind, t.message.Context = sandbox.KindTimeout, wire.Fixed(nil, uint64(name.Ticket))
	}
	if s.partition {
		_, _, t.erases = name.Instance()
		forInstance(t, next.Instance)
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

// commitTimers carries out a handler's changes to its timers. Those for past times take their places by their times, as far as
// timers.Passing allows. The next step of a schedule that is behind always does, since a schedule catches up.
func (w *shard) commitTimers(by *handler, e *executor.Effects, serves tickets.ID) {
	if len(e.Timers) == 0 {
		return
	}
	s := by.service
	first, passed := s.timers.FirstOf(by.instance), s.passing[by.instance]
	if first.At() > s.present() {
		passed = nil
	}
	// All of one handler's timers are judged by the state before it, so that they keep their order among themselves.
	oneIsDue, passing := max(first.DueAt, s.timersWait) <= s.calendar || first.At() == s.present(), passed
	for _, t := range e.Timers {
		w.stateHash = machine.Mix(w.stateHash, xxh3.HashSeed(t.Body, xxh3.HashSeed(t.Method, xxh3.HashStringSeed(t.Name.Text, uint64(t.At)))))
		if t.Cancel {
			s.timers.Take(t.Name)
			continue
		}
		t.Serves = serves
		switch {
		case t.At >= s.calendar:
		case by.source == fromTimers && by.firedAt < t.At:
			t.NotBefore = s.calendar // later timers wait for a schedule that is behind, so it doesn't wait for the next entry
		case oneIsDue && (passed.Has(t.Name) || w.limits.MaxPassingTimers.Reached(len(passed))):
			t.Queue()
		default:
			passing.Add(t.Name, w.limits.MaxPassingTimers.Get())
		}
		s.timers.Set(t.Name, t.Timer)
		w.ledger.Written += int64(len(t.Body))
		s.ChargeWrite(len(t.Body))
	}
	s.setPassing(by.instance, passing)
}

// present is the place of the timers that this entry has queued.
func (s *service) present() grid.Time { return s.calendar + 1 }

func (s *service) setPassing(instance string, names timers.Passing) {
	switch {
	case len(names) == 0:
		delete(s.passing, instance)
	case s.passing == nil:
		s.passing = map[string]timers.Passing{instance: names}
	default:
		s.passing[instance] = names
	}
}

// dropIdlePassing drops the list of whoever has no timers. That changes no order, since its next timer would empty the list.
func (s *service) dropIdlePassing() {
	maps.DeleteFunc(s.passing, func(instance string, _ timers.Passing) bool { return s.timers.FirstOf(instance).At() == grid.Never })
}

func (s *service) savePassing(saved *layout.Service) {
	saved.PassingTimers = s.passing[""]
	for _, instance := range slices.Sorted(maps.Keys(s.passing)) {
		if instance != "" {
			saved.InstancesPassingTimers = append(saved.InstancesPassingTimers, &layout.PassingTimers{Instance: []byte(instance), Names: s.passing[instance]})
		}
	}
}

func (s *service) loadPassing(saved *layout.Service) {
	s.setPassing("", saved.GetPassingTimers())
	for _, p := range saved.GetInstancesPassingTimers() {
		s.setPassing(string(p.Instance), p.Names)
	}
}
