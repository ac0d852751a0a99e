package host

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/sessions"
)

// SweepBy has the service swept at about this time, if not sooner.
func (s *service) SweepBy(at grid.Time) {
	if at < s.sweepAt {
		grain := grid.Time(s.shard.limits.SweepGrain.Use())
		s.sweepAt = min(s.sweepAt, at-at%grain+grain)
	}
}

// sweep ends whatever has waited too long in one service, and returns the fuel to charge for finding that.
func (w *shard) sweep(s *service) int64 {
	read := s.tickets.Len() + s.incoming.Len() + s.sessions.Len() + s.mail.HeldCalls()
	idle := s.sessions.Sweep(s.tickets.HasSession)
	awaited := min(w.expireTickets(s), w.expireHolds(s))
	next := min(idle, awaited, w.askToForget(s), w.retryDeletion(s))
	s.sweepAt = grid.Never
	if next > s.clock {
		next = max(next, s.clock.Add(w.limits.SweepRest.Use()))
	}
	if s.SweepBy(max(next, s.clock)); awaited <= s.clock {
		s.sweepAt = s.clock // callers are waiting for what is left
	}
	w.askForReview(s)
	return int64(read) * budgets.ReviewWork
}

// expireHolds returns when it next has something to do.
func (w *shard) expireHolds(s *service) grid.Time {
	ids, next := record.Due(s.clock, &w.limits.SweepItems, s.mail.Holds, func(_ sessions.CallID, until grid.Time) grid.Time { return until }, sessions.CallID.Compare)
	for _, id := range ids {
		w.ledger.Charge(budgets.RecordWork, 0)
		w.env.Limits.Client.MaxGapWait.Use()
		status := s.sessions.GapStatus(id)
		for _, attempt := range s.mail.TakeHeld(id) {
			w.refuse(attempt, status)
		}
	}
	return next
}
