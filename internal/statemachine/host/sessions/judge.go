package sessions

import (
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/storage/diskspace"
)

// An Action is what is to be done with one attempt at a client's call.
type Action uint8

const (
	Run          Action = iota // it is its session's next call
	Hold                       // a call with a lower number has yet to run
	Answer                     // it has run, and has this outcome, which may be Deferred
	Dropped                    // it has run, and its outcome's record is gone
	Refuse                     // with the outcome's status
	RefuseForEra               // likewise, and it would fare better with the service's era, which its client is to be told
)

func refuse(status grid.Status) (Action, Outcome) { return Refuse, Outcome{Status: status} }

// Judge takes an attempt at a call. Beside deciding, it drops the outcomes that the client says it has.
func (t *Table) Judge(c *grid.ClientCall) (Action, Outcome) {
	id, borrower := t.recordOf(IDOf(c))
	s, exists := t.sessions.Get(id.Session)
	laterLease := t.enterLease(&s, IDOf(c))
	t.see(c.FirstSent)
	if o, ok := t.overdueOutcome(IDOf(c), c.FirstSent); ok {
		t.env.Note("resend answered from the shelf")
		return Answer, o
	}
	if s.lentToAnother(c.Number, borrower) {
		return refuse(grid.LeaseTaken)
	}
	past, lost := t.tooOld(c), t.mayBeLost(c)
	if c.Era > t.Era() && !past && !lost {
		return RefuseForEra, Outcome{Status: grid.BadStamp, Body: []byte("the service has not issued the call's era: use 0, or one that it has given")}
	}
	if recorded := c.Number <= s.Ran && c.FirstSent <= s.newestStamp; !recorded && past {
		// Only now can the service still say that the call is behind a hole, and has not run. That frees all the calls behind it
		// too. Else each of those might be too old by the time that it is the first, and its client would wait for them all.
		stuck := c.Number > s.Ran+1 && c.Received == c.Number-1 && !lost && !t.mayBeForgotten(c)
		if t.expire(c); stuck {
			return refuse(t.GapStatus(id))
		}
	}
	if exists && !laterLease && c.Received == c.Number && c.FirstSent == 0 { // only an acknowledgement: with no timestamp, it is answered below and never runs
		s = *t.acknowledge(c)
	}
	switch {
	case c.Number <= s.Dropped:
		return Dropped, Outcome{}
	case c.Number <= s.Ran:
		return t.judgeResend(id, c.FirstSent, lost)
	case lost:
		return t.refuseLost(c)
	case t.mayBeForgotten(c):
		if c.FirstSent > 0 && !t.outOfStep(c.FirstSent) {
			return RefuseForEra, Outcome{Status: grid.Expired}
		}
		t.env.Note("expired resend")
		return refuse(grid.Expired)
	case t.outOfStep(c.FirstSent):
		t.env.Note("stamp out of step")
		return refuse(grid.BadStamp)
	case c.Number > s.Ran+1 && c.Received > s.Ran: // its client won't send the missing number again
		return refuse(t.GapStatus(id))
	case c.Number > s.Ran+1:
		return Hold, Outcome{}
	case len(c.Method) == 0 && c.Deadline >= t.env.Wall():
		t.env.Note("call without its body before its deadline")
		return refuse(grid.Busy)
	case exists && laterLease && !t.endEarlierLeases(id.Session):
		return refuse(grid.NoRoomToReply)
	case exists:
		t.acknowledge(c)
	}
	switch {
	case t.full() && !t.savesLittle(id.Session, tenantOf(c)) || !exists && !t.mayAddSession(id.Session, tenantOf(c)):
		return refuse(grid.OverShare)
	case !t.account.DiskAllows(diskspace.ClientCall):
		return refuse(grid.Busy)
	}
	return Run, Outcome{}
}

// HasRun reports whether a session's record covers a call, or may once have. No attempt at such a call can run: the record stays until
// the stamp is too old. It may be asked outside an entry, so it charges nothing.
func (t *Table) HasRun(id CallID, stamp grid.Time) bool {
	s, exists := t.sessions.Get(t.sessionOf(id))
	if exists && id.Number <= s.Ran && stamp <= s.newestStamp {
		return true
	}
	return t.tooOld(&grid.ClientCall{FirstSent: stamp}) && t.MayHaveForgotten(id, stamp)
}

// MayHaveForgotten is forgot for a call with a stamp, and allows for a revival. It charges nothing.
func (t *Table) MayHaveForgotten(id CallID, stamp grid.Time) bool {
	return stamp > 0 && (t.sentBeforeLoss(stamp) || t.head.Forgotten.has(stamp) || stamp <= t.head.Watermarks.newest && stamp <= t.readWatermark(t.sessionOf(id)))
}

func (t *Table) acknowledge(c *grid.ClientCall) *Session {
	id := t.sessionOf(IDOf(c))
	s := t.sessions.Edit(id)
	t.dropOutcomes(id, s, min(c.Received, s.Ran), grid.Never)
	return s
}

func (t *Table) judgeResend(id CallID, stamp grid.Time, lost bool) (Action, Outcome) {
	t.env.Note("resend answered from its record")
	o := readOutcome(t.savedOutcome(id))
	t.account.Charge(budgets.OutcomeWork, len(o.Body)*budgets.WriteByteWork)
	// A call of an earlier session with this name need not have run, and then no watermark covers it.
	apart := t.ttl.OutcomeTTL.Exceeded(o.Stamp.Sub(stamp).Abs())
	if o.Stamp != stamp && stamp != 0 && (apart || lost || t.forgot(id.Session, stamp)) {
		return refuse(grid.Expired)
	}
	t.keepLonger(id.Session, &o)
	return Answer, o
}

// outOfStep reports whether a timestamp is too far from the wall time for its call to run.
func (t *Table) outOfStep(stamp grid.Time) bool {
	wall := t.env.Wall()
	return t.ttl.OutcomeTTL.Exceeded(wall.Sub(stamp)) || t.ttl.MaxStampLead.Exceeded(stamp.Sub(wall))
}

// GapStatus is the refusal of a call that lacks a lower number.
func (t *Table) GapStatus(id CallID) grid.Status {
	if t.sessions.Find(t.sessionOf(id)) != nil {
		return grid.Gap
	}
	return grid.UnknownSession
}

// tooOld reports whether a call may be stopped for ever for its age. After a forward jump, a service can't tell a call from before
// an outage from a fresh one that meets a wrong clock. Its client can, so on that one's word the jump is believed.
func (t *Table) tooOld(c *grid.ClientCall) bool {
	wall := t.env.SettledWall()
	if c.Deadline == grid.Withdrawn {
		wall = t.env.Wall()
	}
	return t.ttl.OutcomeTTL.Exceeded(wall.Sub(c.FirstSent))
}
