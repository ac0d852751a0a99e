package host

import (
	"slices"
	"time"

	"meridian/internal/admission"
	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/sandbox"
	"meridian/internal/wire"
)

// A backlog is cheap at a gateway, where it is in no log and can be refused. Inside the grid it is dear: each call that
// waits is remembered by seven replicas at both ends, and written into their checkpoints. So a backlog is pushed back to
// where it comes from, in three steps. None of them does anything on a grid that keeps up.
//
//  1. A service whose mailbox has a long wait sends a notice to each group from which more calls come.
//  2. That group refuses, in the caller's handler, a call that would wait too long. And a caller that has more than its
//     share of the group's unanswered calls to such services begins no client's call until some are answered. So old
//     work is finished before new work is begun.
//  3. Each answer to a gateway says how long a client's call would wait, and the gateway holds back the rest.
//
// A callee that is frozen or down, or that puts its replies off, sends no notice of a wait. Its callers' clients are
// therefore served as usual.

// A notice is what a group has lately heard of a callee's backlog.
type notice struct {
	drainedAt grid.Time // when the calls that were waiting will have run; 0 if they weren't waiting long
	until     grid.Time // when the notice lapses
	full      bool      // the callee is near its share of its group's memory
}

// A mailbox is a queue of messages, with an estimate of the wait in it.
type mailbox struct {
	queue[[]byte]
	estimate admission.Queue
}

func (m *mailbox) add(message []byte, now grid.Time) {
	if m.len() == 0 {
		m.estimate.Begin(time.Duration(now))
	}
	m.push(message)
}

func (m *mailbox) take(now grid.Time) []byte {
	m.estimate.Serve(time.Duration(now))
	return m.pop()
}

func (m *mailbox) wait(now grid.Time) time.Duration {
	if m.len() == 0 {
		return 0
	}
	return m.estimate.Wait(time.Duration(now), m.len())
}

// notify is called when a call from a group has joined a service's mailbox.
func (h *Host) notify(s *service, to grid.GroupID) {
	now, wait := h.env.Now, s.mail.wait(h.env.Now)
	if s.frozen() || !h.limits.LongWait.Exceeded(wait) {
		wait = 0
	}
	full := 2*s.mailBytes > h.limits.ReserveBytes.Get() && !h.waitingPool().Admits(2*s.mailBytes, 0)
	if wait == 0 && !full {
		return
	}
	if now.Sub(s.notifiedAt) >= h.limits.LongWait.Get()/4 {
		s.notifiedAt, s.notified = now, s.notified[:0]
	}
	if slices.Contains(s.notified, to) {
		return
	}
	s.notified = append(s.notified, to)
	m := &control.Backlogged{Service: uint32(s.id), WaitNanos: int64(wait), Full: full}
	if to == h.env.Group {
		h.onBacklogged(to, m)
	} else {
		h.env.Streams.Send(to, (&control.Message{Kind: &control.Message_Backlogged{Backlogged: m}}).Encode())
	}
}

func (h *Host) onBacklogged(from grid.GroupID, m *control.Backlogged) {
	id, wait := grid.ServiceID(m.Service), time.Duration(m.WaitNanos)
	if !h.knows(id) || h.rows[id].Owner != from {
		return
	}
	h.env.Note("told of a backlog")
	n := notice{until: h.env.Now.Add(h.limits.NoticeLife.Clamp(max(wait, h.limits.LongWait.Get()))), full: m.Full}
	if wait > 0 {
		n.drainedAt = h.env.Now.Add(wait)
	}
	h.setNotice(id, n)
}

func (h *Host) setNotice(id grid.ServiceID, n notice) {
	r := &h.rows[id]
	if r.notice == nil {
		r.notice, h.noticed = new(notice), append(h.noticed, id)
	}
	*r.notice = n
}

// backloggedCalls drops the notices that have lapsed. It returns the pool of the group's unanswered calls to services
// that have a long wait.
func (h *Host) backloggedCalls() admission.Pool {
	pool := admission.Pool{Size: h.limits.BackloggedCalls.Get(), Reserve: h.limits.ReserveCalls.Get()}
	h.noticed = slices.DeleteFunc(h.noticed, func(id grid.ServiceID) bool {
		r := &h.rows[id]
		if r.notice.until <= h.env.Now {
			r.notice = nil
		} else if r.backlogged() {
			pool.Used += r.owed
		}
		return r.notice == nil
	})
	return pool
}

func (r *row) backlogged() bool { return r.notice != nil && r.notice.drainedAt != 0 }

// tooBusy reports whether a callee has said that it can't take a call with this deadline, which may be 0. An estimate
// may be far off, so a call must be expected to begin in half of the time that it has.
func (w *crew) tooBusy(callee *row, deadline grid.Time) bool {
	n := callee.notice
	if n == nil {
		return false
	}
	wait := n.drainedAt.Sub(w.env.Now)
	return n.full || w.limits.LongestWait.Exceeded(wait) || deadline != 0 && wait > deadline.Sub(w.env.Wall())/2
}

// calleeWork is the fuel that is charged for looking at one of a service's callees.
const calleeWork = sandbox.FuelPerMicrosecond / 64

// holdsClients reports whether a service must have some outcomes before it begins another client's call.
func (s *service) holdsClients() bool {
	h := s.crew.host
	pool := h.round.backlogged
	if pool.Used == 0 || pool.Admits(s.unanswered.calls, 0) {
		return false
	}
	held := 0
	for id, c := range s.callees.rows.all {
		if h.rows[id].backlogged() {
			held += c.calls
		}
	}
	if s.debt += int64(s.callees.len()) * calleeWork; pool.Admits(held, 0) {
		return false
	}
	h.limits.BackloggedCalls.Use()
	h.limits.ReserveCalls.Use()
	return true
}

// A stream is shared by all of a group's services, and is in order. So one that writes to it faster than it drains
// would delay the others. While a stream is long, each service may add only so much to it, and then sits out its turns
// until what was ahead of that has been acknowledged. This can't deadlock: no acknowledgement waits for a handler.
type streamUse struct {
	bytes int
	to    grid.GroupID
	mark  uint64 // see stream.Set.Mark
}

func (w *crew) chargeStream(from grid.ServiceID, to grid.GroupID, bytes int) {
	if w.limits.LongStreamBytes.Reached(w.env.Streams.Backlog(to)) && !w.stalled(to) {
		s := w.host.rows[from].service
		if s.streamDrained() {
			s.sending.bytes = 0
		}
		s.sending = streamUse{s.sending.bytes + bytes, to, w.env.Streams.Mark(to)}
	}
}

func (s *service) streamDrained() bool {
	return s.crew.env.Streams.Acked(s.sending.to) >= s.sending.mark || s.crew.stalled(s.sending.to)
}

func (s *service) waitsForStream() bool {
	return s.crew.limits.StreamShareBytes.Reached(s.sending.bytes) && !s.streamDrained()
}

func (s *service) appendBacklog(b []byte) []byte {
	for _, m := range [...]*mailbox{&s.mail, &s.clients} {
		b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, m.estimate.Since), m.estimate.From), m.estimate.Served), m.len())
		for message := range m.all {
			b = wire.Bytes(b, message)
		}
	}
	b = wire.Uint(wire.Uint(wire.Uint(b, s.sending.bytes), s.sending.to), s.sending.mark)
	b = wire.Uint(wire.Uint(b, s.notifiedAt), len(s.notified))
	for _, group := range s.notified {
		b = wire.Uint(b, group)
	}
	return b
}

func (s *service) readBacklog(r *wire.Reader) {
	for _, m := range [...]*mailbox{&s.mail, &s.clients} {
		m.estimate = admission.Queue{Since: time.Duration(r.Uint()), From: time.Duration(r.Uint()), Served: int(r.Uint())}
		for _, message := range readMessages(r) {
			m.push(message)
			s.countMail(message, +1)
		}
	}
	s.sending, s.notifiedAt = streamUse{int(r.Uint()), grid.GroupID(r.Uint()), r.Uint()}, grid.Time(r.Uint())
	for range r.Count() {
		s.notified = append(s.notified, grid.GroupID(r.Uint()))
	}
}

func (h *Host) appendNotices(b []byte) []byte {
	b = wire.Uint(b, len(h.noticed))
	for _, id := range h.noticed {
		n := h.rows[id].notice
		b = wire.Bool(wire.Uint(wire.Uint(wire.Uint(b, id), n.drainedAt), n.until), n.full)
	}
	return b
}

func (h *Host) readNotices(r *wire.Reader) {
	for range r.Count() {
		if id := grid.ServiceID(r.Uint()); h.mustKnow(id, r) {
			h.setNotice(id, notice{grid.Time(r.Uint()), grid.Time(r.Uint()), r.Bool()})
		}
	}
}
