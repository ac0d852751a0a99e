package transfer

import (
	"cmp"
	"math"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/budget"
)

// A whole store is fetched at six times the operator's ceiling, or at this rate, since its group is short of a replica.
const (
	catchUpSpeed          = 6
	catchUpBytesPerSecond = 960 << 20
)

// outrun is how many times as fast as its service writes a copy goes at least. Then each round is a quarter of the one before. A slower copy
// spares no caller: it sends the same keys again and again, and leaves the rest to the mirror, which sends them through both logs.
const outrun = 4

// staleIntervals is for how many of its timeouts a puller remembers what it has learnt of a sender.
const staleIntervals = 10

// An end is what a puller knows of a group that sends it pages.
type end struct {
	rests      [budget.Classes]rest
	overloaded bool          // see budget.Grant
	latency    time.Duration // from a fetch to a page, of the last page
	link       link
	roster
	// avoidedUntil is for each replica that has lately given no page. An order's many short copies would each lose that time again.
	avoidedUntil [grid.MaxReplicas]time.Duration
	suspectUntil time.Duration // see Puller.suspect
}

// A rest is what a group's budget has last asked for.
type rest struct{ each, until time.Duration }

func (p *Puller) end(group grid.GroupID) *end {
	if p.ends == nil {
		p.ends = map[grid.GroupID]*end{}
	}
	if p.ends[group] == nil {
		p.ends[group] = new(end)
	}
	return p.ends[group]
}

// class says what a copy's work is charged as, at both ends.
func (p *Puller) class(l *pull) budget.Class {
	switch {
	case l.holdsUpGroup():
		return budget.CatchUp
	case l.Copy.Staged:
		return budget.Staging
	case l.Urgent || p.end(l.Source).overloaded:
		return budget.Relief
	}
	return budget.Order
}

// holdsUpGroup reports whether the receiver's group is short of a replica until the copy is done.
func (l *pull) holdsUpGroup() bool { return l.Copy.Move == 0 || l.needed }

// ownRate returns the bytes a second that a copy has whatever the budgets say, or 0. If it names a rate, it also has no more.
func (p *Puller) ownRate(l *pull) int64 {
	switch {
	case l.BytesPerSecond != 0:
		ceiling := cmp.Or(p.BytesPerSecond, math.MaxInt64>>24)
		return max(l.BytesPerSecond, min(min(l.BytesPerSecond, ceiling)<<l.overruns(), ceiling))
	case l.overruns() > 0 && !l.KeptFresh:
		return max(outrun*l.writeRate, int64(p.PageBytes)<<(firstOverrunShift+l.overruns()))
	case l.Copy.Staged:
		return 0
	}
	return outrun * l.writeRate
}

// firstOverrunShift makes a first page's size a rate that a busy group's budget would hardly give.
const firstOverrunShift = 7

// overruns returns how often a round has had again all that it was expected to have. Each doubles its rate. Every page of a first round
// comes from the newest checkpoint, so that round would never reach the last key of a service that appends faster than its copy goes.
func (l *pull) overruns() int64 {
	return min(max(0, (l.at.Bytes-l.round.began)/max(1, l.round.bytes, l.Copy.Bytes)-1), 20)
}

// heed is given each page of a move that has come.
func (p *Puller) heed(l *pull, got page) {
	source := p.end(l.Source)
	r := &source.rests[p.class(l)]
	r.each = min(max(got.rest, 0), p.longestUsualWait())
	r.until, source.overloaded = max(r.until, got.askedAt+r.each), got.overloaded
}

// charge puts off the next fetch for some bytes that have been asked for. A negative number takes back a charge.
func (p *Puller) charge(l *pull, bytes int64) {
	now, class := p.World.Elapsed(), p.class(l)
	putOff := func(pace *time.Duration, rate int64) {
		if bytes > 0 {
			*pace = max(*pace, now-p.Limits.RetryInterval.Get())
		}
		*pace += timeFor(bytes, rate)
	}
	if rate := p.ownRate(l); rate != 0 {
		putOff(&l.pace, rate)
	}
	if p.BytesPerSecond != 0 && l.BytesPerSecond == 0 {
		putOff(&p.ceilingAt, p.BytesPerSecond)
		if bytes > 0 && class < budget.Staging {
			p.stagingAt = p.ceilingAt + p.Limits.LagTimeout.Get()
		}
	}
	if r := &p.end(l.Source).rests[class]; bytes > 0 { // or a whole window would be asked for at once
		r.until = max(r.until, now+r.each)
	}
	p.Budget.Reserve(now, class, bytes)
}

// spend charges work that began at a time of world.SpareClock.
func (p *Puller) spend(class budget.Class, began time.Duration) {
	p.Budget.Charge(p.World.Elapsed(), class, began, world.SpareClock(p.World))
}

// charge is for a page that a sender has made, and tells its receiver how long to rest.
func (s *Server) charge(class budget.Class, began time.Duration, p *page) {
	if p.verdict != served {
		return
	}
	now, ended := s.World.Elapsed(), world.SpareClock(s.World)
	s.Budget.Charge(now, class, began, ended)
	s.Budget.Reserve(now, class, int64(len(p.Pairs)))
	p.rest, p.overloaded = s.Budget.Rest(now, class, ended-began), s.Budget.Overloaded(now)
}

// nextFetchAt returns when a copy may ask for another page.
func (p *Puller) nextFetchAt(l *pull) time.Duration { return max(l.dueAt, p.pacedUntil(l)) }

// pacedUntil returns when a copy's rate or its groups' budgets allow that.
func (p *Puller) pacedUntil(l *pull) time.Duration {
	switch {
	case l.needed:
		return 0
	case l.BytesPerSecond != 0:
		return l.pace
	}
	class := p.class(l)
	at := p.Budget.DueAt(class)
	if class != budget.Relief { // which goes ahead of its source's calls, since that would refuse some anyway
		at = max(at, p.end(l.Source).rests[class].until)
	}
	if p.ownRate(l) != 0 {
		at = min(at, l.pace)
	}
	if class == budget.Staging {
		at = max(at, p.stagingAt)
	}
	return max(at, p.ceilingAt)
}

// noteWait is told until when, at least, this replica makes a copy wait, and reports whether that changes Status.HeldBack.
// A short wait doesn't count. Nor does that of a copy that every sender has refused since its last page, which may be stuck.
// It takes its caller's reading of the clock, since by a later one a wait until now would be over.
func (p *Puller) noteWait(l *pull, now, until time.Duration) (changed bool) {
	was := l.HeldBack
	waits := until >= now && l.inFlight == 0 && l.turns < p.replicas(l) && l.active() && !l.KeptFresh
	if !waits {
		l.freeAt = now
	}
	l.HeldBack = waits && (was || p.Limits.FetchTimeout.Reached(until-l.freeAt))
	return l.HeldBack != was
}

func timeFor(bytes, bytesPerSecond int64) time.Duration {
	return time.Duration(bytes * int64(time.Second) / bytesPerSecond)
}

// pageSize is how much to ask for. A window's first page is small, so that it comes in time on a new connection. The others
// are larger, since each has a fixed cost at both ends. So is the first, if that is likely to be all: such a copy needs one table, not two.
func (p *Puller) pageSize(l *pull, w *window) int {
	if w.taken == 0 && !w.warm && (l.Until == 0 || l.refusals > 1 || l.Copy.Bytes > int64(p.fullPageBytes(l))) {
		return min(p.PageBytes, p.fullPageBytes(l))
	}
	return p.fullPageBytes(l)
}

// fullPageBytes lets a slow copy take four pages a second, so that it is seen to get on.
func (p *Puller) fullPageBytes(l *pull) int {
	size := min(16*int64(p.PageBytes), maxPageBytes)
	if rate := cmp.Or(l.BytesPerSecond, p.BytesPerSecond); rate != 0 {
		size = min(size, max(rate, min(p.ownRate(l), cmp.Or(p.BytesPerSecond, math.MaxInt64)))/4+1)
	}
	return int(size)
}
