package host

import (
	"cmp"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
	"meridian/internal/storage/diskspace"
	"meridian/internal/storage/store"
)

// Clients resend, so a service keeps the outcome of each client's call until the client says that it has
// it. After grid.OutcomeTTL it keeps it only until its room is needed (shelf.go).
//
// No call runs twice, whatever any clock shows. Every attempt at a call has the same session, number and stamp.
// Once the call has run, one of these three holds for ever, and each keeps an attempt from running:
//
//  1. The service has the session's record, whose count of calls that ran includes this one.
//  2. The call's stamp is no later than the session's mark. A record is only removed by forgetSession, which leaves
//     a mark with the newest stamp that the session ran.
//  3. The call's stamp is in head.forgotten. When a mark has no room, that takes in every stamp up to the mark's that
//     the service has seen (stamps.go), and it never loses one. All three move with the service.
//
// Clocks only decide when to forget, and so whether new calls are served: those need stamps outside forgotten.
// That is why it grows as late as can be, and records only give way to marks when their stamps are old by the settled
// wall time, which leaves out recent forward jumps. A stamp that is merely out of step with the wall time is refused with no record, so that the call can be
// sent again when the clocks agree. A call that carries a recent era needs no stamp outside forgotten: eras.go has that argument.

// An outcome is saved as its status, the route at which the call ran, its expiry, the call's stamp, and its body.
type outcome struct {
	status  grid.Status
	route   grid.Route
	expires grid.Time
	stamp   grid.Time
	body    []byte // while deferred, the ticket
}

// deferred is the status of a call that has run, and whose reply has been put off.
const deferred grid.Status = 15

// A hold is the attempts at one call that came before a lower number.
type hold struct {
	until    grid.Time
	attempts [][]byte
}

func (a clientCallID) compare(b clientCallID) int {
	return cmp.Or(a.session.compare(b.session), cmp.Compare(a.number, b.number))
}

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

func (w *shard) onClientCall(s *service, message []byte) int64 {
	var c grid.ClientCall
	if c.Decode(message) != nil {
		return 0
	}
	id, lifetimes := clientCallID{sessionID(c.Session), c.Number}, &w.env.Limits.Client
	known, exists := s.sessions.get(id.session)
	s.see(c.FirstSent)
	if o, ok := s.shelvedOutcome(id, c.FirstSent); ok {
		w.env.Note("resend answered from the shelf")
		w.answer(s, c.Gateway, id, o)
		return 0
	}
	if c.Era > s.era() && !s.standIn {
		w.refuseForEra(s, &c, grid.BadStamp)
		return 0
	}
	recorded := c.Number <= known.ran && c.FirstSent <= known.newestStamp
	if !recorded && w.tooOld(&c) {
		// Only now can the service still say that the call is behind a hole, and has not run. That frees all the calls behind it
		// too. Else each of those might be too old by the time that it is the first, and its client would wait for them all.
		stuck := c.Number > known.ran+1 && c.Received == c.Number-1 && !s.mayBeForgotten(&c)
		s.expire(&c)
		if stuck {
			w.refuse(message, s.gapStatus(id.session))
			return 0
		}
	}
	if exists && c.Received == c.Number && c.FirstSent == 0 { // only an acknowledgement: with no stamp, it is answered below and never runs
		w.dropOutcomes(s, id.session, &known, min(c.Received, known.ran), grid.Never)
		s.sessions.put(s, id.session, known)
	}
	switch {
	case c.Number <= known.dropped:
		if t, open := s.tickets.get(s.longCalls.tickets[id]); open && t.stamp == c.FirstSent {
			w.awaitReply(s, s.longCalls.tickets[id], &c)
		} else {
			w.refuse(message, grid.Expired)
		}
	case c.Number <= known.ran:
		w.answerAgain(s, id, &c, message)
	case s.mayBeForgotten(&c):
		if c.FirstSent > 0 && !s.standIn && !w.env.BeforeRestore(c.FirstSent) && !w.outOfStep(c.FirstSent) {
			w.refuseForEra(s, &c, grid.Expired)
			break
		}
		w.env.Note("expired resend")
		w.refuse(message, grid.Expired)
	case w.outOfStep(c.FirstSent):
		w.env.Note("stamp out of step")
		w.refuse(message, grid.BadStamp)
	case c.Number > known.ran+1 && !w.mayHold(s, message):
		w.refuse(message, grid.Gap)
	case c.Number > known.ran+1:
		w.env.Note("early client call")
		w.charge(recordWork, len(message)*readByteWork)
		left := lifetimes.MaxGapWait.Get() - max(0, c.Waited) // it may have waited at an earlier owner
		w.holdEarly(s, id, slices.Clone(message), s.clock.Add(max(0, left)))
		w.taken(s, &c)
		s.sweepBy(s.earlyClients[id].until)
	case len(c.Method) == 0 && c.Deadline >= w.env.Wall():
		w.env.Note("call without its body before its deadline")
		w.refuse(message, grid.Busy)
	default:
		if exists {
			w.dropOutcomes(s, id.session, &known, min(c.Received, known.ran), grid.Never)
			s.sessions.put(s, id.session, known)
		}
		switch {
		case w.limits.MaxSavedBytes.Reached(s.savedBytes) && !s.savesLittle(id.session) || !exists && !s.mayAddSession(id.session):
			w.refuse(message, grid.OverShare)
		case !w.diskAllows(diskspace.ClientCall):
			w.refuse(message, grid.Busy)
		default:
			return w.runClientCall(s, &c, known)
		}
	}
	return 0
}

// outOfStep reports whether a stamp is too far from the wall time for its call to run.
func (w *shard) outOfStep(stamp grid.Time) bool {
	wall, l := w.env.Wall(), &w.env.Limits.Client
	return l.OutcomeTTL.Exceeded(wall.Sub(stamp)) || l.MaxStampLead.Exceeded(stamp.Sub(wall))
}

// gapStatus is the refusal of a call that lacks a lower number.
func (s *service) gapStatus(id sessionID) grid.Status {
	if _, ok := s.sessions.get(id); ok {
		return grid.Gap
	}
	return grid.UnknownSession
}

// tooOld reports whether a call may be stopped for ever for its age. After a forward jump, a service can't tell a call from before
// an outage from a fresh one that meets a wrong clock. Its client can, so on that one's word the jump is believed.
func (w *shard) tooOld(c *grid.ClientCall) bool {
	wall := w.env.SettledWall()
	if c.Deadline == grid.Withdrawn {
		wall = w.env.Wall()
	}
	return w.env.Limits.Client.OutcomeTTL.Exceeded(wall.Sub(c.FirstSent))
}

func (w *shard) runClientCall(s *service, c *grid.ClientCall, known session) int64 {
	id, before := sessionID(c.Session), known
	known.latest, known.newestStamp = s.clock, max(known.newestStamp, c.FirstSent)
	if known.ran == known.dropped {
		known.checkAt = known.latest.Add(w.env.Limits.Client.OutcomeTTL.Get())
		s.sweepBy(known.checkAt)
	}
	if known.ran++; known.ran == 1 {
		s.subjects.add(id, +1, 0)
		w.charge(recordWork, 0)
	}
	s.sessions.put(s, id, known)
	if next := (clientCallID{id, c.Number + 1}); s.earlyClients[next] != nil {
		for _, attempt := range s.endHold(next) {
			s.clients.pushFront(attempt)
		}
	}
	call := sandbox.Message{Kind: sandbox.KindCall, Method: c.Method, Body: c.Body, Identity: c.Caller.Identity()}
	ticket := ticketID(s.lastTicket + 1) // that it gets if it puts off its reply
	used := w.runCall(s, call, &asker{gateway: c.Gateway, session: id, number: c.Number, stamp: c.FirstSent}, c.Deadline)
	if _, deferred := s.tickets.get(ticket); deferred {
		w.taken(s, c)
	}
	if w.undone() && before.ran > 0 {
		s.sessions.put(s, id, before)
	} else if w.undone() {
		s.subjects.add(id, -1, 0)
		s.sessions.remove(s, id)
	}
	return used
}

// taken tells a gateway that a call has left the mailbox, though it has no outcome yet.
func (w *shard) taken(s *service, c *grid.ClientCall) {
	a := w.answerToAttempt(s, c, grid.Taken)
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
	if s.tickets.len() > 0 || slices.ContainsFunc(s.leaving.copied.messages, isClientCall) {
		h.desk().tell(grid.EveryGateway, &grid.Answer{Service: s.id, Status: grid.Moved, Route: h.rows[s.id].Route})
	}
}

func isClientCall(message []byte) bool { return grid.Kind(message[0]) == grid.KindClientCall }

// clientsWait returns how long a further client's call would wait. A freeze is no reason to send fewer.
func (s *service) clientsWait() time.Duration {
	if s.frozen() {
		return 0
	}
	return s.clients.wait(s.shard.env.Now)
}

// endHold returns the attempts that were held for a call. They still count in the service's mailbox.
func (s *service) endHold(id clientCallID) [][]byte {
	attempts := s.earlyClients[id].attempts
	delete(s.earlyClients, id)
	s.countHolds(-1)
	for _, attempt := range attempts {
		s.earlyBytes -= chargeFor(attempt)
	}
	return attempts
}

func (w *shard) holdEarly(s *service, id clientCallID, message []byte, until grid.Time) {
	if s.earlyClients == nil {
		s.earlyClients = map[clientCallID]*hold{}
	}
	held := s.earlyClients[id]
	if held == nil {
		held = &hold{until: until}
		s.earlyClients[id] = held
		s.countHolds(+1)
	}
	if w.limits.MaxHeldAttempts.Reached(len(held.attempts)) {
		w.refuse(message, grid.Busy)
		return
	}
	held.attempts = append(held.attempts, message)
	s.earlyBytes += chargeFor(message)
	s.countMail(message, +1)
}

// answerAgain answers a resend.
func (w *shard) answerAgain(s *service, id clientCallID, c *grid.ClientCall, message []byte) {
	w.env.Note("resend answered from its record")
	o := readOutcome(s.savedOutcome(id))
	w.charge(outcomeWork, len(o.body)*writeByteWork)
	// A call of an earlier session with this name need not have run, and then no mark covers it.
	apart := w.env.Limits.Client.OutcomeTTL.Exceeded(o.stamp.Sub(c.FirstSent).Abs())
	if o.stamp != c.FirstSent && c.FirstSent != 0 && (apart || s.forgot(id.session, c.FirstSent)) {
		w.refuse(message, grid.Expired)
		return
	}
	if o.status != deferred {
		w.answer(s, c.Gateway, id, o)
		return
	}
	r := wire.Read(o.body)
	w.awaitReply(s, ticketID(r.Uint()), c)
}

// awaitReply takes a resend whose reply is still to come. If a second gateway has asked for that, it will go to every
// gateway: the one that asked last need not be the one at which the client waits.
func (w *shard) awaitReply(s *service, key ticketID, c *grid.ClientCall) {
	w.taken(s, c)
	if t, ok := s.tickets.get(key); ok && t.gateway != c.Gateway && t.gateway != grid.EveryGateway {
		t.gateway = grid.EveryGateway
		s.tickets.put(s, key, t)
	}
}

func (w *shard) answer(s *service, gateway uint16, id clientCallID, o outcome) {
	w.tell(gateway, &grid.Answer{
		Service: s.id, Session: grid.SessionID(id.session), Number: id.number, Status: o.status, Route: o.route, Wait: s.clientsWait(), Era: s.era(), Body: o.body,
	})
}

// concludeClient saves a call's outcome and answers it, or saves that it is deferred.
func (w *shard) concludeClient(s *service, to *asker, status grid.Status, body []byte) {
	id := clientCallID{to.session, to.number}
	o := outcome{status: status, route: w.host.rows[s.id].Route, stamp: to.stamp, body: body}
	if known, ok := s.sessions.get(id.session); ok && id.number > known.dropped {
		o.expires = s.clock.Add(w.env.Limits.Client.OutcomeTTL.Get())
		s.saveOutcome(id, o)
		s.countSaved(id.session, &known, o, +1)
		s.sessions.put(s, id.session, known)
	}
	if status != deferred {
		w.answer(s, to.gateway, id, o)
	}
}

// dropOutcomes drops a session's outcomes up to a number. Given a time, it shelves those that expire by then instead. It drops at least
// one, and leaves what is too much for one step to the session's next call, or to a sweep.
func (w *shard) dropOutcomes(s *service, id sessionID, known *session, upTo uint64, expiredBy grid.Time) {
	for known.dropped < upTo {
		next := clientCallID{id, known.dropped + 1}
		if expiredBy != grid.Never {
			value := s.savedOutcome(next)
			o := readOutcome(value)
			if o.status == deferred && o.expires <= expiredBy && !s.keptFullBy(known) { // it lasts as long as its ticket
				o.expires = expiredBy.Add(w.env.Limits.Client.OutcomeTTL.Get())
			}
			if known.checkAt = o.expires; known.checkAt > expiredBy {
				w.charge(outcomeWork, len(value)*readByteWork)
				return
			}
			if value != nil {
				s.shelveOutcome(next, o)
			}
		}
		s.dropOutcome(next, known)
		if known.dropped++; w.tasksDone() {
			return
		}
	}
}

// keptFullBy reports whether the service is full, and a session has later outcomes, which can't go before its first. Those
// sessions that have far less than the average don't count: all of them together can't keep it full.
func (s *service) keptFullBy(known *session) bool {
	return s.shard.limits.MaxSavedBytes.Reached(s.savedBytes) && known.ran > known.dropped+1 && 4*known.saved >= s.savedBytes/int64(s.sessions.len())
}

func (o outcome) encode() []byte {
	value := wire.Uint(wire.Uint(make([]byte, 0, 30+len(o.body)), o.status), o.route.Owner)
	return append(wire.Uint(wire.Uint(wire.Uint(value, o.route.Epoch), o.expires), o.stamp), o.body...)
}

func readOutcome(value []byte) outcome {
	r := wire.Read(value)
	return outcome{grid.Status(r.Uint()), grid.Route{Owner: grid.GroupID(r.Uint()), Epoch: grid.Epoch(r.Uint())}, grid.Time(r.Uint()), grid.Time(r.Uint()), r.Rest()}
}

func (s *service) savedOutcome(id clientCallID) []byte {
	if value, ok := s.outcomes[id]; ok {
		return value
	}
	s.shard.key = id.appendKey(s.shard.key[:0])
	value, _ := s.shard.store.Get(s.space, s.shard.key)
	return value
}

// promisedBytes is what the replies that have been put off may add to the saved outcomes. A small reply is never refused,
// so each of those to a client counts as one.
func (s *service) promisedBytes() int64 {
	return int64(s.clientTickets * s.shard.limits.SmallReplyBytes.Get())
}

// outcomeKeyBytes is the size of an outcome's key.
const outcomeKeyBytes = 1 + 16 + 8

// heldSize is about the memory that an outcome takes while it waits for a checkpoint.
func heldSize(value []byte) int { return len(value) + 4*outcomeKeyBytes }

// ifLarge returns what a saved outcome adds to head.largeBytes.
func (s *service) ifLarge(value []byte) int64 {
	if len(value) > s.shard.limits.HeldOutcomeBytes.Get() {
		return int64(len(value))
	}
	return 0
}

// saveOutcome needs the call to have none. Whether it is held in memory differs between replicas, which a mirror must
// not see.
func (s *service) saveOutcome(id clientCallID, o outcome) {
	w, value := s.shard, o.encode()
	s.savedBytes += int64(outcomeKeyBytes + len(value))
	s.largeBytes += s.ifLarge(value)
	w.written += int64(outcomeKeyBytes + len(value))
	s.chargeWrite(len(o.body))
	if w.limits.HeldOutcomeBytes.Exceeded(len(value)) || s.mirrored() != nil || w.limits.HeldOutcomesBytes.Reached(w.heldBytes) {
		w.key = id.appendKey(w.key[:0])
		s.insert(w.key, value)
		return
	}
	w.heldBytes += heldSize(value)
	if s.outcomes == nil {
		s.outcomes = map[clientCallID][]byte{}
	}
	s.outcomes[id] = value
}

// dropOutcome changes the session's record, which the caller has to put back.
func (s *service) dropOutcome(id clientCallID, known *session) {
	value := s.savedOutcome(id) // which can't be read once it is erased
	if value != nil {
		s.countSaved(id.session, known, readOutcome(value), -1)
	}
	if _, held := s.outcomes[id]; held {
		delete(s.outcomes, id)
		s.shard.heldBytes -= heldSize(value)
		if s.tracked() {
			s.erase(id.appendKey(s.shard.key[:0]), store.Sum{})
		}
	} else if value != nil {
		s.erase(s.shard.key, store.SumOf(s.shard.key, value)) // savedOutcome has left the key there
	}
	if value != nil {
		s.savedBytes -= int64(outcomeKeyBytes + len(value))
		s.largeBytes -= s.ifLarge(value)
	}
	s.shard.charge(outcomeWork, len(value)*undoByteWork)
}
