package sessions

import "meridian/internal/protocol/grid"

// A session that calls instances may skip to the start of a later lease: see grid.LeaseBits. Its client has had all outcomes of the
// earlier ones, or has been refused them. The record's count only rises by that, so no call that has run can run again.

// enterLease makes a session's record what a call finds, and reports whether the call is of a later lease than it was.
func (s *Session) enterLease(c *grid.ClientCall) (later bool) {
	if start := grid.LeaseStart(c.Number); len(c.Instance) > 0 && start > s.Ran {
		s.Ran, s.Dropped, later = start, start, true
	}
	return later
}

// endEarlierLeases drops their outcomes, and reports whether one step was enough for that.
func (t *Table) endEarlierLeases(id ID) bool {
	s := t.sessions.Edit(id)
	t.dropOutcomes(id, s, s.Ran, grid.Never)
	return s.Dropped == s.Ran
}
