// Package transport carries frames between nodes, over mutual TLS.
//
// Two nodes share one connection for each grid.Channel. Whichever first has something to send dials it.
// Frames arrive in order or not at all: everything above resends, so the transport never waits for a
// peer, and drops what it can't carry.
//
// A small exchange costs little but system calls and wake-ups. So a frame is encrypted and written by
// the goroutine that sends it, unless that would block, and is delivered by the goroutine that read it.
// An idle connection has one parked goroutine, and no timer or buffer of the transport's.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"meridian/internal/identity/pki"
	"meridian/internal/identity/topology"
	"meridian/internal/platform/connlimit"
	"meridian/internal/platform/dial"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
)

const (
	inlineBytes = 64 << 10  // the largest frame that its sender writes itself
	writeBytes  = 256 << 10 // are encrypted before each write of a backlog
	readBytes   = 128 << 10 // in one read

	maxQueuedBytes  = 32 << 20 // for one connection; the last frame may exceed it
	maxQueuedFrames = 1 << 14
	maxHandshakes   = 512 // with strangers, at once

	connectTimeout   = 2 * time.Second
	handshakeTimeout = 5 * time.Second
	minRedial        = 5 * time.Millisecond
	maxRedial        = 100 * time.Millisecond
	crossingTime     = time.Second // for which a peer's dial may be one that crossed ours

	// Silence is counted in sweeps, not in time, so a node that was paused doesn't blame its peers.
	sweepInterval = 500 * time.Millisecond
	deadSweeps    = 6   // of silence after we have written
	pingSweeps    = 30  // of silence, after which an idle connection is tested
	unusedSweeps  = 240 // without a frame, after which it is closed
)

// A Directory knows which machine plays each node.
type Directory interface {
	// Find returns the newest member known for a node.
	Find(id grid.NodeID) (topology.Member, bool)
	// Learn takes members, and has any news of this node's own group on its disk before it returns. It then calls
	// Transport.Refresh, and no other Learn returns before that has.
	Learn(members ...topology.Member) error
	// Hear is Learn for members that a peer has only named. If it fails, nothing more is taken from that peer's connection.
	Hear(members ...topology.Member) error
	// Replacements returns the members of a group whose generation is not the first.
	Replacements(group grid.GroupID) []topology.Member
	// Unreachable says that a node is unknown, or was not found at its address.
	Unreachable(id grid.NodeID)
}

// Config is what a Transport needs.
type Config struct {
	Credentials *pki.Credentials
	Directory   Directory
	// Formats are those of this build. Only a rollout's messages pass to a peer with others.
	Formats versions.Set
	// Retired, if set, names the groups whose keys are no longer accepted. Call Refresh when they change.
	Retired func(grid.GroupID) bool
	// Node is called on the goroutines that read, so it must not block.
	Node world.Node
	// Foreign, if set, is told of each new connection to a peer with other formats. It must not block either.
	Foreign func(peer grid.NodeID)
	// GiveTurn, if set, is called between the pieces of a long frame on the channel grid.Bulk, to let calls go first.
	GiveTurn func()
	Log      *slog.Logger

	sweepInterval time.Duration // tests shorten it
	stretch       int           // and multiply the times that a dial is given, so that a busy machine fails none
}

// A Transport is one node's end of all its connections.
type Transport struct {
	config     Config
	self       grid.NodeID
	tls        *tls.Config
	dialer     dial.Dialer
	cut        atomic.Pointer[topology.Cut]
	complaints rate.Sometimes
	counts     struct{ sent, received, dropped, broken atomic.Uint64 }

	ctx     context.Context
	cancel  context.CancelFunc
	workers sync.WaitGroup

	mu         sync.RWMutex
	links      map[linkID]*link
	roundTrips map[grid.NodeID]*roundTrips
}

// New returns a Transport that can dial. It accepts once it is told to Serve.
func New(config Config) *Transport {
	t := &Transport{
		config: config, self: config.Credentials.Self.ID(), tls: config.Credentials.TLS(),
		complaints: rate.Sometimes{First: 5, Interval: 10 * time.Second},
		links:      map[linkID]*link{},
		roundTrips: map[grid.NodeID]*roundTrips{},
	}
	t.tls.NextProtos, t.tls.DynamicRecordSizingDisabled = t.protocols(), true
	t.tls.GetConfigForClient = t.checkFormats
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.workers.Go(t.sweep)
	return t
}

// Serve accepts peers from a TCP listener in the background. Close closes it.
func (t *Transport) Serve(listener net.Listener) {
	t.workers.Go(func() {
		<-t.ctx.Done()
		listener.Close()
	})
	handshakes := connlimit.NewPool(min(maxHandshakes, connlimit.Files(connlimit.PeersShare)))
	t.workers.Go(func() {
		for {
			socket, err := listener.Accept()
			if errors.Is(err, net.ErrClosed) {
				return
			} else if err != nil { // out of descriptors, most likely
				t.complain("can't accept a peer", "error", err)
				t.sleep(maxRedial)
				continue
			}
			slot := handshakes.Add(socket)
			t.workers.Go(func() {
				defer slot.Release()
				if err := t.accept(socket.(*net.TCPConn)); err != nil {
					socket.Close()
					t.complainOf(err, "refused a connection", "from", socket.RemoteAddr().String())
				}
			})
		}
	})
}

// Close ends all connections. When it returns, Node is no longer being called.
func (t *Transport) Close() {
	t.cancel()
	for _, l := range t.allLinks() {
		l.mu.Lock()
		l.detach()
		l.mu.Unlock()
	}
	t.workers.Wait()
}

// Send never blocks and never fails, but the frame may be lost. It must not be changed afterwards.
func (t *Transport) Send(to grid.NodeID, channel grid.Channel, frame []byte) {
	t.SendJoined(to, channel, frame, nil)
}

// SendJoined serves world.SendJoined.
func (t *Transport) SendJoined(to grid.NodeID, channel grid.Channel, head, rest []byte) {
	switch p := (packet{kindFrame, head, rest}); {
	case to == t.self:
		t.config.Node.Receive(to, append(slices.Clip(head), rest...))
	case len(head) == 0 || p.size() > grid.MaxFrameBytes || t.isCut(to):
		t.counts.dropped.Add(1)
	default:
		t.link(linkID{to, channel}).send(p)
	}
}

// SharesMachine serves world.SharesMachine.
func (t *Transport) SharesMachine(peer grid.NodeID) bool {
	l := t.link(linkID{peer, grid.Urgent})
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil {
		return false
	}
	ours, theirs := l.conn.socket.LocalAddr().(*net.TCPAddr).IP, l.conn.socket.RemoteAddr().(*net.TCPAddr).IP
	return theirs.IsLoopback() || theirs.Equal(ours)
}

// Accepted reports whether a peer has accepted this node's generation for good, and dials it if not.
func (t *Transport) Accepted(peer grid.NodeID) bool {
	l := t.link(linkID{peer, grid.Urgent})
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.conn == nil {
		l.startDialling()
	}
	return l.conn != nil
}

// Refresh acts on a change in the Directory. It cuts off the machines that have been replaced, and tells
// the other peers, ahead of any frame that is sent later. So whoever hears from a node that has accepted
// a replacement has stopped listening to its predecessor.
func (t *Transport) Refresh() {
	news := t.config.Directory.Replacements(t.self.Group)
	for _, l := range t.allLinks() {
		l.mu.Lock()
		if c := l.conn; c != nil && t.replaced(c.peer) && !c.writing { // or it would call itself ready until it next asks the registry
			newest, _ := t.config.Directory.Find(l.peer)
			_, _ = c.writeNow(c.membersPacket(kindReplaced, newest))
		}
		if c := l.conn; c != nil && (t.replaced(c.peer) || t.retired(c.peer) || len(news) > 0 && !l.enqueue(c.membersPacket(kindMembers, news...))) {
			l.detach()
		}
		l.mu.Unlock()
	}
}

func (t *Transport) replaced(m topology.Member) bool {
	newest, _ := t.config.Directory.Find(m.ID())
	return m.Generation < newest.Generation
}

// retired is never true at the registry, which has to tell a retired group to stop, and tells it nothing else.
func (t *Transport) retired(m topology.Member) bool {
	return t.self.Group != grid.Registry && t.config.Retired != nil && t.config.Retired(m.Node.Group)
}

// SetCut makes the transport lose all frames to and from some peers, for tests. The connections stay up,
// so that no hint gives the fault away.
func (t *Transport) SetCut(cut topology.Cut) { t.cut.Store(&cut) }

func (t *Transport) isCut(peer grid.NodeID) bool {
	cut := t.cut.Load()
	return cut != nil && cut.Covers(peer.Group)
}

// Stats are a Transport's counters.
type Stats struct {
	Sent, Received, Dropped uint64 // frames
	Broken                  uint64 // connections
	Connections             int    // now
}

// Stats returns the counters.
func (t *Transport) Stats() Stats {
	c := &t.counts
	s := Stats{Sent: c.sent.Load(), Received: c.received.Load(), Dropped: c.dropped.Load(), Broken: c.broken.Load()}
	for _, l := range t.allLinks() {
		l.mu.Lock()
		if l.conn != nil {
			s.Connections++
		}
		l.mu.Unlock()
	}
	return s
}

func (t *Transport) link(id linkID) *link {
	t.mu.RLock()
	l := t.links[id]
	t.mu.RUnlock()
	if l != nil {
		return l
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.roundTrips[id.peer] == nil {
		t.roundTrips[id.peer] = new(roundTrips)
	}
	if t.links[id] == nil {
		t.links[id] = &link{linkID: id, transport: t, roundTrips: t.roundTrips[id.peer]}
	}
	return t.links[id]
}

func (t *Transport) allLinks() []*link {
	t.mu.RLock()
	defer t.mu.RUnlock()
	links := make([]*link, 0, len(t.links))
	for _, l := range t.links {
		links = append(links, l)
	}
	return links
}

func (t *Transport) sweep() {
	interval := sweepInterval
	if t.config.sweepInterval > 0 {
		interval = t.config.sweepInterval
	}
	for t.sleep(interval) {
		for _, l := range t.allLinks() {
			l.sweep()
		}
	}
}

// sleep reports whether the transport is still open afterwards.
func (t *Transport) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-t.ctx.Done():
		return false
	}
}

// complain logs, but so seldom that a stranger can't fill the disk.
func (t *Transport) complain(message string, details ...any) {
	t.complaints.Do(func() { t.config.Log.Warn(message, details...) })
}

// complainOf is complain, except for the errors that any restart of a peer causes.
func (t *Transport) complainOf(err error, message string, details ...any) {
	if !ordinary(err) && t.ctx.Err() == nil {
		t.complain(message, append(details, "error", err.Error())...)
	}
}
