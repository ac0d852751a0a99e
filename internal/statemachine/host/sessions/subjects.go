package sessions

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
)

// A service's room for sessions and saved outcomes is shared by its clients, and what one of them takes stays taken for
// minutes. So beyond the usual limits there is some more, for the subjects that hold little of it. One subject alone has
// as much as ever, and it takes many to shut out another.

// A Holding is what the sessions of one subject have in a service.
type Holding struct {
	sessions int
	saved    int64
}

// holdings are derived from the sessions, when a service first reaches a limit.
type holdings struct {
	bySubject map[uint32]Holding
	total     Holding
}

func (hs *holdings) add(id ID, sessions int, saved int64) {
	if hs == nil {
		return
	}
	subject := grid.SessionID(id).Subject()
	held := hs.bySubject[subject]
	if hs.bySubject[subject] = (Holding{held.sessions + sessions, held.saved + saved}); held.sessions+sessions == 0 {
		delete(hs.bySubject, subject)
	}
	hs.total = Holding{hs.total.sessions + sessions, hs.total.saved + saved}
}

// Holdings returns what each subject has, and what all have.
func (t *Table) Holdings() (bySubject map[uint32]Holding, total Holding) {
	if t.subjects == nil {
		t.subjects = &holdings{bySubject: map[uint32]Holding{}}
		for id, s := range t.sessions.All {
			t.subjects.add(id, 1, s.saved)
		}
	}
	return t.subjects.bySubject, t.subjects.total
}

func (t *Table) holdingOf(id ID) (held, total Holding) {
	bySubject, total := t.Holdings()
	return bySubject[grid.SessionID(id).Subject()], total
}

// countSaved counts an outcome in (+1) or out (-1) of a session's. One that is put off counts as the small reply that it may become.
func (t *Table) countSaved(id ID, known *Session, o *Outcome, sign int64) {
	bytes := outcomeKeyBytes + len(o.Body)
	if o.Status == Deferred {
		bytes = t.account.Limits.SmallReplyBytes.Get()
	}
	known.saved += sign * int64(bytes)
	t.subjects.add(id, 0, sign*int64(bytes))
}

// minorShare is the part of a service's sessions or outcomes from which a subject is held to the usual limits: one in this many.
const minorShare = 8

// mayAddSession gives the lesser subjects a third more.
func (t *Table) mayAddSession(id ID) bool {
	bytes := t.account.Held(budgets.Sessions)
	if t.account.Allows(bytes, bytes, budgets.SessionBytes) {
		return true
	}
	held, total := t.holdingOf(id)
	return minorShare*held.sessions < total.sessions && t.account.Allows(bytes/4*3, bytes/2, budgets.SessionBytes)
}

// SavesLittle reports whether a session may go beyond the limits on saved outcomes. Those end at twice MaxSavedBytes, and this at three times.
func (t *Table) SavesLittle(id ID) bool {
	held, total := t.holdingOf(id)
	return minorShare*held.saved < total.saved && !t.account.Limits.MaxSavedBytes.Reached(total.saved/3)
}
