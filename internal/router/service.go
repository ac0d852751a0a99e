package router

import (
	"slices"
	"time"

	"meridian/internal/grid"
)

// A service is an address that has been called: its route, and its unanswered calls in order of arrival.
type service struct {
	address string
	id      grid.ServiceID // 0 until it is resolved
	route   grid.Route
	group   *group // the owner; nil until it is resolved

	first, last *call
	listed      bool          // in Router.active
	due         time.Duration // no call needs attention before this

	answeredAt time.Duration // when the latest outcome came
	reached    time.Duration // its outcomes show that it has come to what was sent at this time

	// A service that has had no room is throttled: its queued calls go in portions, until none is left.
	throttled bool
	pause     time.Duration // between portions
	releaseAt time.Duration
	answers   int  // since the last portion
	hadRoom   bool // since then, it has taken a call from its mailbox, if only to find that the call was early

	lookingUp bool
	lookedUp  time.Duration

	waits waits
}

func (r *Router) service(address []byte) *service {
	s := r.byAddress[string(address)]
	if s == nil {
		s = &service{address: string(address)}
		r.byAddress[s.address] = s
		r.lookUp(s)
	}
	return s
}

func (s *service) reachable() bool { return s.group != nil && s.group.usable() }

// waitingBytes returns the size of the methods and bodies of the calls in its queue.
func (s *service) waitingBytes() (bytes int) {
	for c := s.first; c != nil; c = c.next {
		bytes += len(c.payload)
	}
	return bytes
}

// enqueue puts a call in its service's queue, before another or, if that is nil, at the end.
func (r *Router) enqueue(s *service, c, next *call) {
	if s.first == nil {
		s.due = never
	}
	if c.next = next; next == nil {
		c.prev, s.last = s.last, c
	} else {
		c.prev, next.prev = next.prev, c
	}
	if c.prev == nil {
		s.first = c
	} else {
		c.prev.next = c
	}
	if !s.listed {
		s.listed = true
		r.active = append(r.active, s)
	}
}

func (s *service) remove(c *call) {
	if c.prev == nil {
		s.first = c.next
	} else {
		c.prev.next = c.next
	}
	if c.next == nil {
		s.last = c.prev
	} else {
		c.next.prev = c.prev
	}
	if s.first == nil {
		s.throttled = false
	}
}

// learnRoute follows a service to a newer owner at once: this is on the path of a move's stall.
func (r *Router) learnRoute(s *service, route grid.Route) {
	if route.Epoch <= s.route.Epoch || route.Owner >= grid.MaxGroups {
		return
	}
	if s.group != nil {
		r.counts.reroutes.Add(1)
		s.waits.watch(r.now)
	}
	s.route, s.group = route, r.group(route.Owner)
	r.resendService(s)
}

func (r *Router) resendService(s *service) {
	s.throttled = false
	for c := s.first; c != nil; c = c.next {
		if c.state == closing {
			continue
		}
		if c.state = queued; s.reachable() {
			r.send(c)
		}
	}
}

func (r *Router) throttle(s *service) {
	if !s.throttled {
		s.throttled, s.pause, s.releaseAt, s.answers, s.hadRoom = true, r.limits.TickEvery.Get(), r.now, 0, false
	}
}

// release sends a throttled service twice what it has answered since the last portion. So a full mailbox
// costs its group a bounded share of wasted attempts, and one that has emptied is soon fed at full rate. The pause
// between portions grows only while the service takes nothing from its mailbox.
func (r *Router) release(s *service) {
	if !s.hadRoom {
		s.pause = r.limits.LongestPause.Clamp(2 * s.pause)
	} else {
		s.pause = r.limits.TickEvery.Get()
	}
	portion, sent := max(r.limits.LeastPortion.Use(), 2*s.answers), 0
	for c := s.first; c != nil && sent < portion; c = c.next {
		// An attempt just before the deadline would only turn a clean refusal into a doubt.
		if c.state == queued && !r.limits.LastChance.Undercut(c.waiters[len(c.waiters)-1].deadline-r.now) {
			r.send(c)
			sent++
		}
	}
	s.answers, s.hadRoom, s.releaseAt = 0, false, r.now+s.pause
	// A service that answers, and has caught up, is let go. One that only bounces keeps its long pause.
	s.throttled = sent == portion || s.pause > r.limits.TickEvery.Get()
}

func (r *Router) tendServices() {
	r.active = slices.DeleteFunc(r.active, func(s *service) bool {
		if s.first != nil && s.due <= r.now {
			r.review(s)
		}
		if s.first == nil {
			s.listed = false
			r.forgetIfUnknown(s)
			return true
		}
		if s.throttled && s.reachable() && (s.releaseAt <= r.now || s.hadRoom) {
			r.release(s)
		}
		if s.group != nil {
			s.group.wanted = true
		}
		if !s.reachable() {
			r.lookUpAgain(s)
		}
		return false
	})
}

// review ends the calls whose time is up, and resends those that seem lost.
func (r *Router) review(s *service) {
	due := never
	for c, next := s.first, (*call)(nil); c != nil; c = next {
		next = c.next
		deadline, live := r.expire(c)
		switch due = min(due, deadline); {
		case live && c.state == closing:
			due = min(due, c.sentAt+r.closingWait())
		case live && c.state == flying:
			r.resendIfLost(c)
			due = min(due, c.sentAt+c.backoff)
		}
	}
	s.due = max(due, r.now+r.limits.LeastReview.Use())
}

// backOff returns the wait that follows one after which something had to be sent again.
func (r *Router) backOff(wait time.Duration) time.Duration {
	r.limits.FirstResend.Use()
	return r.limits.LastResend.Clamp(2 * wait)
}

// resendIfLost tells loss from overload. A mailbox is served in order, so while a service is answering
// calls that were sent no later than this one, this one is only waiting, and a resend would add to the load.
func (r *Router) resendIfLost(c *call) {
	s := c.service
	if r.now-c.sentAt < c.backoff || !s.reachable() {
		return
	}
	silent, overtaken := r.now-s.answeredAt >= c.backoff && !r.behindOldAttempts(c), s.reached > c.sentAt
	if !silent && !overtaken {
		return
	}
	if silent {
		r.lookUpAgain(s) // it may have moved, from a group that has since died
	}
	c.backoff = r.backOff(c.backoff)
	r.send(c)
}

// behindOldAttempts reports whether a call's group is still turning away attempts that were sent before the call's
// latest, and so long ago that they have been given up. Such refusals end no call. If they counted as silence, resends
// could lengthen the leader's queue faster than it drains, and no refusal would ever come in time again.
func (r *Router) behindOldAttempts(c *call) bool {
	g := c.service.group
	return len(c.open) > 0 && g.lateAt != 0 && r.now-g.lateAt < c.backoff &&
		int32(c.open[len(c.open)-1]-g.lateAttempt) > 0 // ids wrap around
}
