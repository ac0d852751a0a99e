package host

import (
	"cmp"
	"slices"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
)

// Order between services doesn't depend on routes. While a caller has unanswered calls to a callee, each
// new call names the one before it. The callee remembers the last call that it ran from each caller, and
// keeps an early call until the one that it names has run. Both records travel with their services, so
// either end may move, any number of times.

// An earlyKey is the call that an early one waits for.
type earlyKey struct {
	from  grid.ServiceID
	after uint64
}

func (a earlyKey) compare(b earlyKey) int {
	return cmp.Or(cmp.Compare(a.from, b.from), cmp.Compare(a.after, b.after))
}

// hasRoom is asked when a handler makes a call, with what the handler has sent before it. The outcomes that the service
// keeps count as unanswered calls. But a call that only takes the place of one that has ended is not held to them, or
// kept outcomes whose handlers make calls would keep each other waiting for ever.
func (w *shard) hasRoom(s *service, p pendingCall, deadline grid.Time, sent tally, replaces bool) bool {
	c, _ := s.callees.get(calleeID(p.callee))
	r := &w.host.rows[p.callee]
	kind, part := s.unanswered.charge()+sent.charge(), c.charge()+2*sent.charge()
	if replaces {
		part -= s.keptCharge
	} else if kind, part = kind+s.keptCharge, part+s.keptCharge; w.limits.StoredBytes.Exceeded(s.keptBytes) {
		return false
	}
	fits := false
	if more := callBytes + int(p.bytes); w.stalled(r.Owner) {
		fits = s.fitsIn(&w.host.round.allRecords, kind, s.recordBytes()+part, more)
	} else {
		fits = s.mayRecord(kind-s.stranded(), part, more)
	}
	return fits && !w.tooBusy(r, deadline) &&
		!w.streamFull(r.Owner, sent.bytes, s.unanswered.bytes+sent.bytes+int(p.bytes)) && w.streamFits(r.Owner, sent.bytes, int(p.bytes))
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
// a little less than its pool lends.
func (w *shard) hasItsPart(to grid.GroupID, sent int) bool {
	part, held := w.limits.WaitingBytes.Get()/8*5/max(1, len(w.host.owned)-1), w.env.Streams.Backlog(to)
	if to == w.env.Group || held+sent <= part {
		return false
	}
	for i := range w.handler.calls {
		if c := &w.handler.calls[i]; w.host.rows[c.callee].Owner == to {
			held += int(c.bytes)
		}
	}
	return held > part
}

// stalled reports whether a group has long acknowledged nothing.
func (w *shard) stalled(group grid.GroupID) bool {
	return w.limits.Stalled.Reached(w.env.Streams.Waited(group))
}

// call sends a call whose handler has succeeded.
func (w *shard) call(s *service, staged *stagedCall) {
	p := staged.pendingCall
	s.lastCall++
	w.observeCall(s)
	c, _ := s.callees.get(calleeID(p.callee))
	w.noteReceived(s, p.callee, &c)
	m := grid.Message{Kind: grid.KindCall, To: p.callee, From: s.id, Number: s.lastCall, After: c.last, Received: c.received, Deadline: staged.deadline, Method: staged.method, Body: staged.body}
	c.last = s.lastCall
	w.owe(s, p, c, +1)
	s.pending.put(s, callNumber(m.Number), p)
	w.send(&m)
	if m.Deadline != 0 && w.host.rows[p.callee].notice != nil {
		w.booked = append(w.booked, w.host.rows[p.callee].notice)
	}
}

// owe counts a call in or out of what its callee owes this service, and returns the callee's new record.
func (w *shard) owe(s *service, p pendingCall, c callee, sign int) callee {
	change := tally{sign, sign * int(p.bytes)}
	c.add(change)
	if p.given {
		c.given += sign
	}
	s.unanswered.add(change)
	w.unanswered += sign
	if c.calls > 0 {
		s.callees.put(s, calleeID(p.callee), c)
	} else {
		s.callees.remove(s, calleeID(p.callee))
	}
	return c
}

// onMessage handles a message from a service, in the receiver's turn.
func (w *shard) onMessage(s *service, message []byte) int64 {
	var m grid.Message
	if m.Decode(message) != nil {
		return 0
	}
	switch m.Kind {
	case grid.KindCall:
		return w.onCall(s, &m, message)
	case grid.KindOutcome:
		if isStub(&m) && w.unspill(&m) == nil {
			return 0
		}
		if m.Status == grid.Lost {
			return w.onLost(s, &m)
		}
		return w.onOutcome(s, &m)
	case grid.KindLost:
		return w.onLost(s, &m)
	case grid.KindInquireAgain:
		if _, unanswered := s.callees.get(calleeID(m.From)); unanswered {
			w.charge(s.pending.len()*reviewWork, 0)
			w.inquire(s, true, func(callee grid.ServiceID) bool { return callee == m.From })
		}
	case grid.KindInquiry:
		w.onInquiry(s, &m)
	case grid.KindWhichLack:
		w.onWhichLack(s, &m)
	case grid.KindLacks:
		if !w.onLacks(s, &m) { // the rest goes ahead of further calls, so those can't outrun it
			rest := m.Append(nil)
			s.mail.pushFront(rest)
			s.countMail(rest, +1)
		}
	case grid.KindGiven:
		w.onGiven(s, &m)
	case grid.KindMayForget:
		if _, unanswered := s.callees.get(calleeID(m.From)); !unanswered {
			w.send(&grid.Message{Kind: grid.KindForget, To: m.From, From: s.id, Number: m.Number})
		}
	case grid.KindForget:
		if c, ok := s.callers.get(callerID(m.From)); ok && c.lastRun == m.Number {
			if w.confirmGiven(s, m.From, &c, m.Number); c.first < c.next {
				s.callers.put(s, callerID(m.From), c)
				w.send(&grid.Message{Kind: grid.KindMayForget, To: m.From, From: s.id, Number: c.lastRun}) // for the next step
				break
			}
			if c.skippedCalls {
				c.askAt = grid.Never
				s.callers.put(s, callerID(m.From), c)
				break
			}
			w.env.Note("forgot a caller")
			s.callers.remove(s, callerID(m.From))
		}
	}
	return 0
}

func (w *shard) onCall(s *service, m *grid.Message, message []byte) int64 {
	before, known := s.callers.get(callerID(m.From))
	c := before
	switch {
	case c.skippedCalls && m.Number <= c.lastRun:
		w.env.Note("late call dropped")
		w.discard(message)
		return 0
	case c.lastRun < m.After:
		w.env.Note("early call")
		w.charge(recordWork, len(message)*readByteWork)
		s.keepEarly(earlyKey{m.From, m.After}, slices.Clone(message))
		w.doubtCalls(s, m.From)
		return 0
	case isStub(m) && w.unspill(m) == nil:
		return 0
	}
	c.lastRun, c.askAt = m.Number, s.clock.Add(s.remembersCallers())
	w.confirmGiven(s, m.From, &c, m.Received)
	before.given = c.given // those copies are gone, even if the handler is cut short
	s.callers.put(s, callerID(m.From), c)
	s.sweepBy(c.askAt)
	s.releaseEarly(earlyKey{m.From, m.Number})
	if m.Deadline == shed {
		w.conclude(s, &asker{service: m.From, number: m.Number}, grid.Rejected, w.host.reasonShed(s))
		return 0
	}
	from := &w.host.rows[m.From]
	call := sandbox.Message{Kind: sandbox.KindCall, Method: m.Method, Body: m.Body, Caller: from.address, Identity: from.access.tenant.identity}
	used := w.runCall(s, call, &asker{service: m.From, number: m.Number}, m.Deadline)
	if w.undone() && known {
		s.callers.put(s, callerID(m.From), before)
	} else if w.undone() {
		s.callers.remove(s, callerID(m.From))
	}
	return used
}

func (s *service) keepEarly(key earlyKey, message []byte) {
	if s.early == nil {
		s.early = map[earlyKey][]byte{}
	}
	s.early[key] = message
	s.countMail(message, +1)
}

// releaseEarly puts the call that waits for this one, if any does, first in the mailbox, or in its caller's line.
func (s *service) releaseEarly(key earlyKey) {
	if next, ok := s.early[key]; ok {
		delete(s.early, key)
		if l := s.aside.byCaller[key.from]; l != nil {
			l.pushFront(next)
			l.marked++ // it has been waiting behind the line
			s.aside.bytes += chargeFor(next)
		} else {
			s.mail.pushFront(next)
		}
	}
}

// onOutcome ends a call with the first outcome that comes for it.
func (w *shard) onOutcome(s *service, m *grid.Message) int64 {
	p, ok := s.pending.get(callNumber(m.Number))
	if !ok || p.callee != m.From {
		return 0
	}
	s.pending.remove(s, callNumber(m.Number))
	c, _ := s.callees.get(calleeID(p.callee))
	without := w.owe(s, p, c, -1)
	used, ended := int64(0), true
	if p.handler > 0 {
		used, ended = w.hear(s, keptID(m.Number), keptOutcome{pendingCall: p, status: m.Status, bodyBytes: len(m.Body)}, m.Body)
	}
	if w.cutShort {
		w.owe(s, p, without, +1)
		s.pending.put(s, callNumber(m.Number), p)
		return used
	}
	if w.observeOutcome(s, m); !ended {
		w.keepBody(s, m)
	}
	return used
}

// conclude gives a call its one outcome.
func (w *shard) conclude(s *service, to *asker, status grid.Status, body []byte) {
	if to.service == 0 {
		w.concludeClient(s, to, status, body)
		return
	}
	w.keepGiven(s, to, status, body)
	w.sendOutcome(s, to, status, body)
	w.askWhichLack(s, to.service, body)
}

func (w *shard) sendOutcome(s *service, to *asker, status grid.Status, body []byte) {
	w.send(&grid.Message{
		Kind: grid.KindOutcome, To: to.service, From: s.id, Number: to.number, Status: status, Body: body,
		Backlog: s.backlog(s.nearlyFull(w.host.round.waiting)),
	})
}
