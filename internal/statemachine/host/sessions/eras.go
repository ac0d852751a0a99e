package sessions

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// Stamps alone can't tell a fresh call from the resend of a forgotten one: if clocks were ahead, the true time comes to stamps that
// have been used already. An era can. It counts the seconds of the service's clock, which is a replicated counter that never goes
// back and moves with the service. Each outcome tells a client the era, and the client puts that in the identities of its next calls.
//
// A call with a recent era passes the watermarks and the forgotten timestamps. It still can't run twice:
//
//  1. Every attempt at a call has the same era.
//  2. A call runs only once its era has begun. So Session.latest is no earlier than the beginning of the era of any call that has run.
//  3. A session's record stays until SessionTTL after that, by the same clock. An era is recent only until SessionTTL after its
//     beginning. So a recent era is above that of every call of every forgotten session.
//  4. So if a call with a recent era has run, its session's record is there, and stops it. Any other call is judged by its stamp.
//
// This holds however fast or slowly the clock runs, and whoever has issued the era: one from the service that this one was exported from is
// either refused by 2, or as good as the service's own. Records that were stored before there were eras need no change.
//
// Expired also promises that a call which has not run never will. A call may be told that for its age while its era is still recent,
// since the clock stands still in an outage. ExpiredCalls covers those.

const eraLength = grid.Time(time.Second)

// Era returns the service's era, which is never 0.
func (t *Table) Era() grid.Era { return t.EraAt(t.service.Clock()) }

// EraAt returns the era that the service has when its clock shows this.
func (t *Table) EraAt(clock grid.Time) grid.Era {
	return t.series().Era(uint64(clock/eraLength) + 1)
}

// recent reports whether an era has begun, and the service has forgotten no session that has had a call run since.
func (t *Table) recent(era grid.Era) bool {
	begun := era.Series() == t.series() && era.Count() != 0 && era <= t.Era()
	return begun && t.service.Clock().Sub(grid.Time(era.Count()-1)*eraLength) < t.ttl.SessionTTL.Get()
}

// ExpiredCalls covers the calls that have expired for their age, and whose eras are still recent. Those from before the wall
// time went back are kept apart. Else each later one would keep their stamps, which fresh calls now have, refused for longer.
type ExpiredCalls struct{ latest, beforeJump ceiling }

// A ceiling is the highest era and the highest stamp of some calls. A fresh call is above one of the two.
type ceiling struct {
	era   grid.Era
	stamp grid.Time
}

func (e ceiling) covers(c *grid.ClientCall) bool {
	return c.Era.Series() == e.era.Series() && c.Era <= e.era && c.FirstSent <= e.stamp
}

func (e ceiling) with(other ceiling) ceiling {
	return ceiling{max(e.era, other.era), max(e.stamp, other.stamp)}
}

// Append ends a head. Most heads have none, and so stay as they were before there were eras.
func (e ExpiredCalls) Append(b []byte) []byte {
	for _, c := range [...]ceiling{e.latest, e.beforeJump} {
		if c.era != 0 {
			b = wire.Uint(wire.Uint(b, c.era), c.stamp)
		}
	}
	return b
}

// ReadExpiredCalls reads what Append wrote.
func ReadExpiredCalls(r *wire.Reader) (e ExpiredCalls) {
	for _, c := range [...]*ceiling{&e.latest, &e.beforeJump} {
		if r.More() {
			*c = ceiling{grid.Era(r.Uint()), grid.Time(r.Uint())}
		}
	}
	return e
}

// expire keeps a call that is too old from ever running, even if the wall time goes back.
func (t *Table) expire(c *grid.ClientCall) {
	if t.forget(t.sessionOf(IDOf(c)), c.FirstSent); !t.recent(c.Era) {
		return
	}
	e := &t.head.Expired
	for _, old := range [...]*ceiling{&e.latest, &e.beforeJump} {
		if !t.recent(old.era) {
			*old = ceiling{}
		}
	}
	if !t.ttl.OutcomeTTL.Exceeded(t.env.Wall().Sub(e.latest.stamp)) {
		e.latest, e.beforeJump = ceiling{}, e.beforeJump.with(e.latest)
	}
	e.latest = e.latest.with(ceiling{c.Era, c.FirstSent})
}

// mayBeForgotten reports whether a call may have run or expired, and left no record.
func (t *Table) mayBeForgotten(c *grid.ClientCall) bool {
	if !t.forgot(t.sessionOf(IDOf(c)), c.FirstSent) {
		return false
	}
	if c.FirstSent <= 0 || !t.recent(c.Era) || t.head.Expired.latest.covers(c) || t.head.Expired.beforeJump.covers(c) {
		return true
	}
	t.env.Note("call known to be fresh by its era")
	return false
}
