package transfer

import (
	"bytes"
	"slices"

	"meridian/internal/protocol/grid"
)

// One link between two machines is often slower than either machine, and one sender has little time to spare. So a long round is fetched from
// the source's replicas in turn. The round is divided into stripes of a few MiB, and each stripe is one window. Only a sender
// can tell where a stripe should end, so it says that with the stripe's first page. The receiver then asks the next
// replica for the stripe that starts there, and keeps its pages in memory until their turn comes.
// On a fast link a stripe is asked for all at once. A first page by itself would cost each stripe a round trip.
//
// So the pages are still written in order, with one record of progress. No data depends on a stripe ahead: when it
// is given up, its keys are asked for again. But a sender that falls silent costs a timeout. See journal/two-senders.md.
//
// A nextStripe is one of those ahead.
type nextStripe struct {
	window
	sender int
	pages  []page
	next   []byte // the key at which the next page starts
}

// mayStripe reports whether a copy may have several senders. One that is held back or in trouble has no use for them.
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

// openStripe chooses who is to send the stripe after the last one, once the end of that is known. Several are under way, so that
// neither the senders nor this replica wait for the other. On a slow link they would only wait for each other, unless they come from peers.
func (p *Puller) openStripe(l *pull) {
	last := l.windows()[len(l.ahead)]
	if last.end == nil || !p.mayStripe(l) {
		return
	}
	s := &nextStripe{next: last.end}
	s.warm = p.linkHasRoom(l, &s.window)
	if len(l.ahead) > 0 && (!s.warm && !p.shares(l) || p.Limits.StripesAhead.Reached(p.stripesAhead())) {
		return
	}
	s.sender, s.slot = p.nextSender(l), l.freeSlot()
	l.ahead = append(l.ahead, s)
}

// freeSlot returns one that none of a copy's windows has.
func (l *pull) freeSlot() (slot uint64) {
	for slices.ContainsFunc(l.windows(), func(w *window) bool { return w.slot == slot }) {
		slot++
	}
	return slot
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
		if p.dropAhead(l, place); got.verdict == busy {
			if !got.passed { // a passer's sender is out by now
				p.strikeOff(l.Source, s.sender)
			}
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

// endStripe goes on with the next stripe. If its sender has died, that is now noticed like the death of any sender.
func (p *Puller) endStripe(l *pull) {
	if len(l.ahead) == 0 || l.ahead[0].nonce == 0 {
		p.closeWindow(l)
		return
	}
	p.Event("stripe taken from a second sender")
	s := l.ahead[0]
	p.charge(l, -l.charged)
	l.window, l.replica, l.ahead = s.window, s.sender, slices.Delete(l.ahead, 0, 1)
	p.openStripe(l)
	for _, got := range s.pages {
		p.askAhead(l, false)                     // the next ones travel while this one is written
		if p.write(l, got); l.nonce != s.nonce { // that was its last page, or the copy has failed
			return
		}
	}
}

// endsAt reports whether a window has no page that starts at a key, which one of its pages has named as the next.
func (w *window) endsAt(next []byte) bool { return next == nil || bytes.Equal(next, w.end) }
