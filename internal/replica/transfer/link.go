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

	// These are of the last page, unless that was both quicker and far smaller than the one before.
	took       time.Duration
	bytes      int
	measuredAt time.Duration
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
	k := &p.end(p.senders(l)).link
	return uint64(w.inFlight) < w.taken || k.bytes > 0 && !p.Limits.LagTimeout.Reached(k.took)
}
