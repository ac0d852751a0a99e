package host

import (
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/sandbox"
)

// A backlog is cheap at a gateway, where it is in no log and can be refused. Inside the grid it is dear: each call that
// waits is remembered by seven replicas at both ends, and written into their checkpoints. So a backlog is pushed back to
// where it comes from, in three steps. None of them does anything on a grid that keeps up.
//
//  1. A service whose mailbox has a long wait, or is nearly full, says so in each outcome.
//  2. The caller's group then refuses, in the caller's handler, a call that would wait too long. And a caller
//     begins no client's call while it has more than its share of calls that wait long, at their callees or as outcomes
//     in its own mailbox. So old work is finished before new work is begun.
//  3. Each answer to a gateway says how long a client's call would wait, and the gateway holds back the rest.
//
// That loses no call, so it suits a backlog that will drain. One that keeps growing is refused instead: see admit.go.
//
// A callee that is frozen or down, or that puts its replies off, reports no wait. Its callers' clients are
// therefore served as usual.

// A notice is what a group has lately heard of a callee's backlog.
type notice struct {
	drainedAt grid.Time // when the calls that were waiting will have run; 0 if they weren't waiting long
	until     grid.Time // when the notice lapses; that there was one is remembered for BacklogMemory more
	full      bool      // the callee is near its share of its group's memory

	noRoomUntil grid.Time // as a caller, it has no room for large replies: see overflow.go
	trail       trail

	// What a callee says is a round trip old, and a flood can send it seconds of work in that time. So the group adds up
	// the calls with deadlines that it has sent since. It then sends them as fast as they are served, and not in waves.
	each        time.Duration // that one call adds to the wait
	bookedUntil grid.Time     // when those calls will have run
}

// nearlyFull reports whether a service has half of what may wait for it. The other half is for the calls that are on
// their way when its callers hear of that.
func (s *service) nearlyFull(waiting admission.Pool) bool {
	return !waiting.Admits(2*s.mail.ActiveBytes(), 0)
}

// longWait returns the expected wait for a message from a service, or 0 if that isn't long.
func (s *service) longWait() time.Duration {
	if wait := s.mail.Services.Wait(s.shard.env.Now); s.shard.limits.LongWait.Exceeded(wait) && !s.paused() {
		return wait
	}
	return 0
}

func (s *service) backlog(full bool, beyond grid.Beyond) grid.Backlog {
	b := grid.Backlog{Wait: s.longWait(), Full: full}
	if beyond.Hops != 0 {
		b.Beyond = beyond
	}
	if b.Wait > 0 {
		b.Each = b.Wait / time.Duration(s.mail.Services.Len())
	}
	return b
}

// noteBacklog takes what a callee has said of its mailbox.
func (h *Host) noteBacklog(callee grid.ServiceID, b grid.Backlog) {
	if b == (grid.Backlog{}) && (len(h.noticed) == 0 || h.rows[callee].notice == nil) || callee == grid.Outside {
		return
	}
	n := h.noticeOf(callee)
	if n.trail.follow(b.Beyond, h.env.Now); b.Wait == 0 && !b.Full {
		n.drainedAt, n.full = 0, false
		return
	}
	n.until = h.env.Now.Add(h.limits.NoticeTTL.Clamp(max(b.Wait, h.limits.LongWait.Get())))
	if n.drainedAt, n.full, n.each = 0, b.Full, b.Each; b.Wait > 0 {
		n.drainedAt = h.env.Now.Add(b.Wait)
	}
}

// book counts a call with a deadline that has been sent to the callee.
func (n *notice) book(now grid.Time) {
	n.bookedUntil = min(max(n.bookedUntil, n.drainedAt, now).Add(n.each), now.Add(grid.MaxSpan))
}

func (h *Host) unansweredPool() admission.Pool {
	pool := admission.Pool{Size: h.limits.UnansweredCalls.Get(), Reserve: h.limits.ReserveCalls.Get()}
	for _, w := range h.shards {
		pool.Used += w.ledger.Unanswered
	}
	return pool
}

func (r *row) backlogged() bool { return r.notice != nil && r.notice.drainedAt != 0 }

func (r *row) crowded() bool { return r.notice != nil && r.notice.until != 0 }

// tooBusy reports whether a callee has said that it can't take a call with this deadline, which may be 0. An estimate
// may be far off, so a call must be expected to begin in half of the time that it has.
func (w *shard) tooBusy(callee *row, deadline grid.Time) bool {
	n := callee.notice
	if n == nil {
		return false
	}
	return n.full || w.limits.LongestWait.Exceeded(n.drainedAt.Sub(w.env.Now)) ||
		deadline != 0 && max(n.drainedAt, n.bookedUntil).Sub(w.env.Now) > deadline.Sub(w.env.Wall())/2
}

// calleeWork is the fuel that is charged for looking at one of a service's callees.
const calleeWork = sandbox.FuelPerMicrosecond / 64

// holdsClients reports whether a service must have some outcomes before it begins another client's call. Those may
// be long in coming, while other services keep it or its callees busy. So one client is let in after each LongestHold.
func (s *service) holdsClients() bool {
	h := s.shard.host
	if pool := h.round.unanswered; pool.Admits(s.outgoing.Unanswered().Calls, 0) || pool.Admits(s.backloggedCalls(), 0) {
		return false
	}
	h.limits.UnansweredCalls.Use()
	h.limits.ReserveCalls.Use()
	return !h.limits.LongestHold.Reached(h.env.Now.Sub(s.mail.Clients.MovedAt))
}

// backloggedCalls counts the service's unanswered calls that wait long in a mailbox, or whose outcomes will. It leaves out
// the groups that the next client's call is to avoid: that call is refused if it adds to their backlogs, so it needn't be held.
func (s *service) backloggedCalls() (n int) {
	h := s.shard.host
	avoid, begins := s.nextClient()
	if !begins {
		return 0 // if resends were held too, they could take every turn that LongestHold gives
	}
	if s.longWait() > 0 && !avoid.Has(h.env.Group) {
		return s.outgoing.Unanswered().Calls
	}
	if len(h.noticed) > 0 {
		s.debt += int64(s.outgoing.CalleeCount()) * calleeWork
		for id, c := range s.outgoing.Callees {
			if r := &h.rows[id]; r.backlogged() && !avoid.Has(r.Owner) {
				n += c.Calls
			}
		}
	}
	return n
}

// recheckHeld gives a turn to the services that hold their clients. Each gets one anyway when it has an outcome, but
// the others' outcomes may have made room too.
func (h *Host) recheckHeld() {
	if h.env.Now < h.recheckAt {
		return
	}
	h.recheckAt = grid.Never
	for s := range h.services {
		if s.mail.Clients.Len() > 0 {
			s.enlist()
		}
	}
}

// waitsForStream reports whether a service has so much waiting for a stream that it must sit out its turns. This can't
// deadlock: no acknowledgement waits for a handler. A group that is down holds up nobody.
func (s *service) waitsForStream() bool {
	w := s.shard
	for to := range w.env.Streams.Long {
		if !w.stalled(to) && w.limits.StreamShareBytes.Reached(w.env.Streams.Waiting(s.id, to)) {
			return true
		}
	}
	return false
}

func (h *Host) appendNotices(b []byte) []byte {
	b = wire.Uint(b, len(h.noticed))
	for _, id := range h.noticed {
		n := h.rows[id].notice
		b = wire.Bool(wire.Uint(wire.Uint(wire.Uint(b, id), n.drainedAt), n.until), n.full)
		b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, n.noRoomUntil), n.each), n.bookedUntil), n.trail.hops)
		if t := &n.trail; t.hops != 0 {
			b = wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, t.group), t.drainedAt), t.since), t.at)
		}
	}
	return b
}

func (h *Host) readNotices(r *wire.Reader) {
	for range r.Count() {
		if id := grid.ServiceID(r.Uint()); h.mustKnow(id, r) {
			n := h.noticeOf(id)
			n.drainedAt, n.until = grid.Time(r.Uint()), grid.Time(r.Uint())
			n.full, n.noRoomUntil, n.each, n.bookedUntil = r.Bool(), grid.Time(r.Uint()), time.Duration(r.Uint()), grid.Time(r.Uint())
			if hops := r.Uint(); hops != 0 {
				n.trail = trail{uint8(hops), grid.GroupID(r.Uint()), grid.Time(r.Uint()), grid.Time(r.Uint()), grid.Time(r.Uint())}
			}
		}
	}
}
