package sessions

import (
	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
)

// A service's room for sessions and saved outcomes is shared by its clients, and what one of them takes stays taken for
// minutes. So beyond the usual limits there is some more, for the subjects that hold little of it. One subject alone has
// as much as ever, and it takes many to shut out another. A tenant can make any number of subjects, so those of one
// that holds much have only half of that further room.

// A Holding is what the sessions of one subject have in a service.
type Holding struct {
	sessions int
	saved    int64
}

// holdings are derived from the sessions, when a service first reaches a limit.
type holdings struct {
	bySubject map[uint32]Holding
	byTenant  map[uint32]Holding
	total     Holding
}

// tenantOf returns a hash of the name of a caller's tenant, or 0 if it has none.
func tenantOf(c *grid.ClientCall) uint32 {
	if name := c.Caller.Tenant(); len(name) > 0 {
		return max(1, uint32(xxh3.Hash(name)))
	}
	return 0
}

func (hs *holdings) add(id ID, tenant uint32, sessions int, saved int64) {
	if hs == nil {
		return
	}
	addTo := func(by map[uint32]Holding, holder uint32) {
		held := by[holder]
		if by[holder] = (Holding{held.sessions + sessions, held.saved + saved}); held.sessions+sessions == 0 {
			delete(by, holder)
		}
	}
	if addTo(hs.bySubject, grid.SessionID(id).Subject()); tenant != 0 {
		addTo(hs.byTenant, tenant)
	}
	hs.total = Holding{hs.total.sessions + sessions, hs.total.saved + saved}
}

// Holdings returns what each subject has, and what all have.
func (t *Table) Holdings() (bySubject map[uint32]Holding, total Holding) {
	if t.subjects == nil {
		t.subjects = &holdings{bySubject: map[uint32]Holding{}, byTenant: map[uint32]Holding{}}
		for id, s := range t.sessions.All {
			t.subjects.add(id, s.tenant, 1, s.saved)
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
	t.subjects.add(id, known.tenant, 0, sign*int64(bytes))
}

// minorShare is the part of a service's sessions or outcomes from which a subject is held to the usual limits: one in this many.
const minorShare = 8

// mayAddSession gives the lesser subjects a third more.
func (t *Table) mayAddSession(id ID, tenant uint32) bool {
	bytes := t.account.Held(budgets.Sessions)
	if t.account.Allows(bytes, bytes, budgets.SessionBytes) {
		return true
	}
	held, total := t.holdingOf(id)
	ofKind, part := bytes/4*3, bytes/2
	if minorShare*t.subjects.byTenant[tenant].sessions >= total.sessions {
		ofKind, part = bytes/8*7, bytes/4*3
	}
	return minorShare*held.sessions < total.sessions && t.account.Allows(ofKind, part, budgets.SessionBytes)
}

// SavesLittle reports whether a session may go beyond the limits on saved outcomes. Those end at twice MaxSavedBytes, and this at three times.
func (t *Table) SavesLittle(id CallID) bool {
	s, _ := t.sessions.Get(t.sessionOf(id))
	return t.savesLittle(id.Session, s.tenant)
}

func (t *Table) savesLittle(id ID, tenant uint32) bool {
	held, total := t.holdingOf(id)
	counted := total.saved / 3
	if minorShare*t.subjects.byTenant[tenant].saved >= total.saved {
		counted = total.saved / 5 * 2
	}
	return minorShare*held.saved < total.saved && !t.account.Limits.MaxSavedBytes.Reached(counted)
}
