package client

import (
	"time"

	"meridian/internal/protocol/pipeline"
)

// A gateway reads a pipeline no faster than its token's rate, and a call that has been written grows old meanwhile. So a link gives out
// numbers and stamps only while the gateway has under a second of that rate left to read. It learns how far the gateway has read from
// the answers to pings. Other pipelines may share the rate, so the time that has passed would not tell.
//
// Resends and acknowledgements count as unread too, but are never held: their stamps are fixed.

// barrenHeadStart is how many seconds of the rate new calls may take on leaving a barren gateway. The resends to a group that is down come
// next, and may keep all further calls waiting until that gateway is left too.
const barrenHeadStart = 30

// A pacer belongs to one connection. Its zero value holds no call back.
type pacer struct {
	rate   int // records a second; 0 if there is no limit
	window int // how many may be unread before calls are held
	unread int

	ping     uint64 // the tag of the one that is under way, or 0
	pinged   int    // the unread records before it
	pingedAt time.Duration
	readAt   time.Duration // nothing that was written before this is unread

	waiting []*flow // which take turns, with one call each
	turn    *flow
}

// admits reports whether a flow may send one new call. If not, the flow is advanced when its turn comes.
func (p *pacer) admits(f *flow) bool {
	if p.rate == 0 || p.unread < p.window && (len(p.waiting) == 0 || p.turn == f) {
		p.turn = nil
		return true
	}
	if !f.paced {
		f.paced, p.waiting = true, append(p.waiting, f)
	}
	return false
}

// mayHold reports whether what was written at some time may still be waiting for the rate.
func (p *pacer) mayHold(writtenAt time.Duration) bool { return p.ping != 0 && writtenAt >= p.readAt }

// reset follows the end of a connection.
func (p *pacer) reset() {
	for _, f := range p.waiting {
		f.paced = false
	}
	*p = pacer{}
}

// countUnread counts records that are written, or have been read. The ping goes early, so that a link within its rate doesn't wait for it.
func (l *link) countUnread(more int) {
	p := &l.pacer
	if p.rate == 0 {
		return
	}
	if p.unread += more; p.ping == 0 && p.unread > p.rate/2 {
		p.ping, p.pinged, p.pingedAt = l.nextTag(), p.unread, l.now
		l.enqueue(&pipeline.Call{Tag: p.ping})
	}
}

// settlePing takes the gateway's answer.
func (l *link) settlePing() {
	p := &l.pacer
	p.ping, p.readAt = 0, p.pingedAt
	for l.countUnread(-p.pinged); p.unread < p.window && len(p.waiting) > 0; p.turn = nil {
		f := p.waiting[0]
		p.waiting[0] = nil
		p.turn, p.waiting, f.paced = f, p.waiting[1:], false
		l.advance(f)
	}
}
