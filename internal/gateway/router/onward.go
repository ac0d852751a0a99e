package router

import (
	"bytes"
	"fmt"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A call may overload a group that is not its service's, by the calls that its handler makes. Only the service's group can tell, and it
// refuses such a call (host/admit.go). If the calls to one method keep leading there, the router expects that of the next, and caps them.

// A lead is where the calls to one of a service's methods have led, in one overload.
type lead struct {
	queue    *groupQueue // or nil
	overload int         // of that queue's
	method   []byte
	mixed    bool // one has since led to no overloaded group, so only the handler can tell which to refuse
}

func (l *lead) current() bool { return l.queue.overloaded() && l.overload == l.queue.overloads }

// expected returns the overloaded queue to which a call will probably lead, or nil.
func (l *lead) expected(method []byte) *groupQueue {
	if l.current() && !l.mixed && bytes.Equal(l.method, method) {
		return l.queue
	}
	return nil
}

// noteOnward takes where a call has led. A resend leads nowhere, but says nothing of its method.
func (t *tracker) noteOnward(c *call, a *grid.Answer) {
	if !a.ShowsLead() {
		return
	}
	s, method := c.service, c.payload[:c.methodLen]
	if q := c.ticket.capped; q != nil {
		q.cap.Judge(a.Onward.Crowded.Has(q.group), a.Status == grid.Overloaded)
	}
	tenant := s.groupQueue.tenant
	if led := a.Onward.Crowded & tenant.avoid; led != 0 && a.Status != grid.Overloaded {
		for _, q := range tenant.queues {
			if led.Has(q.group) {
				q.sample.Passed++
			}
		}
	}
	if q := s.lead.expected(method); q != nil {
		if a.Onward.Crowded.Has(q.group) {
			return
		}
		s.lead.mixed = a.Onward.Crowded&tenant.avoid == 0
	}
	if a.Onward.Crowded&tenant.avoid == 0 || s.lead.mixed && s.lead.current() {
		return
	}
	for _, q := range tenant.queues {
		if q.overloaded() && a.Onward.Crowded.Has(q.group) {
			s.lead = lead{queue: q, overload: q.overloads, method: append(s.lead.method[:0], method...)}
			return
		}
	}
}

// noteOnwardWait takes how long the calls that a handler has made will wait. A backlog moves with its service, and at the new group it
// is long from the start. The controller would let it double there, and again after each move. So if a service has just had calls refused
// for where they led, any group in which its calls now wait long is overloaded too. Nor does a gateway see the queue grow if it starts
// amid a flood, or if its clients were away for some seconds. It then knows only that the tenant floods, so it needs a far longer wait.
func (t *tracker) noteOnwardWait(c *call, onward grid.OnwardWait) {
	s := c.service
	q := s.groupQueue.tenant.queue(onward.Group)
	c.ticket.waitIn(q)
	c.onwardUntil = t.now + onward.Wait
	q.drainedAt, s.onwardUntil = c.onwardUntil, max(s.onwardUntil, c.onwardUntil)
	t.admitter.noteDelay(q, c.ticket.kind, onward.Wait)
	if t.now < s.floodsUntil && t.limits.DelayTolerance.Exceeded(onward.Wait) ||
		t.now < q.tenant.floodsUntil && t.cfg.Limits.Host.LongestClientsWait.Exceeded(onward.Wait) {
		t.admitter.declare(q, t.now)
	}
}

// askBack follows the start of a tenant's overload. Most of a flood is by then in mailboxes, as attempts that don't avoid the group, and
// would take seconds to run. So they are asked back, and are then judged like new calls.
func (t *tracker) askBack(tenant string) {
	for _, s := range t.active {
		if c := s.flying.first; c != nil && t.now-c.opened > t.limits.DelayTarget.Get() && s.reachable() && s.groupQueue.tenant.name == tenant {
			t.post(s.group, grid.AppendTurnBack(nil, s.id, s.route.Epoch), nil)
		}
	}
}

// refusalFor counts and describes a refusal for the backlog to which a call leads.
func (t *tracker) refusalFor(s *service, q *groupQueue) Outcome {
	s.floodsUntil = t.now + t.cfg.Limits.Host.BacklogMemory.Get()
	if t.admitter.noteRefusal(q); q.refusal.Body == nil {
		after := t.limits.QueueTarget.Get()
		detail := fmt.Appendf(nil, "the call leads to a service in group %d that has more calls than it can take in time: try again in %v", q.group, after)
		q.refusal = Outcome{Code: outcome.Overloaded, RetryAfter: after, Body: detail, TurnedAway: true}
	}
	return q.refusal
}

// refuseOnward takes the answer grid.Overloaded.
func (t *tracker) refuseOnward(c *call, a *grid.Answer) {
	s := c.service
	if len(c.open) > 0 {
		return // it has been sent again, and that attempt will not be refused
	}
	t.noteOnward(c, a)
	s.refusedByGroup, s.overQuota = t.refusalFor(s, s.groupQueue.tenant.queue(a.Onward.Group)), false
	if c.awaited && c.state == flying && !t.waitedOut(c) {
		c.refusal, c.stride = outcome.Overloaded, 0
		t.park(c)
		return
	}
	c.behindHole = false // its handler has run
	t.refuse(c, outcome.Overloaded)
}

// maxRenumbered is how many of the calls behind one that its group has refused get gap, so that their client sends them
// again. That takes a round trip for each refusal, so a busy session would fall ever further behind if all did.
const maxRenumbered = 1

// takeEarlyGap takes the gap of an attempt that was to avoid some groups, and so has not waited for the lower number.
func (t *tracker) takeEarlyGap(c *call) {
	switch {
	case !c.behindHole && c.state == closing:
	case !c.behindHole && c.claimant == nil && !t.claims.honours(c.session.Subject(), t.now):
		t.parkEarly(c)
	case !c.behindHole:
		t.claim(c)
		c.avoidsNone = true
		c.service.setState(c, held)
	case len(c.open) > 0: // that attempt may be lost, and its client can't wait to find out
		t.finish(c, Outcome{Code: outcome.Timeout})
	case c.flow.highest.number-c.number >= maxRenumbered && c.service.refusedByGroup.Body != nil:
		t.refuse(c, outcome.Overloaded)
	default:
		t.refuse(c, outcome.Gap)
	}
}
