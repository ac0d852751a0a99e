package router

import (
	"time"

	"meridian/internal/protocol/outcome"
)

// No call is refused for coming out of order. Its client would resend it in any order again, and only the one next number of all
// its resends could run. So a call that can neither join its service's queue nor wait in its group (claims.go) is parked.
//
// A parked call is no delay, and holds no place in a window or under a cap. It joins the end of the queue when the call before it has
// left that, and there is room. Its group then judges it like a new call, so no order of numbers gets it past a backlog.
// See journal/bugs/P642-sessions-crawl-after-an-outage.md.

// takeRoom reports whether a call that is not in its service's queue may join that as old work. Old work has more room than new
// calls, so enough of it would keep all of those out. Hence it takes turns with them: see load.owesTurn.
func (t *tracker) takeRoom(c *call) bool {
	s, times := c.service, t.limits.OldWorkRoom.Use()
	if q := c.expectedQueue(); q != nil && q.cap.Exceeded(times) {
		return false
	}
	if !s.window.Limited() || !s.overloaded() || t.links.down(s.group) {
		return true
	}
	if t.expectedWait(s, s.heldWork) > time.Duration(times)*t.limits.DelayTarget.Get() {
		return false
	}
	s.owesTurn = true
	return true
}

func (c *call) noteUnsent() {
	if c.state == held || c.state == parked {
		c.unsent.Set(c.number, c)
	} else {
		c.unsent.Delete(c.number)
	}
}

// blocker returns a call with a lower number that has yet to leave the service's queue, or nil. Those in between may have been taken,
// only to wait for it in the group.
func (c *call) blocker() *call {
	if c.received >= c.number-1 {
		return nil
	}
	if number, lowest, ok := c.unsent.Min(); ok && number < c.number {
		return lowest
	}
	if before := c.flow.before(c); before != nil && before.state != taken {
		return before
	}
	return nil
}

// tooEarly reports whether a held call would only come back from its group for want of a lower number.
func (t *tracker) tooEarly(c *call) bool {
	if !c.hasParked || c.wasTaken {
		return false
	}
	b := c.blocker()
	return b != nil && (b.state != flying || b.avoided && b.number < c.number-1)
}

func (t *tracker) park(c *call) {
	c.hasParked, c.inTurn = true, false
	c.service.setState(c, parked)
	c.ticket.capBy(nil)
	if c.blocker() == nil {
		// Only another attempt shows whether the missing number has come by another gateway.
		c.polls++
		t.pollIn(c, time.Duration(c.polls)*t.limits.TickEvery.Get()/2)
	}
}

func (t *tracker) pollIn(c *call, d time.Duration) {
	c.sentAt = t.now + d
	t.reviewBy(c, c.sentAt)
}

// unparkNext is called when a call has left its service's queue. Passed says that the next number won't come back for want of it.
func (t *tracker) unparkNext(c *call, passed bool) {
	if !c.hasParked {
		return
	}
	var next *call
	c.unsent.Ascend(c.number, func(_ uint64, other *call) bool {
		next = other
		return false
	})
	if next != nil && next.state == parked {
		next.inTurn = next.inTurn || passed && next.number == c.number+1
		t.unpark(next)
	}
}

// unpark queues a parked call, if it may. If its turn is known to have come, the numbers that follow it go too. Else it goes alone.
func (t *tracker) unpark(c *call) {
	if !c.inTurn && c.blocker() != nil {
		return
	}
	for s, n := c.service, 1; t.takeRoom(c); n++ {
		s.calls.remove(byArrival, c)
		s.place(c, nil)
		c.ticket.capBy(c.expectedQueue())
		next := c.flow.call(c.number + 1)
		if !c.inTurn || next == nil || next.state != parked {
			return
		}
		if s.lead.current() && n > c.stride { // their group would judge all by the same old news
			c.stride = 2 * n
			return
		}
		c, next.inTurn = next, true
	}
	t.pollIn(c, t.limits.TickEvery.Get())
}

// waitedOut reports whether a call that its group turns away is too old to be parked.
func (t *tracker) waitedOut(c *call) bool {
	return t.now-c.arrived >= t.cfg.Limits.Client.MaxGapWait.Get()
}

// parkEarly takes the gap of an attempt that has not waited in its group. The call waits here for as long as it would have there.
func (t *tracker) parkEarly(c *call) {
	if c.refusal = outcome.Gap; c.blocker() != nil || !t.waitedOut(c) && !c.acksAll {
		t.park(c)
		return
	}
	t.refuse(c, outcome.Gap)
	for next := c.flow.above(c.number); next != nil && next.state == parked && t.waitedOut(next) && next.blocker() == c; next = c.flow.above(c.number) {
		next.refusal = outcome.Gap
		t.giveUp(next)
	}
}
