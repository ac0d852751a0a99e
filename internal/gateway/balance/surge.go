package balance

import "time"

// A Surge tells from a few looks in quick succession whether more calls come than a group can run. It is much quicker than a Watch,
// so it needs more evidence:
//
//   - The backlog rises to a new peak several times. That of a burst or a pause is there at once, and then shrinks.
//   - The group is hot all the while, and gets more done than usual. One whose machines are slow for a moment gets less done.
//     One that was nearly full already can't do more, so it must only be about as quick as usual.
type Surge struct {
	Peak                 int64   // the most calls that have waited; at first, those from before the surge
	UsualLoad, UsualWork float64 // see SurgeReading

	rises, falls int
}

// A SurgeReading is what one look shows. Its rates are since the first rise.
type SurgeReading struct {
	Backlog int64
	Span    time.Duration // since then
	Load    float64
	Work    float64 // the share of the time that the handlers' fuel is priced at
}

// A Verdict is what a Surge makes of its looks so far.
type Verdict int

const (
	Unsure Verdict = iota // look again
	Passing
	Lasting
)

const (
	// surgeRises is how many new peaks make a surge. A burst can straddle a look, and so make two.
	surgeRises = 4
	// surgeFalls is after how many looks in a row without one it has passed. A slight excess takes longer for each rise, so a look
	// doesn't count if the group is flat out and its backlog still at the peak.
	surgeFalls = 2
	// A new peak is above the last by one in riseShare, and by leastRise calls.
	riseShare, leastRise = 16, 4
	// surgeSpan is the least time that shows the services' loads. Under fewCalls in the backlog, it takes twice as long.
	surgeSpan, fewCalls = 100 * time.Millisecond, 48
	// moreWork is how many times its usual work a group does at least, if calls have filled it.
	moreWork = 1.15
	// asQuick is the least share of its usual work for each unit of load, which varies with the kind of calls.
	asQuick = 0.7
)

// Rising reports whether the backlog has risen at all.
func (s *Surge) Rising() bool { return s.rises > 0 }

// Look takes a reading.
func (s *Surge) Look(r SurgeReading, hot float64) Verdict {
	if r.Backlog < s.Peak+s.Peak/riseShare+leastRise {
		if r.Backlog < s.Peak || r.Load < flatOut {
			s.falls++
		}
		if s.falls >= surgeFalls || r.Span >= pressedFor {
			return Passing
		}
		return Unsure
	}
	s.Peak, s.rises, s.falls = r.Backlog, s.rises+1, 0
	switch {
	case s.rises < surgeRises || r.Span < surgeSpan || r.Backlog < fewCalls && r.Span < 2*surgeSpan:
		return Unsure
	case r.Load > hot && (r.Work >= moreWork*s.UsualWork || r.Work*s.UsualLoad >= asQuick*s.UsualWork*r.Load):
		return Lasting
	}
	return Passing
}
