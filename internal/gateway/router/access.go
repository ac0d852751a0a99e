package router

import (
	"slices"
	"strings"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A service's group decides who may call it. But a call that waited for that verdict in the service's queue would crowd out its
// rightful callers, and learn from its refusals how busy they are. So a call that the last row doesn't admit waits apart, for a
// newer row: the service may just have been opened. If it hasn't, the call may still be the resend of one that was let in before the
// service was closed, so the owner is asked what has become of it. If not, the call ends as one to an unknown address does.
// All that is for a service that is or has been open to some. For the others, see hidden.go.

// A gate is what a router knows of who may call a service.
type gate struct {
	access    *control.Access
	strangers []stranger // that wait for a newer row
	resends   []stranger // that wait to be put to the owner
	asking    bool       // a question about others is open
}

// A stranger is a call that waits outside its service's queue.
type stranger struct {
	call  Call
	done  func(Outcome)
	since time.Duration // the call's timeouts count from this
}

func (w *stranger) end(code outcome.Code) { w.done(Outcome{Tag: w.call.Tag, Code: code}) }

// renew counts a stranger's timeouts from now.
func (w *stranger) renew(now time.Duration) {
	c, waited := &w.call, now-w.since
	c.Timeout, c.Patience, c.DeferredTimeout, w.since = c.Timeout-waited, c.Patience-waited, c.DeferredTimeout-waited, now
}

// mayBeKnown reports whether the service may have had another request with a call's identity. Nothing runs without a stamp.
func mayBeKnown(c *Call) bool {
	return c.Eras != RoutersEra && c.Eras != AsksForEra && (c.FirstSent != 0 || c.Received == c.Number)
}

func (g *gate) admits(c grid.Caller) bool { return c.Operator() || g.access.Admits(c.Tenant()) }

// letsIn reports whether a call may join the queue without a newer row. Another tenant's question for an era may not: no group
// judges a question, so nothing else would tell the router that the service has been closed.
func (g *gate) letsIn(c *Call) bool {
	if c.Eras == AsksForEra {
		return c.Caller.Operator() || g.access.GetTenant() == string(c.Caller.Tenant())
	}
	return g.admits(c.Caller)
}

func (t *tracker) holdStranger(s *service, in *Call, done func(Outcome)) {
	c := *in
	if s.hidesFrom(c.Caller) {
		c.Address = []byte(s.address + decoySuffix)
		t.accept(&c, done)
		return
	}
	c.Address, c.Method, c.Body = slices.Clone(c.Address), slices.Clone(c.Method), slices.Clone(c.Body)
	c.instance.key = slices.Clone(c.instance.key)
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
		case s.letsIn(&w.call):
			t.accept(&w.call, w.done)
		case w.since > s.lookedUp:
			s.strangers = append(s.strangers, w)
		case s.admits(w.call.Caller):
			t.enter(&w.call, w.done, true)
		case found:
			s.shutOut(w)
		default:
			w.end(outcome.Unavailable)
		}
	}
	if len(s.strangers) > 0 && !s.lookingUp {
		t.resolver.lookUp(s)
	}
	t.askFates(s)
}

// shutOut takes a call that the service doesn't admit. askFates must follow.
func (g *gate) shutOut(w stranger) {
	if mayBeKnown(&w.call) {
		g.resends = append(g.resends, w)
	} else {
		w.end(outcome.UnknownAddress)
	}
}

// dismissStrangers takes out of the queue the calls that came before the question for a service's first row, and that it doesn't admit.
// A decoy takes later ones too, since it asks again.
func (t *tracker) dismissStrangers(s *service) {
	for c, next := s.calls.first, (*call)(nil); c != nil; c = next {
		if next = c.links[byArrival].next; !s.admits(c.caller) && c.sentAt <= s.lookedUp || s.hidesFrom(c.caller) {
			t.dismiss(c)
		}
	}
}

// dismiss shuts out a call that is in its service's queue, and has no attempt open.
func (t *tracker) dismiss(c *call) {
	s := c.service
	for _, w := range t.withdraw(c) {
		if s.hidesFrom(w.call.Caller) {
			t.holdStranger(s, &w.call, w.done)
		} else {
			s.shutOut(w)
		}
	}
}

// withdraw takes such a call out of the queue, and returns it for each of its waiters.
func (t *tracker) withdraw(c *call) (strangers []stranger) {
	address := strings.TrimSuffix(c.service.address, decoySuffix)
	payload, waiters := slices.Clone(c.payload), c.waiters
	in := Call{
		Address: []byte(address), Method: payload[:c.methodLen], Body: payload[c.methodLen:], Caller: c.caller, Session: c.session,
		Number: c.number, Received: min(c.received, c.number-1), FirstSent: c.firstSent, Eras: c.eras, Era: c.era, Deadline: c.deadline,
	}
	if len(c.instance.key) > 0 {
		in.instance = instance{slices.Clone(c.instance.key), c.instance.hash}
	}
	if c.ack {
		in.Received = in.Number
	}
	c.waiters = nil
	t.finish(c, Outcome{Code: outcome.UnknownAddress})
	for _, w := range waiters {
		in.Tag, in.Timeout, in.Patience, in.DeferredTimeout = w.tag, w.until-t.now, w.waitLimit-t.now, w.deferred-t.now
		strangers = append(strangers, stranger{in, w.done, t.now})
	}
	return strangers
}

// askFates asks a service's owner about the calls that are shut out, with one question at a time.
func (t *tracker) askFates(s *service) {
	if s.asking || len(s.resends) == 0 {
		return
	}
	n := min(len(s.resends), t.limits.LookupAddresses.Get())
	asked, q := slices.Clone(s.resends[:n]), &control.FateQuestion{Service: uint32(s.id)}
	s.resends, s.asking = slices.Delete(s.resends, 0, n), true
	for i := range asked {
		c := &asked[i].call
		q.Calls = append(q.Calls, &control.FateQuestion_Call{
			Caller: c.Caller, SessionHigh: c.Session[0], SessionLow: c.Session[1], Number: c.Number, FirstSent: int64(c.FirstSent),
		})
	}
	question := &control.Question{Kind: &control.Question_Fate{Fate: q}}
	t.asker.ask(&exchange{leaderOf: s.group}, question, t.limits.LookupTimeout.Get()+2*s.group.roundTrip, func(report *control.Report, _ error) {
		fates := report.GetFates()
		if len(fates) != len(asked) {
			fates = make([]control.Fate, len(asked))
		}
		var later []stranger
		for i, w := range asked {
			if !t.takeFate(&w, fates[i]) {
				later = append(later, w)
			}
		}
		if len(later) > 0 {
			t.after(t.limits.LookupTimeout.Get(), func() { t.askAgain(s, later) })
		}
		s.asking = false
		t.askFates(s)
	})
}

// takeFate reports whether the stranger's wait is over.
func (t *tracker) takeFate(w *stranger, fate control.Fate) bool {
	switch w.renew(t.now); {
	case fate == control.Fate_FATE_SHUT_OUT:
		w.end(outcome.UnknownAddress)
	case fate == control.Fate_FATE_RAN && w.call.Timeout > 0 || t.resigned:
		t.enter(&w.call, w.done, true)
	case w.call.Timeout > t.limits.LookupTimeout.Get():
		return false
	case fate == control.Fate_FATE_UNSURE:
		w.end(outcome.Unavailable)
	default:
		w.end(outcome.Timeout)
	}
	return true
}

// askAgain begins with the row, since the service may have moved, or been opened.
func (t *tracker) askAgain(s *service, later []stranger) {
	for _, w := range later {
		w.renew(t.now)
		s.strangers = append(s.strangers, w)
	}
	if !s.lookingUp {
		t.resolver.lookUp(s)
	}
}
