package transport

import (
	"sync"
	"time"

	"meridian/internal/protocol/grid"
)

type linkID struct {
	peer    grid.NodeID
	channel grid.Channel
}

// A link is the way to one peer on one channel, through all the connections that serve it.
//
// At most one goroutine writes to its connection: the one that set conn.writing. Whenever the queue holds
// anything, there is such a goroutine, or one that is dialling.
type link struct {
	linkID
	transport  *Transport
	roundTrips *roundTrips

	mu     sync.Mutex
	conn   *conn // nil if there is none
	queue  []packet
	queued int // bytes
	// foreign says that the last connection was to a build with other formats.
	foreign bool

	dialling bool
	greeted  bool // our dial has sent its hello, so the peer may have taken it
	nextDial time.Time
	backoff  time.Duration
}

func (l *link) send(p packet) {
	l.mu.Lock()
	c := l.conn
	if c == nil || c.writing || p.size() > inlineBytes {
		l.enqueue(p)
		l.mu.Unlock()
		return
	}
	c.writing = true
	l.mu.Unlock()

	done, err := c.writeNow(p)
	if err != nil {
		c.close()
	}
	l.mu.Lock()
	if done && len(l.queue) == 0 || l.conn != c {
		c.writing = false
	} else {
		l.spawn(func() { l.drain(c) })
	}
	l.mu.Unlock()
}

// spawn starts a goroutine that Close waits for. Like enqueue, startDialling, attach and detach, it needs
// l.mu, which Close takes after it has ended the context.
func (l *link) spawn(f func()) {
	if l.transport.ctx.Err() == nil {
		l.transport.workers.Go(f)
	}
}

// enqueue leaves a packet to another goroutine, and reports whether there was room. Small packets may use a quarter
// more, so that it is the sender of the large ones who pays for a full queue.
func (l *link) enqueue(p packet) bool {
	room := maxQueuedBytes
	if p.size() <= inlineBytes {
		room += maxQueuedBytes / 4
	}
	if l.queued >= room || len(l.queue) >= maxQueuedFrames {
		l.transport.counts.dropped.Add(1)
		return false
	}
	l.queue, l.queued = append(l.queue, p), l.queued+p.size()
	if c := l.conn; c == nil {
		l.startDialling()
	} else if !c.writing {
		c.writing = true
		l.spawn(func() { l.drain(c) })
	}
	return true
}

// drain writes to c, and may wait for it, until the queue is empty.
func (l *link) drain(c *conn) {
	var batch []packet
	for {
		if err := c.write(batch); err != nil {
			c.close()
			return
		}
		l.mu.Lock()
		if l.conn != c || len(l.queue) == 0 {
			c.writing = false
			l.mu.Unlock()
			return
		}
		batch, l.queue, l.queued = l.queue, nil, 0
		l.mu.Unlock()
	}
}

// attach makes c the link's connection. Its first packet lists the replacements in our group, read under
// l.mu so that no Refresh is missed. To a peer that has dialled, that packet is the welcome.
func (l *link) attach(c *conn) bool {
	t := l.transport
	if t.ctx.Err() != nil || t.replaced(c.peer) {
		return false
	}
	if l.conn != nil {
		l.detach()
	}
	l.conn, l.backoff, l.nextDial = c, 0, time.Time{}
	l.foreign = c.protocol == upgradeProtocol
	c.attached, c.writing = time.Now(), true
	if c.decoder.bulk = l.channel == grid.Bulk; c.decoder.bulk {
		c.giveTurn = t.config.GiveTurn
	}
	c.begin()
	welcome := c.membersPacket(kindMembers, t.config.Directory.Replacements(t.self.Group)...)
	l.queue = append([]packet{welcome}, l.queue...)
	t.workers.Go(func() { l.drain(c) })
	t.workers.Go(func() { l.read(c) })
	return true
}

// detach closes the connection, and drops what was waiting for it.
func (l *link) detach() {
	if l.conn != nil {
		l.conn.close()
	}
	l.transport.counts.dropped.Add(uint64(len(l.queue)))
	l.conn, l.queue, l.queued = nil, nil, 0
}

// read serves a connection to its end.
func (l *link) read(c *conn) {
	t := l.transport
	if c.protocol == upgradeProtocol && t.config.Foreign != nil {
		t.config.Foreign(l.peer)
	}
	err := c.read(func(p packet) error { return l.deliver(c, p) })
	l.mu.Lock()
	if l.conn == c {
		l.detach()
	}
	// The end of a connection that nobody has used for long is no news: one of us has tidied it away.
	news := c.unused < unusedSweeps/2 || c.carried.Load()
	l.mu.Unlock()
	c.socket.Close()
	if news && t.ctx.Err() == nil {
		t.counts.broken.Add(1)
		t.complainOf(err, "closed a connection", "peer", l.peer.String())
		l.lost()
	}
}

func (l *link) lost() {
	if !l.transport.isCut(l.peer) {
		l.transport.config.Node.Lost(l.peer)
	}
}

func (l *link) deliver(c *conn, p packet) error {
	t := l.transport
	switch p.kind {
	case kindFrame:
		if len(p.data) > 0 && c.carries(p) && !t.isCut(l.peer) {
			t.counts.received.Add(1)
			t.config.Node.Receive(l.peer, p.data)
		}
	case kindMembers:
		return t.hearMembers(c, c.peer.Node.Group, p.data)
	case kindReplaced:
		return t.hearMembers(c, t.self.Group, p.data)
	case kindPing:
		c.onPing(p.data)
	case kindPong:
		l.roundTrips.onPong(p.data)
	default:
		return errDamaged
	}
	return nil
}

// sweep keeps a connection honest. Each end answers whatever it reads within a sweep, with a pong
// if it has nothing else to say. So silence after a write means that the connection is dead, however
// long the frame or the queue, and traffic that flows both ways needs no pings at all.
func (l *link) sweep() {
	l.mu.Lock()
	c := l.conn
	if c == nil {
		l.mu.Unlock()
		return
	}
	heard, asked, owed := c.heard.Swap(false), c.asked.Swap(false), c.owed.Load()
	c.timed.Store(false)
	c.silent, c.unused = c.silent+1, c.unused+1
	if c.carried.Swap(false) {
		c.unused = 0
	}
	if heard {
		c.silent, c.waiting = 0, 0
	}
	if c.waiting > 0 || asked && !heard {
		c.waiting++
	}
	// One end pings a little sooner, so that the other seldom has to.
	ping := c.waiting == 0 && (c.silent >= pingSweeps+4 || c.dialled && c.silent >= pingSweeps)
	end := c.waiting >= deadSweeps || c.unused >= unusedSweeps
	if end {
		l.detach()
	}
	l.mu.Unlock()
	switch {
	case end:
	case ping:
		l.send(packet{kind: kindPing})
	case owed:
		l.send(packet{kind: kindPong})
	}
}
