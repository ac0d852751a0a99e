package host

import "meridian/internal/protocol/grid"

// A service's room for sessions and saved outcomes is shared by its clients, and what one of them takes stays taken for
// minutes. So beyond the usual limits there is some more, for the subjects that hold little of it. One subject alone has
// as much as ever, and it takes many to shut out another.

// A holding is what the sessions of one subject have in a service.
type holding struct {
	sessions int
	saved    int64
}

// holdings are derived from the sessions, when a service first reaches a limit.
type holdings struct {
	bySubject map[uint32]holding
	total     holding
}

func (hs *holdings) add(id sessionID, sessions int, saved int64) {
	if hs == nil {
		return
	}
	subject := grid.SessionID(id).Subject()
	held := hs.bySubject[subject]
	if hs.bySubject[subject] = (holding{held.sessions + sessions, held.saved + saved}); held.sessions+sessions == 0 {
		delete(hs.bySubject, subject)
	}
	hs.total = holding{hs.total.sessions + sessions, hs.total.saved + saved}
}

// holdingOf returns what a session's subject has, and what all have. No session's record may have been changed and not put back.
func (s *service) holdingOf(id sessionID) (held, total holding) {
	if s.subjects == nil {
		s.subjects = &holdings{bySubject: map[uint32]holding{}}
		for id, known := range s.sessions.rows.all {
			s.subjects.add(id, 1, known.saved)
		}
	}
	return s.subjects.bySubject[grid.SessionID(id).Subject()], s.subjects.total
}

// countSaved counts an outcome in (+1) or out (-1) of a session's. One that is put off counts as the small reply that it may become.
func (s *service) countSaved(id sessionID, known *session, o outcome, sign int64) {
	bytes := outcomeKeyBytes + len(o.body)
	if o.status == deferred {
		bytes = s.shard.limits.SmallReplyBytes.Get()
	}
	known.saved += sign * int64(bytes)
	s.subjects.add(id, 0, sign*int64(bytes))
}

// minorShare is the part of a service's sessions or outcomes from which a subject is held to the usual limits: one in this many.
const minorShare = 8

// mayAddSession gives the lesser subjects a third more.
func (s *service) mayAddSession(id sessionID) bool {
	bytes := s.sessions.len() * sessionBytes
	if s.mayRecord(bytes, bytes, sessionBytes) {
		return true
	}
	held, total := s.holdingOf(id)
	return minorShare*held.sessions < total.sessions && s.mayRecord(bytes/4*3, bytes/2, sessionBytes)
}

// savesLittle reports whether a session may go beyond the limits on saved outcomes. Those end at twice MaxSavedBytes, and this at three times.
func (s *service) savesLittle(id sessionID) bool {
	held, total := s.holdingOf(id)
	return minorShare*held.saved < total.saved && !s.shard.limits.MaxSavedBytes.Reached(total.saved/3)
}
