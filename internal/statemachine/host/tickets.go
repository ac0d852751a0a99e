package host

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/host/sessions"
	"meridian/internal/statemachine/host/tickets"
	"meridian/internal/statemachine/host/timers"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/diskspace"
)

// MaxReplyWait bounds a service's own delay, so the time for a deferred reply runs only while the service could give it.
//
//   - A service with tickets has a pulse: a step in each half of ReplyGap. If that is far too late, the service could not run, and the
//     time since its last step doesn't count for any of its tickets. Nor does a freeze or an election, however short. If it is
//     late at all, the time since the last pulse counts as a moment at most.
//   - Any outcome may be the one that brings the reply. So the time also stands still while the service waits for disk space, or for a callee
//     that can't run. It asks after its callees at each pulse. A group that is down leaves the question unacknowledged, and one that is up
//     answers only if the callee stands still, and says for how much longer. That only shrinks as it is passed on, so no circle keeps it up.
//   - It also stands still while an outcome that has been given is held up on its way, in a group that either end has left, and while
//     the callee's group would still send one that way. Neither waits for any service, so neither can be part of a circle.
//   - A reply may also come by a call back, from anywhere. So the time stands still while any group of the grid does (rollcall.go).
//     The time of a pause that is too short for that is given back afterwards (hitches.go).
//   - The calls and timers of the handler that put a reply off serve its ticket, and so do those of their handlers. The ticket
//     doesn't expire while such a call has yet to be heard of, or such a timer is overdue, and it gets that time back. A callee's
//     ticket is younger than the one that waits for it, so no two wait for each other.
//
// A pause of under a moment still counts. A ticket with a timeout of its own (timers.go) depends on none of this.

// replyClock is what tickets' deadlines are in.
func (s *service) replyClock() grid.Time { return max(s.clock, s.countedTo).Add(-s.stoodStill) }

// excuse takes a span of the service's clock out of its tickets' time. It may end in the future, and overlap earlier ones.
func (s *service) excuse(from, to grid.Time) {
	if s.tickets.Len() > 0 && to > s.countedTo && !s.frozen() {
		s.stoodStill += to.Sub(max(from, s.countedTo))
		s.countedTo, s.unsaved = to, true
	}
}

// A callee's trouble is found late, and its callers' callers hear of it a pulse later each. So it excuses this many
// ReplyGaps before it is found, and after.
const (
	gapsBefore    = 2
	gapsAfter     = 4
	momentsPerGap = 16 // a pulse that is no later than a moment is on time
	hopsPerGap    = 16 // each takes a little off, for word may be passed on in the entry in which it came
)

// standstill is for how long a service stands still once its trouble has been found.
func (h *Host) standstill() time.Duration { return gapsAfter * h.limits.ReplyGap.Get() }

func (h *Host) moment() time.Duration { return h.limits.ReplyGap.Get() / momentsPerGap }

// standStill excuses the span around some trouble, of which so much is left.
func (s *service) standStill(left time.Duration) {
	to := s.shard.env.Now.Add(s.shift + left)
	s.excuse(to.Add(-(gapsBefore+gapsAfter)*s.shard.limits.ReplyGap.Get()), to)
}

func (s *service) nextPulse() grid.Time {
	if s.account.Held(budgets.Tickets) == 0 || s.deleted {
		return grid.Never
	} else if s.afterElection() {
		return s.countedTo
	}
	_, next := s.pulses()
	return next
}

// pulses returns the times of the pulses around the service's last step. They are the same steady times for all services, so that
// those share an entry. Each is at a random point of its period, so that no rhythm of pauses falls between them.
func (s *service) pulses() (last, next grid.Time) {
	p := s.shard.pulsesAround(s.clock.Add(-s.shift))
	return p.last.Add(s.shift), p.next.Add(s.shift)
}

func (w *shard) pulsesAround(at grid.Time) pulses {
	if at < w.pulses.last || at >= w.pulses.next {
		w.pulses = pulsesAround(at, grid.Time(w.limits.ReplyGap.Get()/2))
	}
	return w.pulses
}

// pulses are two that follow each other, in steady time.
type pulses struct{ last, next grid.Time }

func pulsesAround(at, period grid.Time) pulses {
	in := func(n grid.Time) grid.Time {
		return n*period + grid.Time(machine.Mix(machine.Mix(0, uint64(n)), 1)%uint64(period))
	}
	n := at/period - 1
	for in(n) <= at {
		n++
	}
	return pulses{in(n - 1), in(n)}
}

// excuseLateness is for a step at which a pulse is due. One that is late counts only as far as the log shows that the group was running,
// so that a pause counts for nothing, and a group that is always busy still ends a forgotten reply.
func (s *service) excuseLateness(clock grid.Time) {
	last, pulse := s.pulses()
	late, moment := clock.Sub(pulse), s.shard.host.moment()
	switch {
	case s.afterElection() || s.shard.limits.ReplyGap.Exceeded(late):
		s.excuse(s.clock, clock)
	case late > moment:
		s.shard.env.Note("pulse late")
		s.excuse(min(max(last, s.countedTo).Add(moment), s.shard.env.RanUntil.Add(s.shift), clock), clock)
	case s.tickets.Len() > 0 && !s.frozen():
		s.stoodStill += min(s.shard.host.watch.refund, max(clock.Sub(s.countedTo), 0))
	}
}

// pulse looks for what keeps a service from replying.
func (w *shard) pulse(s *service) {
	heldUp := !w.ledger.DiskAllows(diskspace.Growth) && s.waitsForDisks()
	heldUp = heldUp || s.outgoing.CalleeCount() > 0 && !w.ledger.DiskAllows(diskspace.Outcome) // they are left in their streams
	heldUp = heldUp || s.lacksRoom()                                                           // the call that waits may be the one that brings the reply
	w.ledger.Charge(s.outgoing.CalleeCount()*budgets.StepWork, 0)
	epoch, recall := w.host.rows[s.id].Epoch, map[grid.ServiceID]bool{}
	for _, to := range slices.Sorted(maps.Keys(maps.Collect(s.outgoing.Callees))) {
		c, owner := s.outgoing.Callee(to), w.host.rows[to].Owner
		if heldUp = heldUp || c.Delayed > 0 || w.host.silent(owner); w.host.flows(s.id, owner) {
			w.send(&grid.Message{Kind: grid.KindAskAfter, To: to, From: s.id, Number: c.Last, CallersEpoch: epoch, Body: wire.Uint(nil, w.env.Group)})
			if w.recallDue(s, to) {
				recall[to] = true
			}
		}
	}
	if len(recall) > 0 {
		w.ledger.Charge(s.outgoing.Len()*budgets.ReviewWork, 0)
		w.inquire(s, false, func(callee grid.ServiceID) bool { return recall[callee] })
	}
	if w.callsRoll = true; heldUp {
		s.standStill(w.host.standstill())
	} else if left := w.host.roll.stillUntil.Sub(w.env.Now); left > 0 {
		w.env.Note("grid stands still")
		s.standStill(left)
	}
}

// waitsForDisks reports whether the service has work that full disks may have put off.
func (s *service) waitsForDisks() bool {
	return s.retries.Len() > 0 || s.timers.Len() > 0 && s.timersWait > s.calendar.Add(-s.shard.limits.ReplyGap.Get())
}

// recallDue reports whether to ask a callee now for the outcomes that the service lacks. A group that either has left may have
// them, and be down. The callee answers once its group knows both routes, so later outcomes come straight, and it is asked only once after
// each move. Calls that end within a pulse need no question. Nor is one asked while the time stands still, for it might only be parked.
func (w *shard) recallDue(s *service, callee grid.ServiceID) bool {
	return s.countedTo <= s.clock && s.outgoing.RecallDue(callee, uint64(w.host.rows[s.id].Epoch-1)+uint64(w.host.rows[callee].Epoch-1))
}

func (h *Host) silent(group grid.GroupID) bool {
	return h.limits.ReplyGap.Exceeded(h.env.Streams.Waited(group))
}

// flows reports whether a service's message to a group would get its place on the stream next. Questions and answers must not pile up.
func (h *Host) flows(from grid.ServiceID, to grid.GroupID) bool {
	return !h.silent(to) && h.env.Streams.Waiting(from, to) == 0
}

// onAskAfter answers for a callee. The question never waits, since the next pulse brings another.
func (h *Host) onAskAfter(message []byte) {
	var m grid.Message
	if m.Decode(message) != nil {
		return
	} else if m.To == 0 {
		h.onRollCall(&m)
		return
	}
	left := h.standstill()
	if !h.knows(m.From) || m.CallersEpoch > h.rows[m.From].Epoch { // this group has yet to hear where outcomes should go
		r := wire.Read(m.Body)
		if group := r.Uint(); group < grid.MaxGroups && h.env.Streams.HasTaken(grid.GroupID(group)) && h.flows(m.To, grid.GroupID(group)) {
			answer := grid.Message{Kind: grid.KindStandsStill, To: m.From, Epoch: m.CallersEpoch, From: m.To, Number: uint64(left)}
			h.env.SendFor(m.To, grid.GroupID(group), answer.Append(nil))
			return
		} else if !h.knows(m.From) {
			return
		}
	}
	if h.knows(m.To) && m.Epoch <= h.rows[m.To].Epoch {
		switch r := &h.rows[m.To]; {
		case r.service == nil && !h.silent(r.Owner):
			if h.flows(m.To, r.Owner) {
				h.forward(r, message)
			}
			return
		case r.service != nil && !r.service.frozen() && !r.service.misses(m.From, m.Number):
			left = r.service.countedTo.Sub(h.env.Now.Add(r.service.shift)) - h.limits.ReplyGap.Get()/hopsPerGap
		}
	}
	if left > 0 && h.flows(m.To, h.rows[m.From].Owner) {
		h.desk().send(&grid.Message{Kind: grid.KindStandsStill, To: m.From, From: m.To, Number: uint64(left)})
	}
}

// misses reports whether a caller's latest call is held up on its way, or by one before it. A group that the service has left may have it.
func (s *service) misses(from grid.ServiceID, latest uint64) bool {
	return s.incoming.LastRun(from) < latest && (s.mail.Services.Len() == 0 || s.mail.EarlyCalls() > 0 || s.mail.LineOf(from) != nil)
}

// onStandsStill is dropped if the caller has moved, for it asks again.
func (h *Host) onStandsStill(message []byte) {
	var m grid.Message
	if m.Decode(message) != nil {
		return
	} else if m.To == 0 {
		h.onRollAnswer(&m)
	} else if h.knows(m.To) && h.rows[m.To].service != nil && m.Number > 0 {
		h.env.Note("callee stands still")
		h.rows[m.To].service.standStill(time.Duration(min(m.Number, uint64(h.standstill()))))
	}
}

// excuseElection is for an election's entry, which has no time of its own. The outage ends with the next one that has.
func (h *Host) excuseElection() {
	for s := range h.services {
		if s.tickets.Len() > 0 && !s.frozen() {
			s.updateTimes()
			s.excuse(s.clock, s.clock+1)
			s.enlist()
		}
	}
}

// afterElection reports whether the service has had no step since such an entry.
func (s *service) afterElection() bool { return s.countedTo == s.clock+1 }

// addTicket starts the time for a reply.
func (s *service) addTicket(id tickets.ID, to tickets.Asker) {
	wait := s.shard.env.Limits.Client.MaxReplyWait.Get()
	s.tickets.Add(id, tickets.Ticket{Asker: to, Deadline: s.replyClock().Add(wait)}, s.timers.HasTimeout(id))
	s.SweepBy(s.clock.Add(s.shard.limits.ReplyTick.Clamp(wait)))
}

// giveBack extends a ticket, if it is still there, by time in which it could only wait.
func (s *service) giveBack(id tickets.ID, waited time.Duration) {
	if waited > 0 && s.tickets.Find(id) != nil {
		t := s.tickets.Edit(id)
		t.Deadline = min(t.Deadline.Add(min(waited, grid.MaxSpan)), s.replyClock().Add(s.shard.env.Limits.Client.MaxReplyWait.Get()))
	}
}

// overdue returns for how long a timer may have been due, by the clock. A calendar that is ahead runs slower than that.
func (s *service) overdue(t *timers.Timer) time.Duration {
	late := min(max(s.calendar.Sub(t.DueAt()), 0), grid.MaxSpan)
	return late + late/(calendarSlack-1)
}

// waits returns for how long tickets have been waiting for something that serves them.
func (w *shard) waits(s *service) map[tickets.ID]time.Duration {
	w.ledger.Charge((s.outgoing.Len()+s.retries.Len()+s.timers.Len())*budgets.ReviewWork, 0)
	waits := map[tickets.ID]time.Duration{}
	note := func(id tickets.ID, waited time.Duration) { waits[id] = max(waits[id], waited) }
	for _, p := range s.outgoing.All {
		note(p.Serves, grid.MaxSpan)
	}
	for _, k := range s.retries.All {
		note(k.Serves, grid.MaxSpan)
	}
	for _, t := range s.timers.All {
		note(t.Serves, s.overdue(t))
	}
	return waits
}

// expireTickets is part of a sweep, and returns when it wants the next.
func (w *shard) expireTickets(s *service) grid.Time {
	var waits map[tickets.ID]time.Duration
	ids, next := record.Due(s.clock, &w.limits.SweepItems, s.tickets.All, func(id tickets.ID, t *tickets.Ticket) grid.Time {
		at := t.Deadline.Add(s.stoodStill)
		if at <= s.clock && s.timers.HasTimeout(id) {
			at = grid.Never
		}
		if at <= s.clock && waits == nil {
			waits = w.waits(s)
		}
		if s.deleted {
			return s.clock
		} else if at <= s.clock && at.Add(waits[id]) > s.clock {
			return grid.Never
		}
		return at
	}, cmp.Compare)
	for _, id := range ids {
		w.ledger.Charge(budgets.RecordWork, 0)
		w.env.Note("no reply")
		w.env.Limits.Client.MaxReplyWait.Use()
		w.redeem(s, id, grid.NoReply, nil)
	}
	if s.tickets.Len() > 0 {
		next = min(next, s.clock.Add(w.limits.ReplyTick.Clamp(w.env.Limits.Client.MaxReplyWait.Get())))
	}
	return next
}

// redeem gives the outcome that was put off.
func (w *shard) redeem(s *service, id tickets.ID, status grid.Status, body []byte) {
	to, long := s.tickets.Take(id)
	if s.timers.Take(timers.Name{Ticket: id}); !to.IsClient() || s.sessions.Resume(to.Call(), uint64(id)) {
		w.conclude(s, &to, status, body)
	} else if long { // its record has gone, so the outcome is kept like one that has had its time
		o := sessions.Outcome{Status: status, Route: w.host.rows[s.id].Route, Stamp: to.Stamp, Body: body}
		s.sessions.KeepOverdue(to.Call(), &o)
		w.answer(s, to.Gateway, to.Call(), &o)
	}
}
