package router

import (
	"maps"
	"time"
)

// Old work is not refused to shorten a queue, since its session would stand still. That is a resend in doubt, or a call that comes out
// of order. But only its client says so, and a hostile one can say it of every call. So such a claim buys no more than any new flood
// gets: it may lengthen a queue to DelayTolerance. If a claimed call would wait longer in an overload, its subject has overdrawn.
// Until OverloadMemory after that wait, it has only one claim at a time, and its other calls are judged as new ones, or wait (parked.go).
//
// Their refusal is as true as any: it speaks of one attempt, and leaves a call in doubt. See journal/bugs/H550-every-call-claims-to-be-old.md.

// claims has the subjects that have calls open on a claim, or have overdrawn.
type claims map[uint32]*claimant

type claimant struct {
	open           int
	overdrawnUntil time.Duration
}

func (cs claims) of(subject uint32) *claimant {
	if cs[subject] == nil {
		cs[subject] = new(claimant)
	}
	return cs[subject]
}

// honours reports whether a subject's next claim counts.
func (cs claims) honours(subject uint32, now time.Duration) bool {
	return !cs.overdrawn(subject, now) || cs[subject].open == 0
}

func (cs claims) overdrawn(subject uint32, now time.Duration) bool {
	c := cs[subject]
	return c != nil && now < c.overdrawnUntil
}

func (cs claims) forgetSettled(now time.Duration) {
	maps.DeleteFunc(cs, func(_ uint32, c *claimant) bool { return c.open == 0 && now >= c.overdrawnUntil })
}

// claim counts a call as old work until it ends.
func (t *tracker) claim(c *call) {
	if c.claimant == nil {
		c.claimant = t.claims.of(c.session.Subject())
		c.claimant.open++
	}
}

// chargeClaim takes how long a call is expected to wait in a queue.
func (t *tracker) chargeClaim(c *call, q *groupQueue, wait time.Duration) {
	if c.claimant != nil && (q.overloaded() || c.service.shedding) && t.limits.DelayTolerance.Exceeded(wait) {
		c.claimant.overdrawnUntil = max(c.claimant.overdrawnUntil, t.now+wait+t.limits.OverloadMemory.Get())
	}
}
