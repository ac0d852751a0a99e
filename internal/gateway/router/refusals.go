package router

import (
	"fmt"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A group's refusal speaks of one attempt. Another may have been let in before a quota was reached or the service was closed, and may
// wait there for any time. So every refusal that is to reach a client goes through refuse, and ends its call only once no attempt is open.
// Until then the call is sent again now and then, for as long as its client waits. The exception is a call of which no attempt can
// run until its client has acted: that one is told soon that the outcome is unknown.

func (t *tracker) refuse(c *call, why outcome.Code) {
	if c.state != closing {
		c.service.setState(c, closing)
		c.refusal, c.sentAt = why, t.now
		t.reviewBy(c, t.now+t.closingWait())
	}
}

// closingWait is how long a refused call waits for its other attempts to be turned away too.
func (t *tracker) closingWait() time.Duration {
	return t.cfg.Limits.Client.MaxGapWait.Get() + t.limits.ClosingSlack.Use()
}

// needsItsClient reports whether a refused call lacks a lower number or a newer era.
func (c *call) needsItsClient() bool {
	return c.refusal == outcome.Gap || c.refusal == outcome.UnknownSession || c.refusal == outcome.Unavailable
}

// endRefused ends a call whose last attempt has been turned away. A client doesn't resend one that is refused as overloaded, and can't
// reuse its number until all calls behind it have ended. So none of those may be left to wait for it.
func (t *tracker) endRefused(c *call) {
	if c.refusal == outcome.Overloaded && !c.behindHole {
		t.holes.leave(c.flowID, c.number)
		for _, later := range c.flow.after(c) {
			switch {
			case !later.mayRun():
				t.finish(later, c.service.refusedByGroup)
			case later.state != flying || !later.avoided && !c.service.overQuota: // a quota will probably turn it away too
				t.finish(later, Outcome{Code: outcome.Timeout})
			default:
				later.behindHole = true // its answer is on its way, and may come after the hole has been forgotten
			}
		}
	}
	t.giveUp(c)
}

// refuseForQuota takes the answer grid.OverQuota.
func (t *tracker) refuseForQuota(c *call, a *grid.Answer) {
	s, grain := c.service, t.limits.QueueTarget.Get()
	if after := a.Wait.Truncate(grain) + grain; !s.overQuota || after != s.refusedByGroup.RetryAfter {
		detail := fmt.Appendf(nil, "%s: try again in %v", grid.OverQuotaOf(grid.Prefix(s.address), "cpu"), after)
		s.overQuota, s.refusedByGroup = true, Outcome{Code: outcome.Overloaded, RetryAfter: after, Body: detail, TurnedAway: true}
	}
	c.behindHole = c.behindHole && t.holes.before(c)
	t.refuse(c, outcome.Overloaded)
}
