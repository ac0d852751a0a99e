package host

import (
	"cmp"
	"slices"

	"meridian/internal/diskspace"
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

func (s *service) sortedTimers() []timerSlot {
	if o := &s.timerOrder; !o.known {
		o.known, o.sorted = true, o.sorted[:0]
		for name, t := range s.timers.rows.all {
			o.sorted = append(o.sorted, timerSlot{t.at, name})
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
	slot := timerSlot{t.at, name}
	i, _ := slices.BinarySearchFunc(s.sortedTimers(), slot, timerSlot.compare)
	s.timerOrder.sorted = slices.Insert(s.timerOrder.sorted, i, slot)
	s.timers.put(s, name, t)
	s.timerBytes += t.charge(name)
}

func (s *service) cancelTimer(name timerName) {
	if t, ok := s.timers.get(name); ok {
		i, _ := slices.BinarySearchFunc(s.sortedTimers(), timerSlot{t.at, name}, timerSlot.compare)
		s.timerOrder.sorted = slices.Delete(s.timerOrder.sorted, i, i+1)
		s.timers.remove(s, name)
		s.timerBytes -= t.charge(name)
	}
}

// fireTimer runs the earliest timer. It fires once, whether or not its handler succeeds, unless a full
// disk may be what made that fail. Then all of the service's timers wait, for it may be about to cancel the next.
func (w *crew) fireTimer(s *service) int64 {
	name := s.nextTimer().name
	t, _ := s.timers.get(name)
	s.cancelTimer(name)
	used, err := w.run(s, sandbox.Message{Kind: sandbox.KindTimer, Method: t.method, Body: t.body}, nil)
	if err != nil && !w.diskAllows(diskspace.Growth) {
		s.timersWait = s.calendar.Add(w.limits.TimerRetry.Use())
		s.setTimer(name, t)
	}
	return used
}
