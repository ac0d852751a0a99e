package stall

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// A service may put off its reply for as long as it likes, so that time is no wait. But the reply may need a timer or
// another service's message, and each of those can wait for the grid.

// deferredReply returns the gateway's record of the call, if its reply was long deferred and it isn't known for what.
func (r *replay) deferredReply() (span, bool) {
	c := r.call
	if c.FromService || len(c.Onward) > 0 {
		return span{}, false
	}
	return r.gateway.spans[timeline.Deferred].of(c.Service.ID).first(func(s span) bool {
		taken := s.Start.Add(time.Duration(s.Number))
		apart := s.Start.Sub(c.Start).Abs() + s.End.Sub(c.End).Abs()
		return apart <= s.Length()/10 && c.Start < taken && taken < c.End
	})
}

// ExplainHeldUp is Explain for a timeline.HeldUp span of a service.
func ExplainHeldUp(work timeline.Span, service Service, source Source) []Share {
	r := newReplay(Call{Start: work.Start, End: work.End, Service: service}, source)
	g := r.owner(work.Start)
	waiting := r.exceptOutages(blame(Mailbox, nil, "waiting for its service's turn").
		exceptAs(g.leader[timeline.Slowed].of(service.ID), Mailbox, "slowed by its move"), g)
	freezes := g.leader[timeline.Frozen].of(service.ID)
	frozen := func(freeze span) rule {
		at := freeze.Peer
		if decided := g.appliedFrom(freeze.End); decided != nil && g.route(service, decided.index).Owner == g.id {
			at = g.id // the move was aborted
		}
		return blame(Freeze, freeze.node, r.freezeDetail(g.id, freeze, at))
	}
	if byMove := work.Entry != 0; byMove { // all of it is a freeze, which lasts until the takeover
		waiting = blame(Freeze, nil, "waiting for the destination to take over")
	}
	l := &ledger{at: work.Start, end: work.End, times: map[Cause]time.Duration{}}
	waiting.except(freezes, frozen)(l, grid.Never)
	return l.shares()
}
