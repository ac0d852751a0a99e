package router

import (
	"cmp"
	"slices"
)

// resend sends all of a group's unanswered calls, any of which may have been lost. The services with the fewest
// bytes go first: after an outage a few may have megabytes, which the group takes a large part of a second to log.
func (t *tracker) resend(g *group) {
	type backlog struct {
		service *service
		bytes   int
	}
	var backlogs []backlog
	for _, s := range t.active {
		if s.group == g {
			backlogs = append(backlogs, backlog{s, s.bytes})
		}
	}
	slices.SortStableFunc(backlogs, func(a, b backlog) int { return cmp.Compare(a.bytes, b.bytes) })
	for _, b := range backlogs {
		t.holdAgain(b.service)
		t.resumeGently(b.service)
		t.release(b.service)
	}
}

// resendTakenSoon follows a loss of a group's answers. A call that has had no answer at all is resent anyway: see seemsLost. But
// one that has been taken is only waited for, and which of those had their outcomes in the lost frames isn't known. So each is
// resent, unless it ends within its backoff. That doubles, so a link that keeps losing frames doesn't multiply a backlog.
func (t *tracker) resendTakenSoon(g *group) {
	for _, s := range t.active {
		if s.group != g {
			continue
		}
		for c, left := s.calls.first, s.sent; left > 0; c = c.links[byArrival].next {
			if c.state == taken {
				c.outcomeMayBeLost = true
				t.reviewBy(c, c.sentAt+t.takenWait(c))
			}
			if c.state == taken || c.state == flying {
				left--
			}
		}
	}
}

// seemsLost tells loss from overload. A service's queue is served in order, so while it is acknowledging calls that
// were sent no later than this one, this one is only waiting, and so are all that were sent after it. A resend would
// add to the load. So would one to a group that is down, which finds the first attempt when it comes back.
func (t *tracker) seemsLost(c *call) bool {
	s := c.service
	if s.group.overdue(t.now-c.sentAt)-t.admitter.strains.of(s.group.id).logWait() < c.backoff {
		return false
	}
	silent := t.now-max(s.answeredAt, s.group.backAt) >= c.backoff && !t.behindOldAttempts(c)
	if silent {
		t.resolver.lookUpAgain(s) // it may have moved, from a group that has since died
	}
	return (silent || s.reached > c.sentAt) && !t.links.down(s.group)
}

// behindOldAttempts reports whether a call's group is still turning away attempts that were sent before the call's
// latest, and so long ago that they have been given up. Such refusals end no call. If they counted as silence, resends
// could lengthen the leader's queue faster than it drains, and no refusal would ever come in time again.
func (t *tracker) behindOldAttempts(c *call) bool {
	g := c.service.group
	return len(c.open) > 0 && g.lateAt != 0 && t.now-g.lateAt < c.backoff &&
		int32(c.open[len(c.open)-1]-g.lateAttempt) > 0 // ids wrap around
}
