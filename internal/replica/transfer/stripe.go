package transfer

import (
	"bytes"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
)

// One link between two machines is often slower than either machine, so a long round is fetched from two
// replicas of the source at once. The round is divided into stripes of a few MiB, and each stripe is one window. Only a sender
// can tell where a stripe should end, so it says that with the stripe's first page. The receiver then asks a second
// replica for the stripe that starts there, and keeps its pages in memory until their turn comes.
// A sender that has just finished a stripe is asked for all of its next at once. A first page by itself would cost each stripe a round trip.
//
// So the pages are still written in order, with one record of progress. No data depends on the second stripe: when it
// is given up, its keys are asked for again. But a second sender that dies can cost a timeout. See journal/two-senders.md.
//
// A nextStripe is that second one, or any that follows it.
type nextStripe struct {
	window
	sender int
	pages  []page
	next   []byte // the key at which the next page starts
}

// mayStripe reports whether a copy may have a second sender. One that is held back or in trouble has no use for it.
func (p *Puller) mayStripe(l *pull) bool {
	return l.Copy.Move != 0 && !l.borrowing && l.BytesPerSecond == 0 && l.refusals < p.replicas(l)-1 &&
		l.Discarded == 0 && p.World.Elapsed() >= p.end(l.Source).suspectUntil
}

// suspectIntervals is for how many of its timeouts a puller remembers that a copy from a source was wrong.
const suspectIntervals = 600

// suspect gives each copy from a source one sender for a while, and so no passer. A wrong sender then spoils only a minority of a move's
// copies. Otherwise each move of a long order would make the whole destination replay its log.
func (p *Puller) suspect(source grid.GroupID) {
	p.end(source).suspectUntil = p.World.Elapsed() + suspectIntervals*p.Limits.FetchTimeout.Get()
}

// stripeBytes is short enough for all of a stripe's pages to be in flight at once, though its sender can only estimate.
func (p *Puller) stripeBytes(l *pull) int {
	return max(1, p.Limits.PagesAhead.Get()*2/3) * p.fullPageBytes(l)
}

// openStripe chooses who is to send the stripe after the last one, once the end of that is known. A shared stripe takes two hops, and
// its passer has to send it many times, so several of those are under way.
func (p *Puller) openStripe(l *pull) {
	last := l.windows()[len(l.ahead)]
	if last.end == nil || !p.mayStripe(l) {
		return
	}
	s := &nextStripe{next: last.end}
	switch shares := p.shares(l); {
	case shares && (len(l.ahead) == 0 || !p.Limits.StripesAhead.Reached(p.stripesAhead())):
		s.sender = p.nextSender(l)
		s.slot, s.warm = l.stripes%slots, p.linkHasRoom(l, &s.window)
	case !shares && len(l.ahead) == 0:
		if l.partner %= p.replicas(l); l.partner == l.replica {
			l.partner = (l.partner + 1) % p.replicas(l)
		}
		s.sender, s.warm = l.partner, l.finishedBy == 1<<l.partner && p.linkHasRoom(l, &s.window)
	default:
		return
	}
	l.ahead = append(l.ahead, s)
}

// stripesAhead counts those of all copies. Each may have one, and they share the memory for more.
func (p *Puller) stripesAhead() (n int) {
	for _, l := range p.pulls {
		n += len(l.ahead)
	}
	return n
}

// windows returns the present one, and those of the stripes ahead.
func (l *pull) windows() []*window {
	all := append(make([]*window, 0, 1+len(l.ahead)), &l.window)
	for _, s := range l.ahead {
		all = append(all, &s.window)
	}
	return all
}

// placeOf returns where in pull.ahead a window is.
func (l *pull) placeOf(w *window) int {
	return slices.IndexFunc(l.ahead, func(s *nextStripe) bool { return &s.window == w })
}

// mayAskAhead reports whether another page may be asked for, of any stripe ahead.
func (p *Puller) mayAskAhead(l *pull) bool {
	return slices.ContainsFunc(l.ahead, func(s *nextStripe) bool { return p.mayAskFor(l, s) })
}

func (p *Puller) mayAskFor(l *pull, s *nextStripe) bool {
	if s.taken > 0 && s.endsAt(s.next) {
		return false
	}
	opening := s.warm && s.nonce == 0 // a second fetch must wait for the stripe's end to be known
	return !p.Limits.PagesAhead.Exceeded(len(s.pages)+s.inFlight) && (s.inFlight == 0 || opening || s.taken > 0 && p.linkHasRoom(l, &s.window))
}

// askAhead asks for the pages that are due of the stripes ahead, or only of those that have yet to be opened.
func (p *Puller) askAhead(l *pull, unopened bool) {
	for _, s := range l.ahead {
		if s.nonce == 0 || !unopened {
			p.ask(l, &s.window, s.sender, s.next, func() bool { return p.World.Elapsed() >= p.nextFetchAt(l) && p.mayAskFor(l, s) })
		}
	}
}

// receiveAhead takes a page of a stripe whose turn has yet to come.
func (p *Puller) receiveAhead(l *pull, place int, got page) {
	switch s := l.ahead[place]; {
	case got.verdict == served && s.isNext(got, s.next):
		p.count(l, &s.window, got)
		if s.pages, s.next = append(s.pages, got), got.Next; got.passed {
			s.sender = int(got.origin.Index)
		}
		if got.number == 0 {
			p.openStripe(l)
		}
	default:
		p.dropAhead(l, place)
		l.partner++
		if got.passed && got.verdict == busy { // that sender is out by now
			p.openStripe(l)
		}
	}
}

// dropAhead gives up the stripes from a place on.
func (p *Puller) dropAhead(l *pull, place int) {
	for _, s := range l.ahead[place:] {
		p.charge(l, -s.charged)
	}
	l.ahead = slices.Delete(l.ahead, place, len(l.ahead))
}

// endStripe goes on with the next stripe, and two senders change places. If the next has died, that is now noticed
// like the death of any sender.
func (p *Puller) endStripe(l *pull) {
	if l.finishedBy = 1 << l.replica; len(l.ahead) == 0 || l.ahead[0].nonce == 0 {
		p.closeWindow(l)
		return
	}
	p.Event("stripe taken from a second sender")
	s := l.ahead[0]
	if l.ahead = slices.Delete(l.ahead, 0, 1); !l.passed {
		l.partner = p.nextPartner(l)
	}
	p.charge(l, -l.charged)
	if l.window, l.replica = s.window, s.sender; p.shares(l) { // the next travels while this one is written
		p.openStripe(l)
		p.askAhead(l, true)
	}
	for _, got := range s.pages {
		if p.write(l, got); l.nonce != s.nonce { // that was its last page, or the copy has failed
			return
		}
	}
	p.openStripe(l)
}

// nextPartner returns the sender of the stripe that has just ended, or another replica if its pages took far longer than those of the
// stripe before. The two send in turn, so the slower sets the speed, and a sender that is short of CPU time gives copies little.
func (p *Puller) nextPartner(l *pull) int {
	before := l.stripeLatency
	l.stripeLatency = l.latencies / time.Duration(max(l.taken, 1))
	if before == 0 || l.stripeLatency <= 2*before || !p.Limits.LagTimeout.Reached(l.stripeLatency) {
		return l.replica
	}
	p.Event("slow sender replaced")
	l.account.SlowSenders++
	return l.replica + 1
}

// endsAt reports whether a window has no page that starts at a key, which one of its pages has named as the next.
func (w *window) endsAt(next []byte) bool { return next == nil || bytes.Equal(next, w.end) }
