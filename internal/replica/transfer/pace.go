package transfer

import (
	"cmp"
	"iter"
	"math"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A whole store is fetched at six times the operator's ceiling, or at this rate, since its group is short of a replica.
const (
	catchUpSpeed          = 6
	catchUpBytesPerSecond = 960 << 20
)

// outrun is how many times as fast as its service writes a copy goes at least. Then each round is a quarter of the one before. A slower copy
// spares no caller: it sends the same keys again and again, and leaves the rest to the mirror, which sends them through both logs.
const outrun = 4

// An end is what a puller knows of a group at either end of its copies.
type end struct {
	rate    Rate
	pace    time.Duration // when the copies that follow that rate may fetch again
	strain  control.Strain
	latency time.Duration // from a fetch to a page, of the last page
	link    link
	// avoidedUntil is for each replica that has lately given no page. An order's many short copies would each lose that time again.
	avoidedUntil [grid.MaxReplicas]time.Duration
}

func (p *Puller) end(group grid.GroupID) *end {
	if p.ends == nil {
		p.ends = map[grid.GroupID]*end{}
	}
	if p.ends[group] == nil {
		p.ends[group] = new(end)
	}
	return p.ends[group]
}

// relieves reports whether a copy goes ahead of its source's calls, of which that would refuse some anyway.
func (p *Puller) relieves(l *pull) bool {
	return l.Urgent || !l.Copy.Staged && p.end(l.Source).strain == control.Strain_OVERLOADED
}

// urgent reports whether a copy does callers more harm by lasting than by taking a share of its senders' cores. It takes only
// idle time of a receiver's few cores all the same: a destination that has none is no relief.
func (p *Puller) urgent(l *pull) bool { return l.holdsUpGroup() || l.Until != 0 || p.relieves(l) }

// holdsUpGroup reports whether the receiver's group is short of a replica until the copy is done.
func (l *pull) holdsUpGroup() bool { return l.Copy.Move == 0 || l.needed }

// paces yields each rate that a copy follows, with where the time is kept before which it asks for no more.
func (p *Puller) paces(l *pull) iter.Seq2[*time.Duration, int64] {
	return func(yield func(*time.Duration, int64) bool) {
		if l.BytesPerSecond != 0 {
			yield(&l.pace, max(l.BytesPerSecond, p.hastened(l, l.BytesPerSecond)))
			return
		}
		least := int64(0)
		if !l.Copy.Staged {
			least = outrun * l.writeRate
		}
		if p.urgent(l) { // the destination's waits also rise with each service that arrives, which a slower copy doesn't mend
			least = max(least, urgentRate*p.Limits.MinBytesPerSecond.Get())
		}
		follow := func(e *end) bool {
			return yield(&e.pace, p.hastened(l, max(least, e.rate.BytesPerSecond(p.Limits, p.World.Elapsed()))))
		}
		if follow(p.end(p.Self.Group)) && !p.relieves(l) {
			follow(p.end(l.Source))
		}
	}
}

// hastened doubles a rate, up to the operator's ceiling, each time that a round has had again all that it was expected to have. Each page of a first
// round comes from the newest checkpoint, so that round would never reach the last key of a service that appends faster than its copy goes.
func (p *Puller) hastened(l *pull, rate int64) int64 {
	ceiling := cmp.Or(p.BytesPerSecond, math.MaxInt64>>24)
	overruns := min(max(0, (l.at.Bytes-l.round.began)/max(1, l.round.bytes, l.Copy.Bytes)-1), 24)
	return min(min(rate, ceiling)<<overruns, ceiling)
}

// adjustRates is given each page of a move that has come.
func (p *Puller) adjustRates(l *pull, got page) {
	now, bytes, source := p.World.Elapsed(), int64(len(got.Pairs)), p.end(l.Source)
	source.strain = got.strain
	source.rate.Add(p.Limits, now, bytes, got.strain != control.Strain_CALM)
	p.end(p.Self.Group).rate.Add(p.Limits, now, bytes, p.Strain.get(p.Limits, now) != control.Strain_CALM)
}

// charge puts off the next fetch by the time that some bytes take. A negative number takes back a charge.
func (p *Puller) charge(l *pull, bytes int64) {
	for pace, rate := range p.paces(l) {
		if bytes > 0 {
			*pace = max(*pace, p.World.Elapsed()-p.Limits.RetryInterval.Get())
		}
		*pace += timeFor(bytes, rate)
	}
}

// nextFetchAt returns when a copy may ask for another page.
func (p *Puller) nextFetchAt(l *pull) time.Duration { return max(l.dueAt, p.pacedUntil(l)) }

// pacedUntil returns when a copy's rates allow that.
func (p *Puller) pacedUntil(l *pull) (at time.Duration) {
	for pace := range p.paces(l) {
		if !l.needed {
			at = max(at, *pace)
		}
	}
	return at
}

// noteWait is told until when, at least, this replica makes a copy wait, and reports whether that changes Status.HeldBack.
// A short wait doesn't count. Nor does that of a copy that every sender has refused since its last page, which may be stuck.
// It takes its caller's reading of the clock, since by a later one a wait until now would be over.
func (p *Puller) noteWait(l *pull, now, until time.Duration) (changed bool) {
	was := l.HeldBack
	waits := until >= now && l.inFlight == 0 && l.turns < p.Replicas && l.active() && !l.KeptFresh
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
	for _, rate := range p.paces(l) {
		size = min(size, rate/4+1)
	}
	return int(size)
}
