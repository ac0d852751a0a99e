package transfer

import (
	"bytes"
	"time"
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
// A nextStripe is that second one.
type nextStripe struct {
	window
	sender int
	pages  []page
	next   []byte // the key at which the next page starts
}

// mayStripe reports whether a copy may have a second sender. One that is held back or in trouble has no use for it.
func (p *Puller) mayStripe(l *pull) bool {
	return l.Copy.Move != 0 && !l.borrowing && l.BytesPerSecond == 0 && l.refusals < p.replicas(l)-1
}

// stripeBytes is short enough for all of a stripe's pages to be in flight at once, though its sender can only estimate.
func (p *Puller) stripeBytes(l *pull) int {
	return max(1, p.Limits.PagesAhead.Get()*2/3) * p.fullPageBytes(l)
}

// openStripe chooses who is to send the stripe after the present one, once the end of that is known.
func (p *Puller) openStripe(l *pull) {
	if l.end == nil || !p.mayStripe(l) {
		return
	}
	if l.partner %= p.replicas(l); l.partner == l.replica {
		l.partner = (l.partner + 1) % p.replicas(l)
	}
	l.ahead = &nextStripe{sender: l.partner, next: l.end}
	l.ahead.warm = l.finishedBy == 1<<l.partner && p.linkHasRoom(l, &l.ahead.window)
}

// mayAskAhead reports whether the second sender may be asked for another page.
func (p *Puller) mayAskAhead(l *pull) bool {
	s := l.ahead
	if s == nil || s.taken > 0 && s.endsAt(s.next) {
		return false
	}
	opening := s.warm && s.nonce == 0 // a second fetch must wait for the stripe's end to be known
	return !p.Limits.PagesAhead.Exceeded(len(s.pages)+s.inFlight) && (s.inFlight == 0 || opening || s.taken > 0 && p.linkHasRoom(l, &s.window))
}

// receiveAhead takes a page from the second sender.
func (p *Puller) receiveAhead(l *pull, got page) {
	switch s := l.ahead; {
	case got.number < s.taken: // a repeat
	case got.verdict == served && s.isNext(got, s.next):
		p.count(l, &s.window, got)
		s.pages, s.next = append(s.pages, got), got.Next
	default:
		p.dropAhead(l)
		l.partner++
	}
}

func (p *Puller) dropAhead(l *pull) {
	if l.ahead != nil {
		p.charge(l, -l.ahead.charged)
		l.ahead = nil
	}
}

// endStripe goes on with the second stripe, and the two senders change places. If the second has died, that is now noticed
// like the death of any sender.
func (p *Puller) endStripe(l *pull) {
	s := l.ahead
	if l.finishedBy = 1 << l.replica; s == nil || s.nonce == 0 {
		p.closeWindow(l)
		return
	}
	p.Event("stripe taken from a second sender")
	l.ahead, l.partner = nil, p.nextPartner(l)
	p.closeWindow(l)
	l.window, l.replica = s.window, s.sender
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
