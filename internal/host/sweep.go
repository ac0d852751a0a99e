package host

import (
	"cmp"
	"maps"
	"slices"

	"meridian/internal/grid"
	"meridian/internal/limits"
	"meridian/internal/sandbox"
)

// sweepBy has the service swept at about this time, if not sooner.
func (s *service) sweepBy(at grid.Time) {
	if at < s.sweepAt {
		grain := grid.Time(s.crew.limits.SweepGrain.Use())
		s.sweepAt = min(s.sweepAt, at-at%grain+grain)
	}
}

// sweep ends whatever has waited too long in one service, and returns the fuel to charge.
func (w *crew) sweep(s *service) int64 {
	read := s.tickets.len() + s.callers.len() + s.sessions.len() + len(s.earlyClients)
	next := min(w.expireTickets(s, s.clock), w.expireHolds(s), w.askToForget(s), w.expireSessions(s))
	s.sweepAt = grid.Never
	if next > s.clock {
		next = max(next, s.clock.Add(w.limits.SweepRest.Use()))
	}
	s.sweepBy(max(next, s.clock))
	return int64(read) * sandbox.FuelPerMicrosecond / 16
}

// some bounds a sweep's work. If any is left over, the next sweep is due at once.
func some[K any](l *limits.Host, keys []K, next grid.Time) ([]K, grid.Time) {
	if l.SweepItems.Exceeded(len(keys)) {
		return keys[:l.SweepItems.Get()], 0
	}
	return keys, next
}

// Each of the following returns when it next has something to do.

func (w *crew) expireTickets(s *service, by grid.Time) grid.Time {
	ids, next := s.tickets.due(by, func(t ticket) grid.Time { return t.deadline }, cmp.Compare)
	for _, id := range ids {
		w.env.Note("no reply")
		w.env.Limits.Client.MaxReplyWait.Use()
		w.redeem(s, id, grid.NoReply, nil)
	}
	return next
}

// redeem gives the outcome that was put off.
func (w *crew) redeem(s *service, id ticketID, status grid.Status, body []byte) {
	t, _ := s.tickets.get(id)
	s.tickets.remove(s, id)
	if t.service == 0 {
		s.dropOutcome(clientCallID{t.session, t.number})
	}
	w.conclude(s, &t.asker, status, body)
}

func (w *crew) expireHolds(s *service) grid.Time {
	next := grid.Never
	for _, id := range slices.SortedFunc(maps.Keys(s.earlyClients), clientCallID.compare) {
		held := s.earlyClients[id]
		if held.until > s.clock {
			next = min(next, held.until)
			continue
		}
		w.env.Limits.Client.MaxGapWait.Use()
		status := grid.UnknownSession
		if _, ok := s.sessions.get(id.session); ok {
			status = grid.Gap
		}
		for _, attempt := range s.endHold(id) {
			s.countMail(attempt, -1)
			w.refuse(attempt, status)
		}
	}
	return next
}

// askToForget asks idle callers for their consent. Without it a record can't go: a call on its way may
// name the last one that ran.
func (w *crew) askToForget(s *service) grid.Time {
	ids, next := s.callers.due(s.clock, func(c caller) grid.Time { return c.askAt }, cmp.Compare)
	ids, next = some(w.limits, ids, next)
	for _, id := range ids {
		c, _ := s.callers.get(id)
		c.askAt = s.clock.Add(w.limits.ForgetAfter.Use())
		s.callers.put(s, id, c)
		next = min(next, c.askAt)
		// Questions must not pile up toward a group that is down.
		if to := grid.ServiceID(id); !w.stalled(w.host.rows[to].Owner) {
			w.send(&grid.Message{Kind: grid.KindMayForget, To: to, From: s.id, Number: c.lastRun})
		}
	}
	return next
}

func (w *crew) expireSessions(s *service) grid.Time {
	ids, next := s.sessions.due(s.clock, func(k session) grid.Time { return k.checkAt }, sessionID.compare)
	ids, next = some(w.limits, ids, next)
	room := uint64(w.limits.SweepItems.Get())
	for _, id := range ids {
		known, _ := s.sessions.get(id)
		before := known.dropped
		w.dropOutcomes(s, id, &known, min(known.ran, before+room), s.clock)
		room -= known.dropped - before
		if known.dropped == known.ran {
			known.checkAt = known.latest.Add(w.env.Limits.Client.SessionLife.Get())
			if w.env.Limits.Client.SessionLife.Reached(s.clock.Sub(known.latest)) {
				if w.forgetSession(s, id, known) {
					continue
				}
				known.checkAt = s.clock.Add(w.env.Limits.Client.OutcomeLife.Get())
			}
		}
		s.sessions.put(s, id, known)
		next = min(next, known.checkAt)
	}
	return next
}

// forgetSession removes an idle session's record, unless its stamps are so new that fresh calls might have the same.
// A service that is short of room for sessions takes the wall time at its word.
func (w *crew) forgetSession(s *service, id sessionID, known session) bool {
	wall := w.env.SettledWall()
	if 4*s.sessions.len()*sessionBytes > w.host.round.records.Share() {
		wall = w.env.Wall()
	}
	if !w.env.Limits.Client.OutcomeLife.Exceeded(wall.Sub(known.newestStamp)) {
		w.env.Note("session kept for its stamp")
		return false
	}
	w.env.Note("session expired")
	s.forgotten = max(s.forgotten, known.newestStamp)
	s.sessions.remove(s, id)
	return true
}
