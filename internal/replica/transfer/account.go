package transfer

import (
	"time"

	"meridian/internal/protocol/grid"
)

// An Account says where some seconds of a large copy have gone at one replica.
type Account struct {
	Move                  grid.MoveID
	Bytes                 int64
	Pages, Rounds         int
	Took                  time.Duration
	Writing               time.Duration // its tables, with the turns that it gave to calls
	Share                 float64       // of this replica's time, that its budget has had for such work, on average over the pages
	SourceRests           int           // the pages after which the source's budget asked for a rest
	Refusals, SlowSenders int

	beganAt time.Duration
}

// book adds a page to its copy's account, once it is written.
func (p *Puller) book(l *pull, got page, writingSince time.Duration) {
	a, now, bytes := &l.account, p.World.Elapsed(), int64(len(got.Pairs))
	if l.KeptFresh {
		*a = Account{}
		return
	} else if a.Move == 0 {
		a.Move, a.beganAt = l.Copy.Move, got.askedAt
	}
	a.Bytes, a.Pages, a.Writing, a.Took = a.Bytes+bytes, a.Pages+1, a.Writing+now-writingSince, now-a.beganAt
	a.Share += (p.Budget.Share(now) - a.Share) / float64(a.Pages)
	if got.Next == nil {
		a.Rounds++
	}
	if got.rest > 0 {
		a.SourceRests++
	}
	if p.Limits.AccountInterval.Reached(a.Took) {
		p.Accounted(*a)
		*a = Account{Move: a.Move, beganAt: now}
	}
}
