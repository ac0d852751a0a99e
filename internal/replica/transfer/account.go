package transfer

import (
	"math"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// An Account says where some seconds of a large copy have gone at one replica. The time that is neither Paced nor Writing, it has waited for its senders.
type Account struct {
	Move          grid.MoveID
	Bytes         int64
	Pages, Rounds int
	Took          time.Duration
	Paced         time.Duration // what its rate alone would have made that
	Writing       time.Duration // its tables, with the turns that it gave to calls
	// The pages that came while the callers at either end were delayed.
	SourceDelayed, DestinationDelayed int
	Refusals, SlowSenders             int

	beganAt time.Duration
}

// accountIntervals is after how many RateIntervals an account is closed.
const accountIntervals = 50

// book adds a page to its copy's account, once it is written.
func (p *Puller) book(l *pull, got page, writingSince time.Duration) {
	a, now, bytes, rate := &l.account, p.World.Elapsed(), int64(len(got.Pairs)), int64(math.MaxInt64)
	if l.KeptFresh {
		*a = Account{}
		return
	} else if a.Move == 0 {
		a.Move, a.beganAt = l.Copy.Move, got.askedAt
	}
	for _, r := range p.paces(l) {
		rate = min(rate, r)
	}
	a.Bytes, a.Pages, a.Paced, a.Writing, a.Took = a.Bytes+bytes, a.Pages+1, a.Paced+timeFor(bytes, rate), a.Writing+now-writingSince, now-a.beganAt
	if got.Next == nil {
		a.Rounds++
	}
	if got.strain != control.Strain_CALM {
		a.SourceDelayed++
	}
	if p.Strain.get(p.Limits, now) != control.Strain_CALM {
		a.DestinationDelayed++
	}
	if p.Limits.RateInterval.Reached(a.Took / accountIntervals) {
		p.Accounted(*a)
		*a = Account{Move: a.Move, beganAt: now}
	}
}
