package transfer

import (
	"bytes"
	"maps"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
)

// A window is a series of consecutive pages of one round, from one sender. It lets several pages be in flight, though
// only the sender knows at which key each will start.
//
// The pages are numbered. Each fetch says which page the receiver needs next, where that starts, and how many it has
// room for. The sender remembers how far it has got (a cursor), and sends those that it hasn't sent yet. So a fetch that
// is lost or repeated does no harm, and a sender that has lost its cursor only sends some pages twice. The receiver
// takes a page only if it starts at the key where the last one ended.
//
// A window has one page in flight until that has come, since most copies have only one, and the first fetch is the one
// that is likely to be refused. It ends with its round or its stripe (stripe.go), with a refusal, or when a page is missing.
//
// journal/pages-in-flight.md compares this with the designs that were rejected.
type window struct {
	nonce       uint64        // or 0 if no window is open
	end         []byte        // the key at which its stripe ends, or nil if it goes to the end of the round
	warm        bool          // it need not begin with one small page: see stripe.go
	taken       uint64        // pages
	inFlight    int           // pages that have been asked for after those
	charged     int64         // bytes, for the pages in flight
	silentSince time.Duration // when the last page came, or when one was asked for with none in flight
	askedAt     time.Duration // of the last fetch
	latencies   time.Duration // of the pages taken, from their fetches, in all
	route
}

// A cursor is how far a sender has got in one receiver's window.
type cursor struct {
	nonce uint64
	sent  uint64 // pages
	next  []byte // the key at which the next starts
	ended bool
}

// A reader is one copy of one receiver. It has one window at a time in each slot.
type reader struct {
	node grid.NodeID
	move grid.MoveID // or 0 for the whole store
	slot uint64
}

// sendPages answers a fetch with those of its pages that have not been sent, or with a refusal.
func (s *Server) sendPages(to grid.NodeID, f fetch, serve func(*fetch, Shelf) page) {
	who, end := reader{to, f.move, f.slot}, f.first+f.pages
	c, known := s.cursors[who]
	if c.nonce != f.nonce || c.sent < f.first {
		c = cursor{nonce: f.nonce, sent: f.first, next: f.from}
	}
	for c.sent < end && !c.ended {
		f.from = c.next
		began := world.SpareClock(s.World)
		p := serve(&f, s.stocked())
		s.charge(f.class, began, &p)
		p.nonce, p.number, p.askedAt, p.from = f.nonce, c.sent, f.askedAt, f.from
		s.World.Send(to, grid.Bulk, p.frame())
		if p.Release(); p.verdict != served {
			return
		}
		c.sent, c.next, c.ended = c.sent+1, p.Next, p.Next == nil || bytes.Equal(p.Next, f.end)
		if c.sent == 1 && c.ended {
			return // no further fetch will come
		}
		if !known {
			s.forgetEndedMoves()
		}
		s.cursors[who], known = c, true
	}
}

// forgetEndedMoves bounds the cursors by the moves that are on offer.
func (s *Server) forgetEndedMoves() {
	if s.cursors == nil {
		s.cursors = map[reader]cursor{}
	}
	shelf := s.stocked()
	maps.DeleteFunc(s.cursors, func(r reader, _ cursor) bool {
		_, offered := shelf.Offers[r.move]
		_, kept := shelf.Kept[r.move]
		return r.move != 0 && !offered && !kept
	})
}

// expects reports whether a page is an answer to this window, which is waiting for one.
func (w *window) expects(got page) bool {
	return w.inFlight > 0 && w.nonce == got.nonce && w.passed == got.passed
}

// isNext reports whether a page is the one that comes next, which starts at a key.
func (w *window) isNext(got page, from []byte) bool {
	return got.number == w.taken && bytes.Equal(got.from, from)
}

// count notes that a window's next page has come.
func (p *Puller) count(l *pull, w *window, got page) {
	if w.passed {
		got.rest = p.sharedRest(l, got)
	}
	if l.Copy.Move != 0 {
		p.heed(l, got)
		p.shareRate(l, len(got.Pairs))
	}
	expected := w.charged / int64(w.inFlight)
	p.charge(l, int64(len(got.Pairs))-expected)
	w.taken, w.inFlight, w.charged, w.silentSince = w.taken+1, w.inFlight-1, w.charged-expected, p.World.Elapsed()
	if w.latencies += w.silentSince - got.askedAt; got.number == 0 {
		w.end = got.end
	}
	if w.passed {
		p.countPassed(l, w, got)
	}
}

// hasRoom reports whether a copy may ask for another page. Each may have one in flight, and they share the room for more.
func (p *Puller) hasRoom(l *pull) bool {
	if l.inFlight == 0 || l.taken == 0 {
		return l.inFlight == 0
	}
	if !p.linkHasRoom(l, &l.window) {
		return false
	}
	ahead := 0
	for _, other := range p.pulls {
		if other.active() {
			ahead += max(0, other.inFlight-1)
		}
	}
	return !p.Limits.PagesAhead.Reached(ahead)
}

// closeWindow gives up the pages in flight.
func (p *Puller) closeWindow(l *pull) {
	p.charge(l, -l.charged)
	p.dropAhead(l, 0)
	l.window = window{}
}

// timeoutAt returns when a copy gives up the pages in flight, unless one comes. Behind the pages of other copies, a page may take
// longer than FetchTimeout, so it is given twice as long as the last from that group took. A slow link may need yet more: see link.go.
func (p *Puller) timeoutAt(l *pull) time.Duration {
	if l.passed && !l.heard {
		return l.silentSince + p.passersPatience()
	}
	e, doublings := p.end(p.senders(l)), min(3, l.refusals/p.replicas(l))
	if l.Unavailable { // most senders are down, and one that comes back must soon have its turn. A slow one shows itself by a late page
		doublings = 0
	}
	usual := min(max(p.Limits.FetchTimeout.Get()<<doublings, 2*e.latency), p.longestUsualWait())
	return l.silentSince + max(usual, 2*p.pageTime(&e.link), 2*p.answerTime(p.senders(l), l.replica))
}

func (p *Puller) longestUsualWait() time.Duration { return p.Limits.FetchTimeout.Get() << 3 }
