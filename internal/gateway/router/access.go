package router

import (
	"fmt"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A service's group decides who may call it. But a call that waited for that verdict in the service's queue would crowd out its
// rightful callers, and learn from its refusals how busy they are. So a call that the last row doesn't admit waits apart, for a
// newer row: the service may just have been opened. If it hasn't, the call ends as one to an unknown address does.

// A gate is what a router knows of who may call a service.
type gate struct {
	access    *control.Access
	strangers []stranger
}

// A stranger is a call that waits for a newer row.
type stranger struct {
	call  Call
	done  func(Outcome)
	since time.Duration
}

func (g *gate) admits(c grid.Caller) bool { return c.Operator() || g.access.Admits(c.Tenant()) }

func (t *tracker) holdStranger(s *service, in *Call, done func(Outcome)) {
	c := *in
	c.Address, c.Method, c.Body = slices.Clone(c.Address), slices.Clone(c.Method), slices.Clone(c.Body)
	s.strangers = append(s.strangers, stranger{c, done, t.now})
	if !s.lookingUp {
		t.resolver.lookUp(s)
	}
}

// judgeStrangers follows a lookup, which has found a row or has had no answer.
func (t *tracker) judgeStrangers(s *service, found bool) {
	waiting := s.strangers
	s.strangers = nil
	for _, w := range waiting {
		switch {
		case s.admits(w.call.Caller):
			t.accept(&w.call, w.done)
		case w.since > s.lookedUp:
			s.strangers = append(s.strangers, w)
		case found:
			w.done(Outcome{Tag: w.call.Tag, Code: outcome.UnknownAddress})
		default:
			w.done(Outcome{Tag: w.call.Tag, Code: outcome.Unavailable})
		}
	}
	if len(s.strangers) > 0 && !s.lookingUp {
		t.resolver.lookUp(s)
	}
}

// dismissStrangers ends the calls that came before the question for a service's first row, and that it doesn't admit.
func (t *tracker) dismissStrangers(s *service) {
	for c, next := s.calls.first, (*call)(nil); c != nil; c = next {
		if next = c.links[byArrival].next; !s.admits(c.caller) && c.sentAt <= s.lookedUp {
			t.finish(c, Outcome{Code: outcome.UnknownAddress})
		}
	}
}

// refuseForQuota takes the answer grid.OverQuota.
func (t *tracker) refuseForQuota(c *call, a *grid.Answer) {
	s, grain := c.service, t.limits.QueueTarget.Get()
	if after := a.Wait.Truncate(grain) + grain; !s.overQuota || after != s.refusedByGroup.RetryAfter {
		detail := fmt.Appendf(nil, "%s: try again in %v", grid.OverQuotaOf(grid.Prefix(s.address), "cpu"), after)
		s.overQuota, s.refusedByGroup = true, Outcome{Code: outcome.Overloaded, RetryAfter: after, Body: detail, TurnedAway: true}
	}
	t.refuse(c, outcome.Overloaded)
}
