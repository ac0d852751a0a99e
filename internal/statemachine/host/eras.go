package host

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
)

// Stamps alone can't tell a fresh call from the resend of a forgotten one: if clocks were ahead, the true time comes to stamps that
// have been used already. An era can. It counts the seconds of the service's clock, which is a replicated counter that never goes
// back and moves with the service. Each outcome tells a client the era, and the client puts that in the identities of its next calls.
//
// A call with a recent era passes the marks and the forgotten stamps of clients.go. It still can't run twice:
//
//  1. Every attempt at a call has the same era.
//  2. A call runs only once its era has begun. So session.latest is no earlier than the beginning of the era of any call that has run.
//  3. A session's record stays until SessionTTL after that, by the same clock. An era is recent only until SessionTTL after its
//     beginning. So a recent era is above that of every call of every forgotten session.
//  4. So if a call with a recent era has run, its session's record is there, and stops it. Any other call is judged by its stamp.
//
// This holds however fast or slowly the clock runs, and whoever has issued the era: one from the service that this one was exported from is
// either refused by 2, or as good as the service's own. Records that were stored before there were eras need no change.
//
// Expired also promises that a call which has not run never will. A call may be told that for its age while its era is still recent,
// since the clock stands still in an outage. expiredCalls covers those.

const eraLength = grid.Time(time.Second)

// era is never 0.
func (s *service) era() grid.Era { return grid.Era(s.clock/eraLength) + 1 }

// recent reports whether an era has begun, and the service has forgotten no session that has had a call run since.
// A stand-in has lost the records of its sessions, so it takes no era for recent.
func (s *service) recent(era grid.Era) bool {
	return era != 0 && era <= s.era() && !s.standIn && s.clock.Sub(grid.Time(era-1)*eraLength) < s.shard.env.Limits.Client.SessionTTL.Get()
}

// expiredCalls has the highest era and the highest stamp of the calls that have expired for their age, and whose eras are still recent.
// A fresh call is above one of the two.
type expiredCalls struct {
	era   grid.Era
	stamp grid.Time
}

// append ends a head. Most heads have none, and so stay as they were before there were eras.
func (e expiredCalls) append(b []byte) []byte {
	if e.era == 0 {
		return b
	}
	return wire.Uint(wire.Uint(b, e.era), e.stamp)
}

func readExpiredCalls(r *wire.Reader) expiredCalls {
	if !r.More() {
		return expiredCalls{}
	}
	return expiredCalls{grid.Era(r.Uint()), grid.Time(r.Uint())}
}

// expire keeps a call that is too old from ever running, even if the wall time goes back.
func (s *service) expire(c *grid.ClientCall) {
	if s.forget(sessionID(c.Session), c.FirstSent); !s.recent(c.Era) {
		return
	}
	if !s.recent(s.expired.era) {
		s.expired = expiredCalls{}
	}
	s.expired = expiredCalls{max(s.expired.era, c.Era), max(s.expired.stamp, c.FirstSent)}
}

// mayBeForgotten reports whether a call may have run or expired, and left no record.
func (s *service) mayBeForgotten(c *grid.ClientCall) bool {
	if s.shard.env.BeforeRestore(c.FirstSent) {
		return true
	}
	if !s.forgot(sessionID(c.Session), c.FirstSent) {
		return false
	}
	if c.FirstSent <= 0 || !s.recent(c.Era) || c.Era <= s.expired.era && c.FirstSent <= s.expired.stamp {
		return true
	}
	s.shard.env.Note("call known to be fresh by its era")
	return false
}

// refuseForEra turns away a call that would fare better with the service's era, and tells its client that era.
func (w *shard) refuseForEra(s *service, c *grid.ClientCall, status grid.Status) {
	w.env.Note("call refused for its era")
	a := w.answerToAttempt(s, c, status)
	if a.Era = s.era(); status == grid.BadStamp {
		a.Body = []byte("the service has not issued the call's era: use 0, or one that it has given")
	}
	w.tell(c.Gateway, &a)
}
