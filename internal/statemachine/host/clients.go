package host

import (
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/sessions"
	"meridian/internal/statemachine/host/tickets"
)

// refuse answers one attempt at a client's call, and leaves no record.
func (w *shard) refuse(message []byte, status grid.Status) {
	var c grid.ClientCall
	if c.Decode(message) != nil {
		return
	}
	a := grid.Answer{Service: c.To, Session: c.Session, Number: c.Number, Status: status, Attempt: c.Attempt}
	if w.host.knows(c.To) {
		r := &w.host.rows[c.To]
		if a.Route = r.Route; r.service != nil {
			a.Wait = r.service.clientsWait()
		}
		if status == grid.Busy || status == grid.OverShare || status == grid.NoRoomToReply {
			w.countRefusal(c.To, control.Refused_BUSY)
		}
	}
	w.tell(c.Gateway, &a)
}

// onClientCall handles an attempt at a client's call, in its service's turn.
func (w *shard) onClientCall(s *service, message []byte) int64 {
	var c grid.ClientCall
	if c.Decode(message) != nil {
		return 0
	}
	id := sessions.IDOf(&c)
	switch action, o := s.sessions.Judge(&c); {
	case action == sessions.Run:
		return w.runClientCall(s, &c)
	case action == sessions.Answer && o.Status == sessions.Deferred:
		w.awaitReply(s, tickets.ID(o.Ticket()), &c)
	case action == sessions.Answer:
		w.answer(s, c.Gateway, id, &o)
	case action == sessions.Dropped:
		if ticket := s.tickets.OfCall(id, c.FirstSent); ticket != 0 {
			w.awaitReply(s, ticket, &c)
		} else {
			w.refuse(message, grid.Expired)
		}
	case action == sessions.Refuse:
		w.refuse(message, o.Status)
	case action == sessions.RefuseForEra:
		w.refuseForEra(s, &c, &o)
	case c.Avoid != 0 || !w.mayHold(s, message):
		w.refuse(message, grid.Gap)
	default:
		w.env.Note("early client call")
		w.ledger.Charge(budgets.RecordWork, len(message)*budgets.ReadByteWork)
		left := w.env.Limits.Client.MaxGapWait.Get() - max(0, c.Waited) // it may have waited at an earlier owner
		until, ok := s.mail.Hold(id, message, s.clock.Add(max(0, left)), &w.limits.MaxHeldAttempts)
		if !ok {
			w.refuse(message, grid.Busy)
		}
		w.taken(s, &c)
		s.SweepBy(until)
	}
	return 0
}

func (w *shard) runClientCall(s *service, c *grid.ClientCall) int64 {
	id, before, lastTicket := sessions.ID(c.Session), s.sessions.Begin(c), s.lastTicket
	for _, attempt := range s.mail.TakeHeld(sessions.CallID{Session: id, Number: c.Number + 1}) {
		s.mail.PutFirst(attempt)
		s.lookup.putAhead(false)
	}
	t := w.prepare(s, fromClients, sandbox.KindCall, c.Method, c.Body)
	t.message.Identity, t.asker = c.Caller.Identity(), tickets.Asker{Gateway: c.Gateway, Session: id, Number: c.Number, Stamp: c.FirstSent}
	if s.partition {
		forInstance(t, c.Instance)
	}
	if t.operator = c.Caller.Operator(); c.Avoid != 0 {
		t.avoid, t.shun, t.attempt = c.Avoid, c.Shun, c.Attempt
	}
	used := w.runCall(t, c.Deadline)
	if t.attempt = 0; w.verdict.Undone() {
		s.sessions.UndoBegin(sessions.IDOf(c), before)
	} else if s.lastTicket > lastTicket && s.tickets.Find(tickets.ID(s.lastTicket)) != nil {
		w.deferred(s, c)
	}
	return used
}

// refuseForEra turns away a call that would fare better with the service's era, and tells its client that era.
func (w *shard) refuseForEra(s *service, c *grid.ClientCall, why *sessions.Outcome) {
	w.env.Note("call refused for its era")
	a := w.answerToAttempt(s, c, why.Status)
	a.Era, a.Body = s.sessions.Era(), why.Body
	w.tell(c.Gateway, &a)
}

// taken tells a gateway that a call has left the mailbox, though it has no *sessions.Outcome yet.
func (w *shard) taken(s *service, c *grid.ClientCall) {
	a := w.answerToAttempt(s, c, grid.Taken)
	if c.Avoid != 0 {
		a.Onward.Crowded = grid.AllGroups
	}
	w.tell(c.Gateway, &a)
}

func (w *shard) answerToAttempt(s *service, c *grid.ClientCall, status grid.Status) grid.Answer {
	return grid.Answer{
		Service: s.id, Session: c.Session, Number: c.Number, Status: status, Attempt: c.Attempt, Route: w.host.rows[s.id].Route, Wait: s.clientsWait(),
	}
}

// announceDeparture tells the gateways where a service has gone, if it has put off replies or has had clients' calls copied. A gateway
// that only waits for one of those is not turned away, and so would not notice trouble at the new owner.
func (h *Host) announceDeparture(s *service) {
	if s.tickets.Len() > 0 || slices.ContainsFunc(s.leaving.Copied.Messages, isClientCall) {
		h.desk().tell(grid.EveryGateway, &grid.Answer{Service: s.id, Status: grid.Moved, Route: h.rows[s.id].Route})
	}
}

func isClientCall(message []byte) bool { return grid.Kind(message[0]) == grid.KindClientCall }

// clientsWait returns how long a further client's call would wait. A pause is no reason to send fewer.
func (s *service) clientsWait() time.Duration {
	if s.mail.Clients.Len() == 0 || s.paused() {
		return 0
	}
	return s.mail.Clients.Wait(s.shard.env.Now)
}

// awaitReply takes a resend whose reply is still to come. If a second gateway has asked for that, it will go to every
// gateway: the one that asked last need not be the one at which the client waits.
func (w *shard) awaitReply(s *service, key tickets.ID, c *grid.ClientCall) {
	w.taken(s, c)
	t := s.tickets.Find(key)
	if t == nil {
		return
	}
	if t.Gateway != c.Gateway && t.Gateway != grid.EveryGateway {
		s.tickets.Edit(key).Gateway = grid.EveryGateway
	}
	if t.EndsWithClient() {
		s.noteAsked(key, c.Deadline == grid.Withdrawn)
	}
}

func (w *shard) answer(s *service, gateway uint16, id sessions.CallID, o *sessions.Outcome) {
	a := grid.Answer{
		Service: s.id, Session: grid.SessionID(id.Session), Number: id.Number, Status: o.Status, Route: o.Route, Wait: s.clientsWait(), Era: s.sessions.Era(), Body: o.Body,
	}
	if t := &w.handler; t.attempt != 0 && t.asker.Call() == id {
		a.Attempt = t.attempt
	}
	w.tell(gateway, &a)
}

// concludeClient saves a call's outcome and answers it, or saves that it is deferred.
func (w *shard) concludeClient(s *service, to *tickets.Asker, status grid.Status, body []byte) {
	o := sessions.Outcome{Status: status, Route: w.host.rows[s.id].Route, Stamp: to.Stamp, Body: body}
	if s.sessions.Conclude(to.Call(), &o, s.mirrored()); status != sessions.Deferred {
		w.answer(s, to.Gateway, to.Call(), &o)
	}
}
