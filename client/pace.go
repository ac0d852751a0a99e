package client

import (
	"math"
	"time"

	"meridian/internal/protocol/pipeline"
)

// A gateway reads a pipeline no faster than its token's rate, and a call that has been written grows old meanwhile. So a link gives out
// numbers and stamps only while the gateway has under a second of that rate left to read. It learns how far the gateway has read from
// the answers to pings. Other pipelines may share the rate, so the time that has passed would not tell.
//
// Resends count as unread too, but are never held: their stamps are fixed. Acknowledgements have a rate of their own, and so
// a window of their own: a pipeline is read in order, and a burst of them would hold up the calls behind it.

// barrenHeadStart is how many seconds of its share of the rate a link's new calls may take on leaving a barren gateway. The resends to a group that is down come
// next, and may keep all further calls waiting until that gateway is left too.
const barrenHeadStart = 30

// A share is what a link has had of its token's rate since it last connected. All links' shares together are within that rate.
type share struct {
	ran   int // calls
	since time.Duration
}

func (s share) headStart(now time.Duration) int {
	return int(math.Ceil(float64(barrenHeadStart*s.ran) / max(now-s.since, barrenLimit).Seconds()))
}

// A pacer belongs to one connection. Its zero value holds no call back.
type pacer struct {
	rate   int // records a second; 0 if there is no limit
	window int // how many may be unread before calls are held
	unread int

	connectedAt time.Duration

	ping     uint64 // the tag of the one that is under way, or 0
	pinged   int    // the unread records before it
	pingDue  bool   // the round trip has yet to be measured, or new acknowledgements have no ping behind them
	pingedAt time.Duration
	readAt   time.Duration // nothing that was written before this is unread

	waiting []*flow // which take turns, with one call each
	turn    *flow

	unreadAcks, pingedAcks int    // as unread and pinged are for calls
	heldAcks               []*ack // oldest first
}

// sizeWindow allows a second of the rate, and what the gateway may have read unknown to the link. A call waits up to one round trip for the
// next ping to be sent, and another for its answer.
//
// A handshake may have been slow only because it met a pause. So it is believed no further than the first ping, which leaves
// as the link connects, has confirmed it.
func (l *link) sizeWindow() {
	p := &l.pacer
	if p.rate == 0 || l.conn == nil {
		return
	}
	roundTrip := min(l.conn.roundTrip, l.now-p.connectedAt)
	if l.conn.watch != nil {
		roundTrip = max(roundTrip, l.conn.uplinkState().roundTrip)
	}
	p.window = int(math.Ceil(float64(p.rate) * (time.Second + 2*min(roundTrip, longestSilence)).Seconds()))
}

// admits reports whether a flow may send one new call. If not, the flow is advanced when its turn comes.
func (p *pacer) admits(f *flow) bool {
	if f.prepaid {
		f.prepaid = false
		return true
	}
	if p.rate == 0 || p.unread < p.window && (len(p.waiting) == 0 || p.turn == f) {
		p.turn = nil
		return true
	}
	if !f.paced {
		f.paced, p.waiting = true, append(p.waiting, f)
	}
	return false
}

// admitsAck reports whether an ack may be written. If not, it is sent when its turn comes.
func (p *pacer) admitsAck(a *ack) bool {
	if a.held = p.rate != 0 && p.unreadAcks >= p.window; a.held {
		p.heldAcks = append(p.heldAcks, a)
	}
	return !a.held
}

// mayHold reports whether what was written at some time may still be waiting for the rate.
func (p *pacer) mayHold(writtenAt time.Duration) bool { return p.ping != 0 && writtenAt >= p.readAt }

// reset follows the end of a connection.
func (p *pacer) reset() {
	for _, f := range p.waiting {
		f.paced = false
	}
	for _, a := range p.heldAcks {
		a.held = false
	}
	*p = pacer{}
}

// countUnread counts records that are written, or have been read. The ping goes early, so that a link within its rate doesn't wait for it.
func (l *link) countUnread(more int) {
	p := &l.pacer
	if p.rate == 0 {
		return
	}
	if p.unread += more; p.ping == 0 && (p.unread > p.rate/2 || p.pingDue) {
		p.ping, p.pinged, p.pingedAcks, p.pingedAt, p.pingDue = l.nextTag(), p.unread, p.unreadAcks, l.now, false
		l.enqueue(&pipeline.Call{Tag: p.ping})
	}
}

// settlePing takes the gateway's answer.
func (l *link) settlePing() {
	p := &l.pacer
	l.conn.roundTrip = min(l.conn.roundTrip, l.now-p.pingedAt)
	p.ping, p.readAt, p.unreadAcks = 0, p.pingedAt, p.unreadAcks-p.pingedAcks
	l.sizeWindow()
	for l.countUnread(-p.pinged); p.unread < p.window && len(p.waiting) > 0; p.turn = nil {
		f := p.waiting[0]
		p.waiting[0] = nil
		p.turn, p.waiting, f.paced = f, p.waiting[1:], false
		l.advance(f)
	}
	for p.unreadAcks < p.window && len(p.heldAcks) > 0 {
		a := p.heldAcks[0]
		p.heldAcks[0], p.heldAcks = nil, p.heldAcks[1:]
		delete(l.acks, a.record.Tag)
		l.sendAck(a)
	}
}
