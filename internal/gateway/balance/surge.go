package balance

import "time"

// A Surge tells from a few looks in quick succession whether more calls come than a group can run. It is much quicker than a Watch,
// so it needs more evidence:
//
//   - The backlog rises to a new peak several times. That of a burst or a pause is there at once, and then shrinks.
//   - The group is hot all the while, and gets more done than usual. One whose machines are slow for a moment gets less done.
type Surge struct {
	Peak      int64   // the most calls that have waited; at first, those from before the surge
	UsualWork float64 // see SurgeReading.Work

	rises, misses int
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
	// surgeMisses is after how many looks in a row without one it has passed.
	surgeMisses = 2
	// A new peak is above the last by one in riseShare, and by leastRise calls.
	riseShare, leastRise = 16, 4
	// surgeSpan is the least time that shows the services' loads.
	surgeSpan = 100 * time.Millisecond
	// moreWork is how many times its usual work a group does at least, if calls have filled it.
	moreWork = 1.15
)

// Rising reports whether the backlog has risen at all.
func (s *Surge) Rising() bool { return s.rises > 0 }

// Look takes a reading.
func (s *Surge) Look(r SurgeReading, hot float64) Verdict {
	if r.Backlog < s.Peak+s.Peak/riseShare+leastRise {
		if s.misses++; s.misses >= surgeMisses {
			return Passing
		}
		return Unsure
	}
	s.Peak, s.rises, s.misses = r.Backlog, s.rises+1, 0
	switch {
	case s.rises < surgeRises || r.Span < surgeSpan:
		return Unsure
	case r.Load > hot && r.Work >= moreWork*s.UsualWork:
		return Lasting
	}
	return Passing
}
