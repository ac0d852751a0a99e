package transfer

import (
	"time"

	"meridian/internal/protocol/grid"
)

// A page that is given up is still sent, and the next fetch waits behind it. On a slow link that would feed on itself. So
//
//   - a window isn't silent while pages that were asked for before its own keep coming from its sender;
//   - it waits for as long as a large page has lately had the link to itself, whether or not that one was taken; and
//   - it opens all at once only if the link is known to be fast. Otherwise it doubles with each round trip.

// A link is what a puller has measured of the way from one group.
type link struct {
	arrivedAt [grid.MaxReplicas]time.Duration // the last page from each replica
	slow      [grid.MaxReplicas]slowAnswer

	// These are of the last page, unless that was both quicker and far smaller than the one before.
	took       time.Duration
	bytes      int
	measuredAt time.Duration
}

// A slowAnswer is how long a sender has lately taken over a fetch, if the usual timeouts leave too little room for that. It is kept
// for each sender, so that a dead one is still given up soon.
type slowAnswer struct{ took, at time.Duration }

// answerTime returns that time, or 0 if there is no recent figure.
func (p *Puller) answerTime(group grid.GroupID, sender int) time.Duration {
	a := p.end(group).link.slow[sender]
	if p.World.Elapsed()-a.at > 2*p.Limits.ImageLease.Get() {
		return 0
	}
	return min(a.took, p.Limits.ImageLease.Get())
}

// slowSendersGrace is how much longer such a sender has to come by a page. That may take it several steps, and by its next turn its image would have lapsed.
func (p *Puller) slowSendersGrace(l *pull, sender int) time.Duration {
	return staleIntervals * p.answerTime(p.senders(l), sender)
}

// imageGrace is how much longer a half-read image waits for such a sender, which may be dead. Only a series of slow answers earns
// that: the first may have met a pause, and a sender that has its image needs but one step for a page.
func (p *Puller) imageGrace(l *pull, sender int) time.Duration {
	return max(0, p.slowSendersGrace(l, sender)-staleIntervals*p.longestUsualWait())
}

// noteAnswer is given every answer. Refusals count too, since a sender may have to give several before its first page.
func (p *Puller) noteAnswer(from grid.NodeID, got page) {
	now, before := p.World.Elapsed(), p.answerTime(from.Group, int(from.Index))
	// A late answer may only have met a pause, and so may all that come with it.
	growth := min(before, now-p.end(from.Group).link.slow[from.Index].at)
	took := max(before*3/4, min(now-got.askedAt, max(p.longestUsualWait(), before+growth)))
	if took <= p.longestUsualWait()/2 {
		took = 0
	}
	p.end(from.Group).link.slow[from.Index] = slowAnswer{took, now}
}

// pageTime returns how long a page takes once it is its turn, or 0 if there is no recent figure.
func (p *Puller) pageTime(k *link) time.Duration {
	if p.World.Elapsed()-k.measuredAt > max(p.Limits.ImageTimeout.Get(), 4*k.took) {
		return 0
	}
	return min(k.took, p.Limits.ImageLease.Get()/2)
}

// noteArrival is given every page that is served.
func (p *Puller) noteArrival(from grid.NodeID, got page) {
	now, k := p.World.Elapsed(), &p.end(from.Group).link
	took := now - max(got.askedAt+p.World.RoundTrip(from), k.arrivedAt[from.Index])
	if k.arrivedAt[from.Index] = now; len(got.Pairs) < p.PageBytes/2 {
		return // its time says nothing of the link's speed
	}
	if took >= p.pageTime(k) || len(got.Pairs) >= k.bytes/2 {
		took = min(took, max(p.longestUsualWait(), 2*p.pageTime(k))) // one late page may only have met a pause
		k.took, k.bytes, k.measuredAt = took, len(got.Pairs), now
	}
	for _, l := range p.pulls {
		if p.senders(l) == from.Group && l.inFlight > 0 && l.replica == int(from.Index) && got.nonce != l.nonce && got.askedAt <= l.askedAt {
			l.silentSince, l.heardAt = now, now
		}
	}
}

// linkHasRoom reports whether a window that has had a page may ask for one more than it has in flight.
func (p *Puller) linkHasRoom(l *pull, w *window) bool {
	k, ahead := &p.end(p.senders(l)).link, p.Limits.PagesAhead.Get()
	if w.passed && int(w.taken)+w.inFlight > ahead && w.inFlight > ahead/3 { // its stripe has probably been asked for to the end
		return false
	}
	return uint64(w.inFlight) < w.taken || k.bytes > 0 && !p.Limits.LagTimeout.Reached(k.took)
}
