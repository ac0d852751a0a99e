package host

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/host/requests"
	"meridian/internal/statemachine/host/routes"
	"meridian/internal/storage/diskspace"
)

// A request to a web server is a call to grid.Outside, whose row shows it as a neighbour. So it is refused, charged, listed, moved and
// revived as any call is, and its outcome's handler is run and tried again as any other. Package requests decides what gateways do.
//
// A gateway's report becomes a message of KindOutcome from grid.Outside as soon as it enters a group. From then on it is in the grid's
// custody, and follows its service through moves. So a gateway only has to reach the group that has made the offer.
//
// A review goes through the mailbox too, behind the reports that wait there. Otherwise a backlog would look like a gateway's silence.

func (h *Host) outsideRow() row {
	return row{Row: routes.Row{Route: grid.Route{Owner: h.env.Group}, Address: sandbox.OutsideAddress}, access: &access{tenant: new(tenant)}}
}

// requestTable makes the table when it is first needed. Few services ever do.
func (s *service) requestTable() *requests.Table {
	if s.requests == nil {
		s.requests = requests.New(&s.records, &s.shard.env.Limits.Egress)
	}
	return s.requests
}

var errBadHead = fmt.Errorf("%w: a request's head is malformed", sandbox.ErrTrap)

// checkRequest is the part of handler.Call that only a request needs.
func checkRequest(c *executor.Call) error {
	if len(c.Method) > outside.MaxHeadBytes {
		return sandbox.ErrTooLarge
	} else if !outside.Head(c.Method).Valid() {
		return errBadHead
	}
	c.Bytes += budgets.RequestBytes
	return nil
}

// request is shard.call for a call to the outside, whose method is its outside.Head.
func (w *shard) request(s *service, instance string, c *executor.Call) {
	if s.lastCall++; s.partition {
		c.NoteEnds(calls.Ends{From: []byte(instance)})
	}
	s.outgoing.Begin(s.lastCall, &c.Pending, s.clock)
	both := slices.Concat(c.Method, c.Body)
	r := requests.Request{Key: w.newKey(s), Series: w.env.EraSeries(s.id), Head: both[:len(c.Method)], Body: both[len(c.Method):]}
	s.SweepBy(s.requestTable().Add(s.lastCall, r, s.clock))
	w.ledger.Charge(budgets.RecordWork, 0)
	w.offer(s, s.lastCall, 1, &r)
}

// newKey names a service's latest request. A restored grid gives out the old one's numbers again, and so does any other grid. But each
// leader brings a new secret before its first handler runs.
func (w *shard) newKey(s *service) outside.Key {
	b := wire.Uint(wire.Uint(wire.Bytes(append(w.scratch.Value[:0], "request"...), w.host.secret), s.id), s.lastCall)
	w.scratch.Value = b
	sum := sha256.Sum256(b)
	return outside.Key(sum[:])
}

func (w *shard) offer(s *service, number, offer uint64, r *requests.Request) {
	w.instruct(grid.AnyGateway, &outside.Instruction{
		Verb: outside.Offer, Subject: outside.Subject{Key: r.Key, Number: number, Offer: offer},
		Service: s.id, Address: w.host.rows[s.id].Address, Tenant: s.tenant.name, Head: r.Head, Body: r.Body,
	})
}

func (w *shard) instruct(gateway uint16, i *outside.Instruction) {
	w.instructions.add(gateway, i.Service, i.Append(w.instructions.data))
}

// takeReport takes the fields of a message of grid.KindReport. A large response that has no room stays with its gateway, which sends it again.
func (h *Host) takeReport(to grid.ServiceID, fields []byte) {
	var report outside.Report
	if report.Decode(fields) != nil || !h.knows(to) {
		return
	}
	if s := h.rows[to].service; s != nil && h.limits.SmallReplyBytes.Exceeded(len(report.Outcome)) && (!h.roomForResponse(s, fields) || s.keepsEnoughBodies()) {
		h.env.Note("response left with its gateway")
		return
	}
	if report.News.Final() { // this frees the request's room in its gateway, so it must leave before its successor's offer
		ack := outside.Instruction{Verb: outside.Ack, Subject: report.Subject}
		h.value = ack.Append(h.value[:0])
		h.env.Instruct(report.Gateway, h.value)
	}
	m := grid.Message{Kind: grid.KindOutcome, To: to, Epoch: h.rows[to].Epoch, From: grid.Outside, Number: report.Number, Body: fields}
	h.Deliver(m.Append(make([]byte, 0, mailbox.Charge(fields))))
}

func (h *Host) roomForResponse(s *service, fields []byte) bool {
	_, behind := h.overflows[s.id]
	return !behind && (s.mail.OutcomeBytes() == 0 || s.partOf(h.waitingPool()).Admits(s.mail.ActiveBytes(), mailbox.Charge(fields)))
}

// keepsEnoughBodies reports whether the service has outcomes that await a retry, and no room for more.
func (s *service) keepsEnoughBodies() bool {
	if s.retries.Len() == 0 {
		return false
	}
	h := s.shard.host
	s.tenant.countKept() // the last round's count is not saved
	return h.limits.StoredBytes.Exceeded(s.heldBytes()) || s.keepsTooMuch(s.tenant.kept) || !h.disk.Usage().Allows(diskspace.Write)
}

// isSignOfLife reports whether a message only says that a gateway is still working. Those keep coming while a service can't run, so they
// are dropped if they have no room. At worst a request is then sent again, or Lost.
func isSignOfLife(m *grid.Message) bool {
	var report outside.Report
	return m.From == grid.Outside && m.Number != 0 && m.Status != grid.Lost && report.Decode(m.Body) == nil && report.News == outside.Working
}

// fromOutside reports whether a message is a report or part of a review, which have a sender that no group knows.
func fromOutside(from grid.ServiceID, message []byte) bool {
	return from == grid.Outside && grid.Kind(message[0]) == grid.KindOutcome
}

// onOutside handles those, in their service's turn. A review has no number, and ends each request that it gives up by a
// message that is Lost.
func (w *shard) onOutside(s *service, m *grid.Message) int64 {
	var report outside.Report
	switch {
	case s.importing:
	case m.Number == 0:
		w.review(s, m)
	case m.Status == grid.Lost:
		return w.endRequest(s, m.Number, m.Status, m.Body)
	case report.Decode(m.Body) == nil:
		step := s.requestTable().Hear(&report, s.clock, w.env.EraSeries(s.id))
		if step.Tell != 0 {
			w.instruct(report.Gateway, &outside.Instruction{Verb: step.Tell, Subject: report.Subject})
		} else if step.Ends {
			next := s.requests.Successor(report.Number)
			used := w.endRequest(s, report.Number, step.Status, step.Outcome)
			if next != 0 && !w.verdict.Undone() {
				w.reviewRequest(s, next)
			}
			return used
		}
	}
	return 0
}

func (w *shard) endRequest(s *service, number uint64, status grid.Status, outcome []byte) int64 {
	used := w.onOutcome(s, &grid.Message{To: s.id, From: grid.Outside, Number: number, Status: status, Body: outcome})
	if !w.verdict.Undone() {
		s.requestTable().Remove(number)
	}
	return used
}

// askForReview ends a sweep, and has the next come in time for the requests.
func (w *shard) askForReview(s *service) {
	if s.requests == nil || s.requests.Len() == 0 || s.importing {
		return
	}
	w.ledger.Charge(s.requests.Len()*budgets.ReviewWork, 0)
	if s.requests.NextReview() <= s.clock {
		w.send(&grid.Message{Kind: grid.KindOutcome, To: s.id, From: grid.Outside, Body: wire.Uint(nil, s.clock)})
	}
	s.SweepBy(s.clock.Add(w.env.Limits.Egress.ReviewEvery.Get()))
}

// review looks at the requests that were due when it was asked for.
func (w *shard) review(s *service, m *grid.Message) {
	asked, table := wire.Read(m.Body), s.requestTable()
	numbers, more := table.Due(min(grid.Time(asked.Uint()), s.clock), &w.limits.SweepItems)
	w.ledger.Charge(table.Len()*budgets.ReviewWork, 0)
	for i, number := range numbers {
		if w.reviewRequest(s, number); w.ledger.TasksDone() && i+1 < len(numbers) {
			more = true
			break
		}
	}
	if more {
		s.mail.PutFirst(m.Append(nil))
	}
}

func (w *shard) reviewRequest(s *service, number uint64) {
	if step := s.requests.Review(number, s.clock, w.env.EraSeries(s.id)); step.Tell == outside.Offer {
		w.env.Note("request offered again")
		r := s.requests.Find(number)
		w.ledger.Charge(budgets.RecordWork, (len(r.Head)+len(r.Body))*budgets.WriteByteWork)
		w.offer(s, number, step.Offer, r)
	} else if step.Ends {
		w.env.Note("request given up")
		w.send(&grid.Message{Kind: grid.KindOutcome, To: s.id, From: grid.Outside, Number: number, Status: step.Status, Body: step.Outcome})
	}
}
