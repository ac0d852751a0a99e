package host

import (
	"cmp"
	"slices"

	"meridian/internal/grid"
	"meridian/internal/sandbox"
)

// A timerOrder is a service's timers by time. It is derived, and rebuilt after records were restored.
type timerOrder struct {
	known  bool
	sorted []timerSlot
}

type timerSlot struct {
	at   grid.Time
	name timerName
}

func (a timerSlot) compare(b timerSlot) int {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.name, b.name))
}

func (t timer) slot(s *service, name timerName) timerSlot {
	return timerSlot{t.failure.due(s, t.at), name}
}

func (s *service) sortedTimers() []timerSlot {
	if o := &s.timerOrder; !o.known {
		o.known, o.sorted = true, o.sorted[:0]
		for name, t := range s.timers.rows.all {
			o.sorted = append(o.sorted, t.slot(s, name))
		}
		slices.SortFunc(o.sorted, timerSlot.compare)
	}
	return s.timerOrder.sorted
}

func (s *service) nextTimer() timerSlot {
	if sorted := s.sortedTimers(); len(sorted) > 0 {
		return timerSlot{max(sorted[0].at, s.timersWait), sorted[0].name}
	}
	return timerSlot{at: grid.Never}
}

func (s *service) setTimer(name timerName, t timer) {
	s.cancelTimer(name)
	slot := t.slot(s, name)
	i, _ := slices.BinarySearchFunc(s.sortedTimers(), slot, timerSlot.compare)
	s.timerOrder.sorted = slices.Insert(s.timerOrder.sorted, i, slot)
	s.timers.put(s, name, t)
	s.countTimer(name, t, +1)
}

func (s *service) cancelTimer(name timerName) {
	if t, ok := s.timers.get(name); ok {
		i, _ := slices.BinarySearchFunc(s.sortedTimers(), t.slot(s, name), timerSlot.compare)
		s.timerOrder.sorted = slices.Delete(s.timerOrder.sorted, i, i+1)
		s.timers.remove(s, name)
		s.countTimer(name, t, -1)
	}
}

// countTimer counts a timer in (+1) or out (-1) of the service's.
func (s *service) countTimer(name timerName, t timer, sign int) {
	if s.timerBytes += sign * t.charge(name); t.failure != nil {
		s.failedTimers += sign
		s.countFailure(t.failure, sign)
	}
}

// fireTimer runs the earliest timer, which stays if its handler is stopped (failures.go). If that was for full disks, all
// of the service's timers wait, for it may be about to cancel the next.
func (w *crew) fireTimer(s *service) int64 {
	name := s.nextTimer().name
	t, _ := s.timers.get(name)
	s.cancelTimer(name)
	used, err := w.run(s, sandbox.Message{Kind: sandbox.KindTimer, Method: t.method, Body: t.body}, nil, legacy{serves: t.serves, freed: t.charge(name)})
	switch w.handler.verdict {
	case decided:
		s.giveBack(t.serves, s.overdue(t))
	case diskFull:
		s.timersWait = s.calendar.Add(w.limits.TimerRetry.Use())
		s.setTimer(name, t)
	case cutShort:
		s.setTimer(name, t)
	case stopped:
		t.failure = s.fail(t.failure, err)
		s.setTimer(name, t)
	}
	return used
}
