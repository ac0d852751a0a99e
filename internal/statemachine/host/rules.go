package host

import (
	"errors"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/calls"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/mailbox"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/storage/diskspace"
)

// These are the executor.Rules: what a running handler is refused, so that nothing has to be refused once it has succeeded.

// Why a handler is stopped. Each becomes the text of a reject.
var (
	errStoreFull  = errors.New("the service has reached its limit of stored bytes")
	errDiskFull   = executor.DiskError("the group's disks are nearly full: no service may grow")
	errReadOnly   = executor.DiskError(timers.FullDisks + "services may only read and delete")
	errLargeReply = executor.DiskError(timers.FullDisks + "a large reply can't be saved")
	errTickets    = errors.New("too many replies have been put off")
	errTimers     = errors.New("too many timers, or too large a timer")
)

func (t *handler) staged() *executor.Effects { return t.service.shard.executor.Staged() }

func (t *handler) Write(key, value []byte, present bool, grown int64) error {
	s, w := t.service, t.service.shard
	switch {
	case grown > 0 && w.limits.StoredBytes.Exceeded(t.storedBytes()+grown):
		return errStoreFull
	case grown > 0 && t.message.Kind != sandbox.KindOutcome && !w.ledger.DiskAllows(diskspace.Growth):
		// A call is rejected and a timer put off. An outcome finishes what has begun, so it may go further.
		w.env.Note("disk full")
		return errDiskFull
	case grown >= 0 && !w.ledger.DiskAllows(diskspace.Write):
		w.env.Note("disk too full to write")
		return errReadOnly
	}
	if s.mirrored() {
		s.leaving.Record(key, value, present)
	}
	return nil
}

// Room is 0 for a service whose writes must each be seen at once: by a move's mirror, by the check of an import, by a quota, or by
// an instance's count of bytes.
func (t *handler) Room() int64 {
	s, w := t.service, t.service.shard
	if s.mirrored() || s.importing || s.tenant.Tight || s.partition {
		return 0
	}
	return min(w.limits.StoredBytes.Get()-t.storedBytes(), w.host.round.growth-w.ledger.Written)
}

// storedBytes is what counts toward StoredBytes. Outcomes that await a retry hold back new work, but not the handlers that would end them.
func (t *handler) storedBytes() int64 {
	if t.scoped {
		return t.service.shard.instance.StoredBefore()
	} else if t.service.partition { // an import or a revival. Only its instances have a limit
		return 0
	}
	if t.message.Kind == sandbox.KindOutcome || t.service.account.Held(budgets.Retries) == 0 {
		return t.service.data.Bytes
	}
	return t.service.heldBytes()
}

func (t *handler) Call(address []byte, c *executor.Call) error {
	s, w, e := t.service, t.service.shard, t.staged()
	to, known := w.host.routes.Find(address)
	fetches := !known && string(address) == sandbox.OutsideAddress
	if !known && !fetches {
		to, c.Instance = w.host.findInstance(address)
		known = w.host.knows(to) && grid.CheckKey(c.Instance) == nil
	} else if known && w.host.rows[to].Partition {
		known = false // only its instances can be called
	}
	noteBytes := int(c.Bytes) - len(c.Method) - len(c.Body)
	if fetches {
		if err := checkRequest(c); err != nil {
			return err
		}
		to = grid.Outside
	}
	if t.scoped || len(c.Instance) > 0 {
		c.Bytes += int32(len(t.instance) + len(c.Instance))
	}
	switch c.Callee, c.Deadline = to, s.wallDeadline(int64(c.Deadline)); {
	case !fetches && (!known || !w.host.rows[to].access.admitsService(s.tenant)):
		return t.denyAddress()
	case len(c.Method) > grid.MaxMethodBytes && !fetches || len(c.Body) > grid.MaxBodyBytes || w.limits.MaxNoteBytes.Exceeded(noteBytes):
		return sandbox.ErrTooLarge
	case !w.ledger.DiskAllows(diskspace.Write):
		w.env.Note("disk too full to call")
		return errReadOnly
	case !t.full(len(e.Calls), c.Body) && !t.keepsTooManyBodies(c) && w.hasRoom(s, c, e.Sent, t.retriesWeight()) &&
		(t.retriesWeight() == 0 || t.instanceHasRoom(budgets.CallBytes+int(c.Bytes))): // an outcome's first call takes the place of the one that has ended
		return nil
	case w.tooBusy(&w.host.rows[to], c.Deadline):
		w.countRefusal(to, control.Refused_BACKLOG)
	default:
		w.countRefusal(s.id, control.Refused_NO_ROOM)
	}
	w.env.Note("no room for a call")
	return sandbox.ErrNoRoom
}

// full reports whether the handler, having made this many calls or replies, may not make one more with this body.
func (t *handler) full(made int, body []byte) bool {
	l := t.service.shard.limits
	return l.MaxEffects.Reached(made) || l.MaxEffectBytes.Exceeded(t.staged().Bytes+len(body))
}

// fullWeight is that of outcomes which await a retry, when they count like unanswered calls.
const fullWeight = 4

// retriesWeight returns how much the service's outcomes that await a retry count against this handler's next call. They hold back new work.
// But if they held back their own handlers too, those that make calls would keep each other waiting for ever. An outcome's first call
// only takes the place of one that has ended. Its further ones can add to them without end, so those have a bound, though a far higher one.
func (t *handler) retriesWeight() int {
	if t.message.Kind != sandbox.KindOutcome {
		return fullWeight
	}
	return min(len(t.staged().Calls), 1)
}

// keepsTooManyBodies reports whether those of the outcomes that await a retry forbid a call, whose own could be added to them. Its
// callee is then told to send only small ones. So a retry may ask for as many as fit in the body that it frees.
func (t *handler) keepsTooManyBodies(c *executor.Call) bool {
	s, l := t.service, t.service.shard.limits
	if s.account.Held(budgets.Retries) == 0 || c.Handler == 0 ||
		t.source == fromRetries && len(t.staged().Calls)*l.SmallReplyBytes.Get() <= len(t.message.Body) {
		return false
	}
	weight := int64(t.retriesWeight())
	return weight > 0 && (l.StoredBytes.Exceeded(s.retries.BodyBytes()*weight/fullWeight) || s.keepsTooMuch(s.tenant.kept*weight/fullWeight))
}

// hasRoom is asked when a handler makes a call, with what the handler has sent before it.
func (w *shard) hasRoom(s *service, c *executor.Call, sent calls.Tally, retriesWeight int) bool {
	a, r, bytes := &s.account, &w.host.rows[c.Callee], int(c.Bytes)
	kind, part := a.Held(budgets.Calls)+sent.Charge(), 2*sent.Charge()
	overdue := false
	if owed := s.outgoing.Callee(c.Callee); owed != nil {
		part, overdue = part+owed.Charge(), owed.Overdue(s.clock)
	}
	if retries := a.Held(budgets.Retries); retries > 0 {
		counted := retries * retriesWeight / fullWeight
		kind, part = kind+counted, part+2*counted-retries // the account's total has them once
	}
	fits := false
	if more := budgets.CallBytes + bytes; overdue || w.strands(r) {
		fits = a.AllowsStranded(kind, part, more)
	} else {
		fits = a.Allows(kind-a.Stranded(), part, more)
	}
	return fits && !w.tooBusy(r, c.Deadline) &&
		!w.streamFull(r.Owner, sent.Bytes, s.outgoing.Unanswered().Bytes+sent.Bytes+bytes) && w.streamFits(r.Owner, sent.Bytes, bytes)
}

// streamFits reports whether the disks have room for more on the stream to a group, after what this handler has sent.
func (w *shard) streamFits(to grid.GroupID, sent, more int) bool {
	return to == w.env.Group || w.host.round.streams.Admits(w.env.Streams.Backlog(to)+sent, more)
}

// streamFull reports whether the stream to a group is too long for a caller with so many bytes of unanswered calls.
// While the group answers, a caller that has little is not refused for what others have sent.
func (w *shard) streamFull(to grid.GroupID, sent, unanswered int) bool {
	full := w.limits.BacklogBytes.Reached(w.env.Streams.Backlog(to)) || w.hasItsPart(to, sent)
	return full && (w.stalled(to) || w.limits.StreamShareBytes.Exceeded(unanswered))
}

// hasItsPart reports whether this group holds as much for another, with what the running handler has sent, as all may.
// If that one is down, it gets what they all hold at once when it is back, and should have memory for that. So they divide
// a little less than its pool lends. Each of its acknowledgements is credit: it lifts this bound for CreditTTL.
func (w *shard) hasItsPart(to grid.GroupID, sent int) bool {
	part, held := w.limits.WaitingBytes.Get()/8*5/max(1, w.host.routes.Owners()-1), w.env.Streams.Backlog(to)
	if to == w.env.Group || held+sent <= part || w.limits.CreditTTL.Undercut(w.env.Streams.SinceAck(to)) {
		return false
	}
	staged := w.executor.Staged().Calls
	for i := range staged {
		if c := &staged[i]; w.host.rows[c.Callee].Owner == to {
			held += int(c.Bytes)
		}
	}
	return held > part
}

// stalled reports whether a group has long acknowledged nothing.
func (w *shard) stalled(group grid.GroupID) bool {
	return w.limits.Stalled.Reached(w.env.Streams.Waited(group))
}

// disksTake reports whether there is space for a reply, which is saved for a client, and retained for a service.
func (w *shard) disksTake(body []byte) bool {
	return !w.limits.SmallReplyBytes.Exceeded(len(body)) || w.ledger.DiskAllows(diskspace.LargeReply)
}

// roomForReply notes what is lacking if there is none: see postponed.go. A reply that is refused now has had no effect, but one
// that has been given must be kept.
func (t *handler) roomForReply(to *tickets.Asker, body []byte) bool {
	needs := mailbox.Capacity{Toward: to.Service, Bytes: t.staged().Bytes + len(body)}
	if !t.service.shard.limits.SmallReplyBytes.Exceeded(len(body)) || t.service.hasRoomFor(needs) {
		return true
	}
	t.needs = needs
	return false
}

// roomForMore reports whether a reply that was put off fits beside the handler's others, or can be saved for its client.
func (t *handler) roomForMore(to *tickets.Asker, body []byte) bool {
	w := t.service.shard
	if to.IsClient() {
		return t.roomToSave(to, body)
	}
	return !w.limits.SmallReplyBytes.Exceeded(len(body)) || w.streamFits(w.host.rows[to.Service].Owner, len(t.staged().Replies)*len(body), len(body))
}

// roomToSave reports whether a reply that was put off can be saved for its client. Its call was let in when little was
// known of its size, so large ones may go as far again beyond the limit. Promises alone never use all of that: saved
// outcomes expire, but tickets whose replies are being tried again don't.
func (t *handler) roomToSave(to *tickets.Asker, body []byte) bool {
	s, l := t.service, t.service.shard.limits
	promised := min(s.promisedBytes(), l.MaxSavedBytes.Get())
	return !l.SmallReplyBytes.Exceeded(len(body)) || !l.MaxSavedBytes.Reached((s.SavedBytes+promised)/2) || s.sessions.SavesLittle(to.Call())
}

// DeferredReplies implements sessions.Service.
func (s *service) DeferredReplies() int { return s.tickets.ForClients() }

// promisedBytes is what the replies that have been put off may add to the saved outcomes. A small reply is never refused,
// so each of those to a client counts as one.
func (s *service) promisedBytes() int64 {
	return int64(s.tickets.ForClients() * s.shard.limits.SmallReplyBytes.Get())
}

func (t *handler) Reply(body []byte) error {
	switch {
	case !t.isCall():
	case !t.service.shard.disksTake(body):
		return errLargeReply
	case !t.roomForReply(&t.asker, body):
		return budgets.ErrNoRoomToReply
	}
	return nil
}

// Defer refuses only the call that would wait, and never the one that would end the waiting.
func (t *handler) Defer() (tickets.ID, error) {
	s, to := t.service, &t.asker
	if !t.isCall() || to.IsClient() && s.shard.limits.MaxSavedBytes.Reached(s.promisedBytes()) && !s.sessions.SavesLittle(to.Call()) ||
		!s.account.Fits(budgets.Tickets, budgets.TicketBytes) || !t.instanceHasRoom(budgets.TicketBytes) {
		s.shard.countRefusal(s.id, control.Refused_NO_ROOM)
		return 0, errTickets
	}
	return tickets.ID(s.lastTicket + 1), nil
}

func (t *handler) ReplyTo(id tickets.ID, body []byte) error {
	to := &t.asker
	if waiting := t.service.tickets.Find(id); waiting != nil && (!t.scoped || t.service.tickets.Owner(id) == t.instance) {
		to = &waiting.Asker
	} else if id == 0 || id != t.staged().Ticket {
		return sandbox.ErrNoTicket
	}
	switch {
	case !t.service.shard.disksTake(body):
		return errLargeReply
	case t.full(len(t.staged().Replies), body):
		return sandbox.ErrNoRoom
	case !t.roomForReply(to, body):
		return budgets.ErrNoRoomToReply
	case t.roomForMore(to, body):
		return nil
	case t.isCall():
		return sandbox.ErrNoRoom
	}
	return budgets.ErrNoRoomToReply // a timer or an outcome is tried again, and the reply is given then
}

// SetTimer needs room for a timer or a timeout, in memory and on the disks.
func (t *handler) SetTimer(name timers.Name, timer timers.Timer) error {
	s, w := t.service, t.service.shard
	old := t.timerCharge(name)
	more, adds := timer.Charge(name)-old, old == 0 && name.Ticket == 0
	if adds && w.limits.MaxTimers.Reached(t.namedTimers()+t.timersAdded) {
		return errTimers
	}
	if w.limits.MaxTimerBytes.Exceeded(len(name.Text) + len(timer.Method) + len(timer.Body)) {
		return errTimers
	}
	// The timers that this handler has set count as well, or one handler could take megabytes within the reserve.
	held, grows := s.account.Held(budgets.Timers)+t.timerBytes, more > 0 && t.timerBytes+more > t.freed
	if grows && !(s.account.Allows(held, held+max(0, t.timerBytes), more) && t.instanceHasRoom(more)) {
		w.countRefusal(s.id, control.Refused_NO_ROOM)
		return errTimers
	}
	if s.timers.Find(name) == nil && !w.ledger.DiskAllows(diskspace.Write) {
		return errReadOnly
	}
	t.changeTimer(name, old, old+more)
	return nil
}

// CancelTimer makes room for the timers that the handler sets afterwards.
func (t *handler) CancelTimer(name timers.Name) { t.changeTimer(name, t.timerCharge(name), 0) }

// timerCharge returns that of a timer as the handler has left it so far, or 0 if there is none.
func (t *handler) timerCharge(name timers.Name) int {
	if charge, changed := t.service.shard.changedTimers[name]; changed && len(t.staged().Timers) > 0 {
		return charge
	} else if timer := t.service.timers.Find(name); timer != nil {
		return timer.Charge(name)
	}
	return 0
}

func (t *handler) changeTimer(name timers.Name, from, to int) {
	w := t.service.shard
	if len(t.staged().Timers) == 0 {
		clear(w.changedTimers)
	}
	w.changedTimers[name] = to
	if t.timerBytes += to - from; name.Ticket == 0 {
		t.timersAdded += min(to, 1) - min(from, 1)
	}
}
