package host

import (
	"slices"

	"meridian/internal/grid"
	"meridian/internal/store"
)

// post puts a message in a service's mailbox. A frozen service's mailbox is where its calls are held.
func (h *Host) post(s *service, message []byte) {
	if s.frozen() {
		h.env.Note("held")
	}
	if s.frozen() || h.limits.LongMailbox.Exceeded(s.mail.len()) {
		message = slices.Clone(message) // it may wait long, and would keep its whole entry in memory
	}
	s.mail.push(message)
	s.countMail(len(message))
	h.watchMailbox(s)
	s.enlist()
}

func (s *service) countMail(bytes int) {
	s.mailBytes += bytes
	s.crew.mailBytes += bytes
}

func (s *service) swamped() bool {
	return s.mailBytes >= s.crew.limits.MaxMailboxBytes.Get()+s.crew.limits.MaxGroupBytesToOne.Get()
}

func (h *Host) watchMailbox(s *service) {
	if s.swamped() && !slices.Contains(h.swamped, s) {
		h.swamped = append(h.swamped, s)
	}
}

// enlist puts a service in its crew's ring. A frozen one never is.
func (s *service) enlist() {
	s.crew.posted++
	if !s.inTurns && !s.frozen() {
		s.inTurns = true
		s.crew.turns.push(s)
	}
}

func (s *service) delist() {
	if !s.inTurns {
		return
	}
	s.inTurns = false
	for range s.crew.turns.len() {
		if other := s.crew.turns.pop(); other != s {
			s.crew.turns.push(other)
		}
	}
}

// takeTurns serves the services that have work, in rounds, until the entry's fuel is spent. It returns when
// it wants the next entry.
func (h *Host) takeTurns(budget int64) grid.Time {
	for budget > 0 {
		var all [store.Parts]*crew
		busy, waiting := all[:0], 0
		for _, w := range h.crews {
			if w.turns.len() > 0 {
				busy, waiting = append(busy, w), waiting+w.turns.len()
			}
		}
		if waiting == 0 {
			break
		}
		for _, w := range busy {
			w.budget = max(1, budget*int64(w.turns.len())/int64(waiting)) // fair to services, not to crews
		}
		h.swamped = slices.DeleteFunc(h.swamped, func(s *service) bool { return !s.swamped() })
		h.runRound(busy)
		for _, w := range busy {
			budget -= w.spent
			h.merge(w)
		}
	}
	wake := grid.Never
	for _, w := range h.crews {
		if w.turns.len() > 0 {
			h.limits.DefaultWork.Use()
			wake = h.env.Now
		} else if len(w.resting) > 0 {
			wake = min(wake, h.env.Now.Add(h.limits.RestTime.Use()))
		}
		for _, s := range w.resting {
			w.turns.push(s)
		}
		w.resting = nil
	}
	if wake != h.env.Now {
		h.behindSince = grid.Never
	} else {
		h.behindSince = min(h.behindSince, h.env.Now)
	}
	return wake
}

// work is a crew's part of a round: its services take turns in a ring. A handler can't be stopped halfway,
// so one that overruns its turn leaves a debt, paid by sitting turns out. Those count against the crew's
// budget, or a service that is alone in its crew would sit them all out at once, while other crews wait.
func (w *crew) work() {
	w.spent, w.steps = 0, 0
	turnWork := fuel(w.limits.TurnWork.Use())
	for satOut := int64(0); w.spent+satOut < w.budget && w.turns.len() > 0 && !w.limits.RoundBytes.Reached(len(w.sent.data)) && !w.wroteEnough(); {
		s := w.turns.pop()
		idle := false
		satOut += min(s.debt, turnWork)
		s.debt -= turnWork
		for s.debt < 0 && !idle && !s.slowed() {
			used := w.step(s)
			s.debt, w.spent, idle = s.debt+used, w.spent+used, used == 0
			s.meter.fuel += used
			w.observeStep(s, used)
		}
		s.debt = max(s.debt, 0)
		switch {
		case idle && s.lobby.len() == 0:
			if s.inTurns = false; s.alarm != s.nextAlarm() {
				w.rearm = append(w.rearm, s)
			}
		case idle || s.slowed():
			w.resting = append(w.resting, s)
		default:
			w.turns.push(s)
		}
	}
	w.flushWrites()
	w.returnPrograms()
}

// step does one piece of a service's work, and returns its cost in fuel, or 0 if there was none.
func (w *crew) step(s *service) int64 {
	clock, calendar := s.times()
	sweep, timer, mail := s.sweepAt <= clock, s.nextTimer().at <= calendar, s.mail.len() > 0
	queue, admits := &s.mail, s.admitsClients()
	if admits && s.lobby.len() > 0 {
		queue, mail = &s.lobby, true
	}
	if !sweep && !timer && !mail {
		return 0
	}
	s.clock, s.calendar, s.unsaved = clock, calendar, true
	s.handled++
	s.renewWindow()
	w.steps++
	switch {
	case sweep:
		return stepWork + w.sweep(s)
	case timer && (!mail || s.handled%2 == 0): // neither may starve the other
		return stepWork + w.fireTimer(s)
	}
	message := queue.pop()
	fromClient := grid.Kind(message[0]) == grid.KindClientCall
	if fromClient && !admits {
		w.env.Note("kept in the lobby")
		s.lobby.push(slices.Clone(message))
		return stepWork
	}
	s.countMail(-len(message))
	if fromClient {
		return stepWork + w.onClientCall(s, message)
	}
	return stepWork + w.onMessage(s, message)
}
