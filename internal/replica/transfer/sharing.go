package transfer

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/grid"
	"meridian/internal/replica/budget"
)

// The replicas of a destination share the fetching of a long round. For each stripe they all ask the same one of them, its Passer,
// which a hash of the stripe's first key picks, so they need no agreement. A passer is only a way to the source: a window through one
// is refused, counted and paced like any other. If the passer is silent, slow or wrong, or no longer has the stripe, the source is asked directly.
//
// sharing is what a pull keeps for that.
type sharing struct {
	stripes    uint64        // that it has opened
	earlySince time.Duration // since when passers have told it to wait for its peers, or 0
	bypassing  bool          // a window through a passer has timed out, and no page has come since
	alone      bool          // it has waited in vain, or its source can spare the time
}

// A route is how a window's pages come.
type route struct {
	passed bool
	passer int
	heard  bool          // the passer has answered
	direct bool          // it must not be passed
	slot   uint64        // see fetch
	waited time.Duration // for its pages to come, in all
	held   time.Duration // the part of that in which the passer was waiting for the source
}

// A roster says which replicas of a group are fit for stripes, as senders or as passers. Stripes go to all in turn, so one
// that is down would cost a timeout again and again. So once it is out, it stays out until it has answered a probe in good time.
type roster struct {
	probeAt  [grid.MaxReplicas]time.Duration // or 0 if it is in
	restedAt [grid.MaxReplicas]time.Duration // see page.rest
	usual    time.Duration                   // the wait for a page that is the doing of this group's replicas
}

const (
	// A replica is slow if its pages take so many times as long as usual.
	slowFactor = 3
	// usualStripes is over about how many stripes that is averaged.
	usualStripes = 4
)

// shares reports whether a copy's next stripe is one that its peers are likely to want too, and that it can wait for.
func (p *Puller) shares(l *pull) bool {
	long := l.at.Since == 0 || l.leftBefore[1] >= int64(p.stripeBytes(l))
	troubled := l.needed || l.shunned || l.alone || l.bypassing || l.failures > 0 || p.answerTime(l.Source, l.replica) > 0
	return p.Loopback != nil && p.Sizes(p.Self.Group) >= 3 && p.mayStripe(l) && long && !troubled && !l.refreshing()
}

// findRoute comes before the first fetch of a window, which starts at a key.
func (p *Puller) findRoute(l *pull, w *window, from []byte) {
	if w.passed = false; w.direct || !p.shares(l) {
		return
	}
	// The highest draw wins, so a passer that is out changes no other's stripes.
	stripe, fit, best := xxh3.HashSeed(from, uint64(l.Copy.Move)), 0, uint64(0)
	for i := range p.Sizes(p.Self.Group) {
		if p.isIn(l, grid.NodeID{Group: p.Self.Group, Index: uint16(i)}) {
			if draw := xxh3.HashSeed([]byte{byte(i)}, stripe); draw >= best {
				w.passer, best = i, draw
			}
			fit++
		}
	}
	w.passed = 2*fit > p.Sizes(p.Self.Group)
}

// nextSender returns the replica of the source that is to make a shared stripe: the next in turn, unless another is more rested.
func (p *Puller) nextSender(l *pull) int {
	now, e, best := p.World.Elapsed(), p.end(l.Source), -1
	l.stripes++
	for step := range uint64(p.replicas(l)) {
		i := int((uint64(l.Copy.Move) + l.stripes + step) % uint64(p.replicas(l)))
		if p.isIn(l, grid.NodeID{Group: l.Source, Index: uint16(i)}) && e.avoidedUntil[i] <= now &&
			(best < 0 || max(e.restedAt[i], now) < e.restedAt[best]) {
			best = i
		}
	}
	if best < 0 {
		return l.replica
	}
	return best
}

// sharedRest turns the rest that one sender has asked for into that of its group, which needs none while any sender is rested.
func (p *Puller) sharedRest(l *pull, got page) time.Duration {
	now, e := p.World.Elapsed(), p.end(l.Source)
	rest := min(got.rest, p.longestUsualWait())
	e.restedAt[got.origin.Index] = now + rest
	for i := range p.replicas(l) {
		if e.probeAt[i] == 0 && e.avoidedUntil[i] <= now {
			rest = min(rest, max(e.restedAt[i]-now, 0))
		}
	}
	return rest
}

// isIn probes a replica that is out, if that is due.
func (p *Puller) isIn(l *pull, node grid.NodeID) bool {
	now, at := p.World.Elapsed(), &p.end(node.Group).probeAt[node.Index]
	switch {
	case *at == 0 || now < *at:
	case node == p.Self:
		*at = 0
	default:
		*at = now + p.Limits.FetchTimeout.Get()
		p.World.Send(node, grid.Bulk, (&fetch{nonce: pullersNonce, askedAt: now, move: l.Copy.Move}).frame())
	}
	return *at == 0
}

func (p *Puller) takeProbesAnswer(from grid.NodeID, got page) {
	if r := &p.end(from.Group).roster; got.verdict == willing && !p.isSlow(r, p.lastCameAt-got.askedAt) {
		r.probeAt[from.Index] = 0
	}
}

func (p *Puller) strikeOff(group grid.GroupID, replica int) {
	p.end(group).probeAt[replica] = p.World.Elapsed() + staleIntervals*p.Limits.FetchTimeout.Get()
}

func (p *Puller) isSlow(r *roster, wait time.Duration) bool {
	return wait > slowFactor*r.usual && p.Limits.LagTimeout.Reached(wait)
}

// judge is given a window whose last page has been passed on. Stripes are written in order, so one slow replica would set the speed.
func (p *Puller) judge(l *pull, w *window, origin grid.NodeID) {
	weigh := func(group grid.GroupID, wait time.Duration) (slow bool) {
		r := &p.end(group).roster
		slow = r.usual != 0 && p.isSlow(r, wait)
		wait = min(wait, max(p.longestUsualWait(), 2*r.usual)) // one late stripe may only have met a pause
		r.usual += (max(wait, usualStripes) - r.usual) / usualStripes
		return slow
	}
	pages := time.Duration(w.taken)
	if w.passer != int(p.Self.Index) && weigh(p.Self.Group, (w.waited-w.held)/pages) {
		p.Event("slow passer replaced")
		p.strikeOff(p.Self.Group, w.passer)
	} else if weigh(l.Source, w.held/pages) {
		p.Event("slow sender replaced")
		l.account.SlowSenders++
		p.strikeOff(l.Source, int(origin.Index))
	}
}

// passerRefused takes a verdict that is a passer's own, and reports false for any other. It is the answer to one of a copy's windows.
func (p *Puller) passerRefused(l *pull, w *window, got page) bool {
	now, current := p.World.Elapsed(), w == &l.window
	switch w.heard = true; got.verdict {
	case pending:
	case declined:
		p.strikeOff(p.Self.Group, w.passer)
		p.reopen(l, w, false)
	case tooLate:
		p.Event("stripe missed at its passer")
		p.reopen(l, w, true)
	case tooEarly:
		if p.giveUp(l, w); !current {
			break
		}
		if p.Event("receiver waited for its peers"); l.earlySince == 0 {
			l.earlySince = now
		}
		l.alone, l.dueAt, l.heardAt = l.alone || p.Limits.PeersTimeout.Reached(now-l.earlySince), now+p.Limits.RetryInterval.Use(), now
	default:
		if got.verdict == busy && got.passed {
			p.strikeOff(l.Source, int(got.origin.Index))
		}
		return false
	}
	return true
}

// giveUp closes one of a copy's windows, and those after it.
func (p *Puller) giveUp(l *pull, w *window) {
	if w == &l.window {
		p.closeWindow(l)
	} else {
		p.dropAhead(l, l.placeOf(w))
	}
}

// reopen has the rest of a window's stripe asked for again.
func (p *Puller) reopen(l *pull, w *window, direct bool) {
	if w.taken == 0 && (w == &l.window || len(l.ahead[l.placeOf(w)].pages) == 0) {
		p.charge(l, -w.charged)
		*w = window{warm: w.warm, route: route{direct: direct, slot: w.slot}}
	} else if p.giveUp(l, w); w == &l.window {
		l.direct = direct
	}
}

// passersPatience is how long a passer has for its first answer, which doesn't wait for the source.
func (p *Puller) passersPatience() time.Duration {
	return max(p.Limits.LagTimeout.Get(), slowFactor*p.end(p.Self.Group).usual)
}

// passerSilent is for a window that has timed out. If its passer has answered, either that or the sender may be at fault.
func (p *Puller) passerSilent(l *pull) {
	if p.Event("passer bypassed"); !l.heard {
		p.end(p.Self.Group).probeAt[l.passer] = p.World.Elapsed() + p.Limits.FetchTimeout.Get()
		p.reopen(l, &l.window, false)
		return
	}
	p.strikeOff(p.Self.Group, l.passer)
	p.strikeOff(l.Source, l.replica)
	p.reopen(l, &l.window, true)
	silent := l.replica
	if l.replica, l.turnedAt, l.bypassing = p.counterpart(l), p.World.Elapsed(), true; l.replica == silent {
		p.turn(l)
	}
}

// passerFailed is for a peer whose connection has ended, or that has sent a damaged frame.
func (p *Puller) passerFailed(peer int) {
	p.strikeOff(p.Self.Group, peer)
	for _, l := range p.pulls {
		for _, w := range slices.Backward(l.windows()) { // since those after one may go with it
			if w.passed && w.passer == peer && w.inFlight > 0 {
				p.Event("passer bypassed")
				p.reopen(l, w, false)
			}
		}
	}
}

// passersAreFar reports whether most of this replica's peers are. Fewer are struck off as slow.
func (p *Puller) passersAreFar() bool {
	size, far := p.Sizes(p.Self.Group), 0
	for i := range size {
		if peer := (grid.NodeID{Group: p.Self.Group, Index: uint16(i)}); peer != p.Self && p.Limits.FarPasser.Reached(p.World.RoundTrip(peer)) {
			far++
		}
	}
	return far >= grid.Majority(size)
}

// countPassed is Puller.count's part for a page that a peer has passed on.
func (p *Puller) countPassed(l *pull, w *window, got page) {
	if w.waited, w.held = w.waited+p.lastCameAt-got.askedAt, w.held+got.held; w == &l.window {
		l.earlySince = 0
	}
	// Passing on saves work, but moves what is left of it to the receivers, who have the most to do. So a large copy goes directly once it has its source to itself.
	// So does any whose passers are far, since each stripe waits for two hops.
	if got.sparePercent > 0 && p.class(l) != budget.Relief && !l.alone && (p.Limits.LoneBytes.Reached(l.left()) || p.passersAreFar()) {
		p.Event("lone copy went directly")
		l.alone = true
	}
	if got.Next == nil || bytes.Equal(got.Next, got.end) {
		p.judge(l, w, got.origin)
		p.charge(l, -w.charged) // for pages beyond the end, of which the passer need remember nothing
		w.inFlight, w.charged = 0, 0
	}
}
