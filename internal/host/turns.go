package host

import (
	"slices"
	"time"

	"meridian/internal/grid"
)

// post puts a message in a service's mailbox. A frozen service's mailbox is where its calls are held.
func (h *Host) post(s *service, message []byte) {
	if s.frozen() {
		h.env.Note("held")
	}
	if s.frozen() || s.mail.len() > longMailbox {
		message = slices.Clone(message) // it may wait long, and would keep its whole entry in memory
	}
	s.mail.push(message)
	h.countMail(s, len(message))
	h.enlist(s)
}

func (h *Host) countMail(s *service, bytes int) {
	s.mailBytes += bytes
	h.waitingBytes += bytes
}

func (h *Host) enlist(s *service) {
	if !s.inTurns && !s.frozen() {
		s.inTurns = true
		h.turns.push(s)
	}
}

// takeTurns serves the services that have work, in a ring, until the entry's fuel is spent. A handler
// can't be stopped halfway, so one that overruns its turn leaves a debt, paid by sitting turns out. It
// returns when it wants the next entry.
func (h *Host) takeTurns(budget int64) grid.Time {
	var resting []*service
	for budget > 0 && h.turns.len() > 0 {
		s := h.turns.pop()
		if s.frozen() { // or gone: a copy that has left stays frozen
			s.inTurns = false
			continue
		}
		idle := false
		s.debt -= turnWork
		for s.debt < 0 && !idle && !s.slowed() {
			used := h.step(s)
			s.debt, budget, idle = s.debt+used, budget-used, used == 0
			s.meter.fuel += used
			h.meters.fuel += used
		}
		s.debt = max(s.debt, 0)
		switch {
		case idle:
			s.inTurns = false
			h.arm(s)
		case s.slowed():
			resting = append(resting, s)
		default:
			h.turns.push(s)
		}
	}
	wake := grid.Never
	if h.turns.len() > 0 {
		wake = h.env.Now
	} else if len(resting) > 0 {
		wake = h.env.Now.Add(time.Millisecond)
	}
	for _, s := range resting {
		h.turns.push(s)
	}
	return wake
}

// step does one piece of a service's work, and returns its cost in fuel, or 0 if there was none.
func (h *Host) step(s *service) int64 {
	now := max(s.clock, h.env.Now)
	sweep, timer, mail := s.sweepAt <= now, s.nextTimer().at <= now, s.mail.len() > 0
	if !sweep && !timer && !mail {
		return 0
	}
	s.clock, s.unsaved = now, true
	s.handled++
	switch {
	case sweep:
		return stepWork + h.sweep(s)
	case timer && (!mail || s.handled%2 == 0): // neither may starve the other
		return stepWork + h.fireTimer(s)
	}
	message := s.mail.pop()
	h.countMail(s, -len(message))
	if grid.Kind(message[0]) == grid.KindClientCall {
		return stepWork + h.onClientCall(s, message)
	}
	return stepWork + h.onMessage(s, message)
}

// An alarm is the next moment at which a service has work though nothing arrives.
type alarm struct {
	at      grid.Time
	service grid.ServiceID
}

func (a alarm) before(b alarm) bool { return a.at < b.at || a.at == b.at && a.service < b.service }

// arm sets a service's alarm. One that is in the ring is armed when it leaves that.
func (h *Host) arm(s *service) { h.setAlarm(s, max(1, min(s.sweepAt, s.nextTimer().at))) }

func (h *Host) setAlarm(s *service, at grid.Time) {
	if at == grid.Never {
		at = 0
	}
	if at == s.alarm {
		return
	}
	if s.alarm != 0 {
		h.alarms.Delete(alarm{s.alarm, s.id})
	}
	s.alarm = at
	if at != 0 {
		h.alarms.Set(alarm{at, s.id})
	}
}

func (h *Host) nextAlarm() grid.Time {
	if a, ok := h.alarms.Min(); ok {
		return a.at
	}
	return grid.Never
}

func (h *Host) ringAlarms() {
	for a, ok := h.alarms.Min(); ok && a.at <= h.env.Now; a, ok = h.alarms.Min() {
		s := h.rows[a.service].service
		h.setAlarm(s, grid.Never)
		h.enlist(s)
	}
}
