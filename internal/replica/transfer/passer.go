package transfer

import (
	"bytes"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica/budget"
)

// A Passer fetches stripes from a move's source for its whole group, so that the source reads and sends each byte once. It is
// a cache in front of the source: the first fetch of a stripe goes on, and the others get the same pages from memory. It takes no
// notice of its own replica's copy, whose puller asks it like any peer (sharing.go).
//
// Nothing depends on a passer. It gives a fetch only pages that the source has made for the same round, and such a page is good
// however old it is. The pairs keep the source's checksum. And it has no timeouts: a receiver that gets nothing asks the source itself.
//
// Receivers that drift apart would each need pages of their own. So one that is some stripes ahead of the majority is told to wait, and
// one that is so far behind it that its stripe has gone is sent to the source. See journal/passing-pages-on.md.
type Passer struct {
	Self     grid.NodeID
	Replicas int
	World    world.World
	Lane     world.Lane
	Limits   *limits.Transfer
	Budget   *budget.Account
	Leading  func() bool
	Loopback func(frame []byte) // sends to this replica
	Event    func(name string)

	mu    sync.Mutex
	inbox []received

	sweeping atomic.Bool // it keeps something

	// On Lane:
	feeds  []*feed // oldest first
	bytes  int     // that they hold
	opened uint64
	fronts map[roundID]front
}

// asMuch is the part of the destination's spare time from which a source counts as having as much.
const asMuch = 0.75

// maxInboxFrames is far more than the receivers' windows allow.
const maxInboxFrames = 4096

type received struct {
	from  grid.NodeID
	frame []byte
}

// A roundID is what two receivers must have in common for one's pages to be of use to the other.
type roundID struct {
	move  grid.MoveID
	since uint64
}

// A front is the start of the last stripe of a round that a majority has had from this passer.
type front struct {
	key    []byte
	usedAt time.Duration
}

// A feed is one window of the passer's at the source, and all the pages that have come of it.
type feed struct {
	round   roundID
	start   []byte
	atLeast uint64 // of its first fetch
	origin  grid.NodeID
	nonce   uint64
	slot    uint64
	latest  fetch  // of any taker
	asked   uint64 // pages
	pages   []page
	ended   bool
	bytes   int
	usedAt  time.Duration
	takers  [grid.MaxReplicas]taker
}

// A taker is one receiver's window on a feed.
type taker struct {
	nonce        uint64 // or 0 if it has none
	sent, wanted uint64
	askedAt      time.Duration // of its last fetch, by its own clock
	heardAt      time.Duration // the same by ours
}

// passFrame asks a passer for pages, and names the replica from which it is to fetch those that it lacks.
func (f *fetch) passFrame(origin grid.NodeID) []byte {
	return f.append(wire.Uint(wire.Uint([]byte{byte(grid.FramePass)}, origin.Group), origin.Index))
}

// IsForPasser reports whether a grid.FramePage answers a fetch of a passer's, and not of a puller's.
func IsForPasser(frame []byte) bool {
	r := wire.Read(frame[1:])
	r.Fixed()
	return r.Fixed()&pullersNonce == 0
}

// Receive takes a peer's grid.FramePass, or a grid.FramePage of which IsForPasser is true, from any goroutine.
func (p *Passer) Receive(from grid.NodeID, frame []byte) {
	p.mu.Lock()
	if len(p.inbox) < maxInboxFrames {
		p.inbox = append(p.inbox, received{from, frame})
	}
	first := len(p.inbox) == 1
	p.mu.Unlock()
	if first {
		p.Lane.Do(p.takeInbox)
	}
}

// takeInbox lets the frames that have come share the lane's wait for its turn.
func (p *Passer) takeInbox() {
	p.mu.Lock()
	inbox := p.inbox
	p.inbox = nil
	p.mu.Unlock()
	for _, m := range inbox {
		if grid.FrameKind(m.frame[0]) == grid.FramePage {
			p.takePage(m.from, m.frame)
			continue
		}
		r := wire.Read(m.frame[1:])
		origin := readNode(&r)
		if f, err := decodeFetch(r.Rest()); err == nil && r.Err() == nil && m.from.Group == p.Self.Group && f.move != 0 && f.nonce != 0 {
			p.takeFetch(int(m.from.Index), origin, f)
		}
	}
}

// Lost says, from any goroutine, that the connection to a replica has ended.
func (p *Passer) Lost(peer grid.NodeID) {
	if !p.sweeping.Load() {
		return
	}
	p.Lane.Do(func() {
		for _, d := range slices.Clone(p.feeds) {
			if d.origin == peer && d.asked > uint64(len(d.pages)) && !d.ended {
				p.drop(d, busy)
			}
		}
	})
}

func (p *Passer) takeFetch(peer int, origin grid.NodeID, f fetch) {
	now := p.World.Elapsed()
	d, refusal := p.feedFor(peer, origin, f)
	if d == nil {
		p.send(peer, &page{verdict: refusal, passed: true, origin: origin, nonce: f.nonce, number: f.first, askedAt: f.askedAt})
		return
	}
	t := &d.takers[peer]
	if t.nonce != f.nonce {
		if *t = (taker{nonce: f.nonce}); len(d.pages) == 0 {
			p.send(peer, &page{verdict: pending, passed: true, origin: origin, nonce: f.nonce, askedAt: f.askedAt})
		}
	}
	if f.askedAt >= t.askedAt {
		t.askedAt, t.heardAt = f.askedAt, now
	}
	t.wanted, d.latest, d.usedAt = max(t.wanted, f.first+f.pages), f, now
	d.latest.from, d.latest.end = nil, nil
	p.forward(d)
	p.serve(d)
}

// feedFor finds or opens the feed from which a fetch is to be answered, or says why there is none.
func (p *Passer) feedFor(peer int, origin grid.NodeID, f fetch) (*feed, verdict) {
	round := roundID{f.move, f.since}
	front, hasFront := p.fronts[round]
	var same *feed
	lead := 0 // the stripes that this receiver has asked for, and the majority hasn't reached
	for _, d := range p.feeds {
		switch {
		case d.takers[peer].nonce == f.nonce:
			return d, served
		case d.round != round:
		case bytes.Equal(d.start, f.from) && d.atLeast == f.atLeast:
			same = d
		case d.takers[peer].nonce != 0 && (!hasFront || bytes.Compare(d.start, front.key) > 0):
			lead++
		}
	}
	switch {
	case f.first != 0:
		return nil, tooLate
	case same != nil && len(f.from) == 0 && same.takers[peer].sent > 0: // it begins the round again, to get a newer one
		return nil, tooLate
	case same != nil:
		return same, served
	case p.Leading():
		return nil, declined
	case hasFront && bytes.Compare(f.from, front.key) <= 0:
		return nil, tooLate
	case p.Limits.LeadStripes.Reached(lead):
		return nil, tooEarly
	}
	p.opened++
	d := &feed{
		round: round, start: bytes.Clone(f.from), atLeast: f.atLeast, origin: origin,
		nonce: p.World.Random() &^ pullersNonce, slot: slots + p.opened%slots,
	}
	if p.feeds = append(p.feeds, d); !p.sweeping.Swap(true) {
		p.Lane.After(p.Limits.KeepPassedTime.Get(), p.sweep)
	}
	return d, served
}

// forward asks the source for the pages that any taker wants, so the quickest of them sets the pace.
func (p *Passer) forward(d *feed) {
	wanted := d.asked
	for _, t := range d.takers {
		wanted = max(wanted, t.wanted)
	}
	if wanted == d.asked || d.ended || d.asked > 0 && len(d.pages) == 0 { // a second fetch must name the stripe's end
		return
	}
	f := d.latest
	f.nonce, f.slot, f.askedAt, f.from = d.nonce, d.slot, p.World.Elapsed(), d.start
	if f.first = uint64(len(d.pages)); f.first > 0 {
		f.from, f.end, f.stripeBytes = d.pages[f.first-1].Next, d.pages[0].end, 0
	}
	f.pages = min(wanted-f.first, maxPages)
	d.asked = f.first + f.pages
	p.World.Send(d.origin, grid.Bulk, f.frame())
}

func (p *Passer) takePage(from grid.NodeID, frame []byte) {
	got, err := decodePage(frame[1:])
	i := slices.IndexFunc(p.feeds, func(d *feed) bool { return d.nonce == got.nonce && d.origin == from })
	if err != nil || i < 0 || got.number < uint64(len(p.feeds[i].pages)) {
		return
	}
	d, now := p.feeds[i], p.World.Elapsed()
	switch {
	case got.verdict != served:
		p.drop(d, got.verdict)
		return
	case got.number > uint64(len(d.pages)): // one is missing
		p.drop(d, tooLate)
		return
	}
	if float64(got.sparePercent) < 100*asMuch*p.Budget.Share(now) { // judged here, so that all takers come to the same end
		got.sparePercent = 0
	}
	got.memory, got.askedAt, d.usedAt = frame, now, now
	d.pages, d.ended = append(d.pages, got), got.Next == nil || bytes.Equal(got.Next, got.end)
	d.bytes, p.bytes = d.bytes+cap(frame), p.bytes+cap(frame)
	p.forward(d)
	p.serve(d)
	for len(p.feeds) > 0 && p.Limits.PassedBytes.Exceeded(int64(p.bytes)) {
		p.drop(p.feeds[0], tooLate)
	}
}

// serve sends the takers what they want and the feed has, and lets go of the feed once the whole group has all of it.
func (p *Passer) serve(d *feed) {
	began, sentBytes, begun, finished := world.SpareClock(p.World), 0, 0, 0
	for peer := range d.takers {
		t := &d.takers[peer]
		for ; t.sent < min(t.wanted, uint64(len(d.pages))); t.sent++ {
			world.GiveTurn(p.World)
			out := d.pages[t.sent]
			cameAt := out.askedAt
			out.rest, out.held = max(0, out.rest-(p.World.Elapsed()-cameAt)), max(0, cameAt-t.heardAt)
			out.passed, out.origin, out.nonce, out.askedAt = true, d.origin, t.nonce, t.askedAt
			if p.send(peer, &out); peer != int(p.Self.Index) {
				sentBytes += len(out.Pairs)
			}
		}
		if t.sent > 0 {
			begun++
		}
		if d.ended && t.sent == uint64(len(d.pages)) {
			finished++
		}
	}
	now := p.World.Elapsed()
	if sentBytes > 0 {
		p.Event("page passed on")
		p.Budget.Charge(now, d.latest.class, began, world.SpareClock(p.World))
		p.Budget.Reserve(now, d.latest.class, int64(sentBytes))
	}
	if f, known := p.fronts[d.round]; begun >= grid.Majority(p.Replicas) && (!known || bytes.Compare(d.start, f.key) >= 0) {
		if p.fronts == nil {
			p.fronts = map[roundID]front{}
		}
		p.fronts[d.round] = front{d.start, now}
	}
	if finished == p.Replicas {
		p.drop(d, tooLate)
	}
}

func (p *Passer) send(peer int, out *page) {
	if peer == int(p.Self.Index) {
		p.Loopback(out.frame())
	} else {
		p.World.Send(grid.NodeID{Group: p.Self.Group, Index: uint16(peer)}, grid.Bulk, out.frame())
	}
}

// drop forgets a feed, and gives a verdict to the takers that are waiting for it.
func (p *Passer) drop(d *feed, v verdict) {
	for peer, t := range d.takers {
		if t.sent < t.wanted && !(d.ended && t.sent == uint64(len(d.pages))) {
			out := page{verdict: v, passed: true, origin: d.origin, nonce: t.nonce, number: t.sent, askedAt: t.askedAt, from: d.start}
			if t.sent > 0 {
				out.from = d.pages[t.sent-1].Next
			}
			p.send(peer, &out)
		}
	}
	for _, kept := range d.pages {
		world.Release(p.World, kept.memory)
	}
	p.feeds, p.bytes = slices.DeleteFunc(p.feeds, func(other *feed) bool { return other == d }), p.bytes-d.bytes
}

// sweep runs now and then for as long as anything is kept. A receiver doesn't say when it gives up a stripe.
func (p *Passer) sweep() {
	now, keep := p.World.Elapsed(), &p.Limits.KeepPassedTime
	for _, d := range slices.Clone(p.feeds) {
		if keep.Reached(now - d.usedAt) {
			p.drop(d, tooLate)
		}
	}
	maps.DeleteFunc(p.fronts, func(_ roundID, f front) bool { return now-f.usedAt >= keep.Get() })
	if p.sweeping.Store(len(p.feeds)+len(p.fronts) > 0); p.sweeping.Load() {
		p.Lane.After(keep.Get(), p.sweep)
	}
}
