package host

import (
	"cmp"
	"time"

	"meridian/internal/diskspace"
	"meridian/internal/grid"
	"meridian/internal/wire"
)

// MaxReplyWait bounds a service's own delay, so the time for a deferred reply runs only while the service could give it.
//
//   - A service with tickets is swept every ReplyTick. If a sweep is far too late, the service could not run meanwhile: it was frozen,
//     or its group was. That time doesn't count for any of its tickets. Nor does a tick that ends with a callee's group not
//     answering, or with the service waiting for disk space.
//   - The calls and timers of the handler that put a reply off serve its ticket, and so do those of their handlers. The ticket
//     doesn't expire while such a call has yet to be heard of, or such a timer is overdue, and it gets that time back. A callee's
//     ticket is younger than the one that waits for it, so no two wait for each other.

// replyClock is what tickets' deadlines are in.
func (s *service) replyClock() grid.Time { return s.clock.Add(-s.stoodStill) }

// countStandstill begins a sweep.
func (w *crew) countStandstill(s *service) {
	switch late := s.clock.Sub(max(s.sweepAt, s.countedTo)); {
	case s.tickets.len() == 0:
	case w.heldUp(s):
		s.stoodStill += s.clock.Sub(s.countedTo)
	case w.limits.Stalled.Exceeded(late):
		s.stoodStill += late
	}
	s.countedTo = s.clock
}

func (w *crew) heldUp(s *service) bool {
	w.charge(s.callees.len()*calleeWork, 0)
	for id := range s.callees.rows.all {
		if w.stalled(w.host.rows[id].Owner) {
			return true
		}
	}
	return !w.diskAllows(diskspace.Growth) && (s.kept.len() > 0 || s.timersWait > s.countedTo.Add(s.calendar.Sub(s.clock)))
}

// addTicket starts the time for a reply.
func (s *service) addTicket(id ticketID, to asker) {
	if s.tickets.len() == 0 {
		s.countedTo = s.clock
	}
	wait := s.crew.env.Limits.Client.MaxReplyWait.Get()
	s.countTicket(to, +1)
	s.tickets.put(s, id, ticket{to, s.replyClock().Add(wait)})
	s.sweepBy(s.clock.Add(s.crew.limits.ReplyTick.Clamp(wait)))
}

func (s *service) countTicket(to asker, sign int) {
	if to.service == 0 {
		s.clientTickets += sign
	}
}

// giveBack extends a ticket, if it is still there, by time in which it could only wait.
func (s *service) giveBack(id ticketID, waited time.Duration) {
	if t, ok := s.tickets.get(id); ok && waited > 0 {
		t.deadline = min(t.deadline.Add(min(waited, grid.MaxSpan)), s.replyClock().Add(s.crew.env.Limits.Client.MaxReplyWait.Get()))
		s.tickets.put(s, id, t)
	}
}

// overdue returns for how long a timer may have been due, by the clock. A calendar that is ahead runs slower than that.
func (s *service) overdue(t timer) time.Duration {
	late := min(max(s.calendar.Sub(t.at), 0), grid.MaxSpan)
	return late + late/(calendarSlack-1)
}

// waits returns for how long tickets have been waiting for something that serves them.
func (w *crew) waits(s *service) map[ticketID]time.Duration {
	w.charge((s.pending.len()+s.kept.len()+s.timers.len())*reviewWork, 0)
	waits := map[ticketID]time.Duration{}
	note := func(id ticketID, waited time.Duration) { waits[id] = max(waits[id], waited) }
	for _, p := range s.pending.rows.all {
		note(p.serves, grid.MaxSpan)
	}
	for _, k := range s.kept.rows.all {
		note(k.serves, grid.MaxSpan)
	}
	for _, t := range s.timers.rows.all {
		note(t.serves, s.overdue(t))
	}
	return waits
}

// expireTickets is part of a sweep, and returns when it wants the next.
func (w *crew) expireTickets(s *service) grid.Time {
	var waits map[ticketID]time.Duration
	ids, next := due(s, func(yield func(ticketID, grid.Time) bool) {
		for id, t := range s.tickets.rows.all {
			at := t.deadline.Add(s.stoodStill)
			if at <= s.clock && waits == nil {
				waits = w.waits(s)
			}
			if s.deleted {
				at = s.clock
			} else if at <= s.clock && at.Add(waits[id]) > s.clock {
				at = grid.Never
			}
			if !yield(id, at) {
				return
			}
		}
	}, func(at grid.Time) grid.Time { return at }, cmp.Compare)
	for _, id := range ids {
		w.charge(recordWork, 0)
		w.env.Note("no reply")
		w.env.Limits.Client.MaxReplyWait.Use()
		w.redeem(s, id, grid.NoReply, nil)
	}
	if s.tickets.len() > 0 {
		next = min(next, s.clock.Add(w.limits.ReplyTick.Clamp(w.env.Limits.Client.MaxReplyWait.Get())))
	}
	return next
}

// redeem gives the outcome that was put off.
func (w *crew) redeem(s *service, id ticketID, status grid.Status, body []byte) {
	t, _ := s.tickets.get(id)
	s.tickets.remove(s, id)
	s.countTicket(t.asker, -1)
	if call := (clientCallID{t.session, t.number}); t.service == 0 {
		// A ticket can outlast its call's record, and then its session. The name may then stand for another call.
		known, ok := s.sessions.get(t.session)
		if !ok || !readOutcome(s.savedOutcome(call)).awaits(id) {
			return
		}
		s.dropOutcome(call, &known)
		s.sessions.put(s, t.session, known)
	}
	w.conclude(s, &t.asker, status, body)
}

// awaits reports whether this is the record of the call that has that ticket.
func (o outcome) awaits(id ticketID) bool {
	r := wire.Read(o.body)
	return o.status == deferred && ticketID(r.Uint()) == id
}
