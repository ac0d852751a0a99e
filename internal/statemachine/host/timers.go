package host

import (
	"cmp"

	"github.com/tidwall/btree"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
)

type timerSlot struct {
	at   grid.Time
	name timerName
}

func (a timerSlot) before(b timerSlot) bool {
	return cmp.Or(cmp.Compare(a.at, b.at), cmp.Compare(a.name.ticket, b.name.ticket), cmp.Compare(a.name.text, b.name.text)) < 0
}

func (t timer) slot(s *service, name timerName) timerSlot {
	return timerSlot{t.failure.due(s, t.at), name}
}

// sortedTimers is derived, and rebuilt after records were restored.
func (s *service) sortedTimers() *btree.BTreeG[timerSlot] {
	if s.timerOrder == nil {
		s.timerOrder = btree.NewBTreeGOptions(timerSlot.before, btree.Options{NoLocks: true})
		for name, t := range s.timers.rows.all {
			s.timerOrder.Set(t.slot(s, name))
		}
	}
	return s.timerOrder
}

func (s *service) nextTimer() timerSlot {
	if s.timers.len() == 0 {
		return timerSlot{at: grid.Never}
	}
	first, _ := s.sortedTimers().Min()
	return timerSlot{max(first.at, s.timersWait), first.name}
}

func (s *service) setTimer(name timerName, t timer) {
	s.cancelTimer(name)
	s.sortedTimers().Set(t.slot(s, name))
	s.timers.put(s, name, t)
	s.countTimer(name, t, +1)
}

func (s *service) cancelTimer(name timerName) {
	if t, ok := s.timers.get(name); ok {
		s.sortedTimers().Delete(t.slot(s, name))
		s.timers.remove(s, name)
		s.countTimer(name, t, -1)
	}
}

// countTimer counts a timer in (+1) or out (-1) of the service's.
func (s *service) countTimer(name timerName, t timer, sign int) {
	if name.ticket != 0 {
		s.timeouts += sign
	}
	if s.timerBytes += sign * t.charge(name); t.failure != nil {
		s.failedTimers += sign
		s.countFailure(t.failure, sign)
	}
}

func (t timer) message(name timerName) sandbox.Message {
	m := sandbox.Message{Kind: sandbox.KindTimer, Method: t.method, Body: t.body}
	if name.ticket != 0 {
		m.Kind, m.Context = sandbox.KindTimeout, wire.Fixed(nil, uint64(name.ticket))
	}
	return m
}

// fireTimer runs the earliest timer, which stays if its handler is stopped (failures.go). If that was for full disks, all
// of the service's timers wait, for it may be about to cancel the next.
func (w *shard) fireTimer(s *service) int64 {
	name := s.nextTimer().name
	t, _ := s.timers.get(name)
	s.cancelTimer(name)
	used, err := w.run(s, t.message(name), nil, legacy{serves: t.serves, freed: t.charge(name)})
	switch w.handler.verdict {
	case decided:
		s.giveBack(t.serves, s.overdue(t))
		if _, unanswered := s.tickets.get(name.ticket); unanswered {
			w.redeem(s, name.ticket, grid.NoReply, nil)
		}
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
