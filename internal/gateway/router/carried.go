package router

import (
	"slices"

	"meridian/internal/protocol/grid"
)

// A move carries the attempts in its service's queue to the next owner, which may answer them before the last owner has named it.
// An outcome that comes so early can be dropped: the call is sent again once the route is known, and gets its saved outcome.
// But an attempt is turned away only once. If that were dropped, the attempt would stay open, and its call in doubt.

// An unprovenRefusal has come from a group that is not known to own the service.
type unprovenRefusal struct {
	from *group
	grid.Answer
}

// takeCarried takes an answer from a group to which the call was not sent.
func (t *tracker) takeCarried(s *service, from *group, a *grid.Answer) {
	switch c := s.flows.find(a.Session).call(a.Number); {
	case c != nil && a.Status < grid.Expired:
		c.waitingFrom = min(c.waitingFrom, t.now) // a deferred reply has been given, so the rest is the move's delay
	case c == nil || !slices.Contains(c.open, a.Attempt):
	case from == s.group:
		t.settle(c, a)
	case len(s.unproven) < (s.sent+len(s.held))*t.limits.MaxOpen.Get(): // so that a liar takes little memory
		kept := unprovenRefusal{from, *a}
		kept.Body = nil // it would pin its frame
		s.unproven = append(s.unproven, kept)
	}
}

// takeUnproven follows a change of a service's owner.
func (t *tracker) takeUnproven(s *service) {
	kept := s.unproven
	s.unproven = nil
	for i := range kept {
		t.takeCarried(s, kept[i].from, &kept[i].Answer)
	}
}
