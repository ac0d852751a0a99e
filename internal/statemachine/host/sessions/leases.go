package sessions

import "meridian/internal/protocol/grid"

// A session that calls instances may skip to the start of a later lease: see grid.LeaseBits. Its client has had all outcomes of the
// earlier ones, or has been refused them. The record's count only rises by that, so no call that has run can run again.
//
// Its calls to each instance have an ID of their own, under which they are held, answered, deferred and shelved. Only the record, with
// its watermark and its saved outcomes, is shared. That knows whose its present lease is, and keeps nothing of the earlier ones.

// recordOf returns the name of the record that counts a call, and what stands for the call's instance if that record is shared.
func (t *Table) recordOf(id CallID) (record CallID, borrower uint32) {
	if grid.LeaseStart(id.Number) == 0 || !t.service.Partition() {
		return id, 0
	}
	shared, borrower := grid.SessionID(id.Session).Lent()
	return CallID{ID(shared), id.Number}, borrower
}

func (t *Table) sessionOf(id CallID) ID {
	record, _ := t.recordOf(id)
	return record.Session
}

// lentAs returns the session of the calls that the record with a name has counted last.
func (s *Session) lentAs(id ID) ID { return ID(grid.SessionID(id).LentTo(s.borrower)) }

// enterLease makes a session's record what a call finds, and reports whether the call is of a later lease than it was.
func (t *Table) enterLease(s *Session, id CallID) (later bool) {
	if start := grid.LeaseStart(id.Number); t.service.Partition() && start > s.Ran {
		_, s.borrower = t.recordOf(id)
		s.Ran, s.Dropped, later = start, start, true
	}
	return later
}

// lentToAnother reports whether a call's lease is the record's present one, and is another instance's.
func (s *Session) lentToAnother(number uint64, borrower uint32) bool {
	return s.borrower != borrower && grid.LeaseStart(number) == grid.LeaseStart(s.Ran)
}

// endEarlierLeases drops their outcomes, and reports whether one step was enough for that.
func (t *Table) endEarlierLeases(id ID) bool {
	s := t.sessions.Edit(id)
	t.dropOutcomes(id, s, s.Ran, grid.Never)
	return s.Dropped == s.Ran
}
