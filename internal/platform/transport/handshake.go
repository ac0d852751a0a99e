package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"syscall"
	"time"

	"meridian/internal/identity/pki"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// A connection begins with TLS, the dialler's hello, and the other's welcome. When two nodes dial each
// other at once, the one with the lower name closes the dial of the higher instead of welcoming it. No
// frame is sent before the welcome, so none is lost by that.

var (
	errCrossed = errors.New("the peer has dialled too")
	errUnknown = errors.New("no address is known")
)

// ordinary reports whether an error is what a peer's restart or a bad network looks like.
func ordinary(err error) bool {
	if errors.As(err, new(*net.DNSError)) {
		return false
	}
	var number syscall.Errno
	for _, known := range []error{errCrossed, errUnknown, io.EOF, io.ErrUnexpectedEOF, net.ErrClosed, os.ErrDeadlineExceeded, context.DeadlineExceeded} {
		if errors.Is(err, known) {
			return true
		}
	}
	return errors.As(err, &number)
}

func (t *Transport) allow(d time.Duration) time.Duration {
	return d * time.Duration(max(t.config.stretch, 1))
}

func (l *link) startDialling() {
	if !l.dialling {
		l.dialling = true
		wait := time.Until(l.nextDial)
		l.spawn(func() { l.dial(wait) })
	}
}

// dial makes one attempt. If it fails, the frames that waited for it are dropped.
func (l *link) dial(wait time.Duration) {
	t := l.transport
	if wait > 0 && !t.sleep(wait) {
		return
	}
	err := l.connect()
	if errors.Is(err, errCrossed) {
		l.awaitCrossing()
	}
	l.mu.Lock()
	l.dialling, l.greeted = false, false
	failed := l.conn == nil
	if failed {
		l.backoff = min(max(2*l.backoff, minRedial), maxRedial)
		l.nextDial = time.Now().Add(l.backoff)
		l.detach()
	}
	l.mu.Unlock()
	if failed && err != nil && t.ctx.Err() == nil {
		t.complainOf(err, "can't connect", "peer", l.peer.String())
		t.config.Directory.Unreachable(l.peer)
		l.lost()
	}
}

// awaitCrossing keeps the queue for a moment, for the peer's own dial to take.
func (l *link) awaitCrossing() {
	for waited := time.Duration(0); waited < l.transport.allow(maxRedial) && !l.connected(); waited += minRedial {
		l.transport.sleep(minRedial)
	}
}

func (l *link) connected() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.conn != nil
}

func (t *Transport) dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := t.dialer.Dial(ctx, address, t.allow(connectTimeout))
	if err == nil {
		_ = socket.(*net.TCPConn).SetKeepAlive(false) // sweeps do that work
	}
	return socket, err
}

func (l *link) connect() (err error) {
	t := l.transport
	member, known := t.config.Directory.Find(l.peer)
	if !known || member.Removed() {
		return errUnknown
	}
	if l.connected() {
		return errCrossed
	}
	socket, err := t.dial(t.ctx, member.Address)
	if err != nil {
		return err
	}
	stop := context.AfterFunc(t.ctx, func() { socket.Close() })
	defer func() {
		if stop(); err != nil {
			socket.Close()
		}
	}()
	c, err := t.handshake(socket.(*net.TCPConn), tls.Client)
	if err != nil {
		return err
	}
	if c.peer.ID() != l.peer {
		return fmt.Errorf("%s is node %v", member.Address, c.peer.ID())
	}
	if err := t.admit(c); err != nil {
		return err
	}
	if err := l.greet(c); err != nil {
		return err
	}
	c.dialled = true
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.attach(c) {
		return net.ErrClosed
	}
	return nil
}

// greet sends the hello, and waits for the welcome.
func (l *link) greet(c *conn) error {
	t := l.transport
	l.mu.Lock()
	l.greeted = l.conn == nil
	crossed := !l.greeted
	l.mu.Unlock()
	if crossed {
		return errCrossed
	}
	if err := c.encrypt(packet{kind: kindHello, data: []byte{byte(l.channel)}}); err != nil {
		return err
	}
	answer, err := c.decoder.next(c.tls)
	switch {
	case errors.Is(err, io.EOF):
		return errCrossed
	case err != nil:
		return err
	case answer.kind == kindMembers:
		return t.hearMembers(c, l.peer.Group, answer.data)
	case answer.kind == kindReplaced:
		return errors.Join(errors.New("the peer says that this node has been replaced"), t.hearMembers(c, t.self.Group, answer.data))
	}
	return errDamaged
}

func (t *Transport) accept(socket *net.TCPConn) error {
	defer context.AfterFunc(t.ctx, func() { socket.Close() })()
	c, err := t.handshake(socket, tls.Server)
	if err != nil {
		return err
	}
	hello, err := c.decoder.next(c.tls)
	if err != nil {
		return err
	}
	if hello.kind != kindHello || len(hello.data) != 1 || grid.Channel(hello.data[0]) > grid.Pulse {
		return errDamaged
	}
	if err := t.admit(c); err != nil {
		if newest, _ := t.config.Directory.Find(c.peer.ID()); t.replaced(c.peer) {
			_ = c.encrypt(c.membersPacket(kindReplaced, newest)) // a courtesy
		}
		return err
	}
	l := t.link(linkID{c.peer.ID(), grid.Channel(hello.data[0])})
	l.mu.Lock()
	defer l.mu.Unlock()
	ours := l.greeted || l.conn != nil && l.conn.dialled && time.Since(l.conn.attached) < t.allow(crossingTime)
	if ours && topology.Compare(t.self, l.peer) < 0 {
		return errCrossed
	}
	if !l.attach(c) {
		return net.ErrClosed
	}
	return nil
}

// handshake finds out who is at the other end.
func (t *Transport) handshake(tcp *net.TCPConn, side func(net.Conn, *tls.Config) *tls.Conn) (*conn, error) {
	raw, err := tcp.SyscallConn()
	if err = errors.Join(err, tcp.SetDeadline(time.Now().Add(t.allow(handshakeTimeout)))); err != nil {
		return nil, err
	}
	c := &conn{socket: &socket{TCPConn: tcp, raw: raw}, sent: &t.counts.sent}
	c.tls = side(c.socket, t.tls)
	if err := c.tls.Handshake(); err != nil {
		return nil, err
	}
	state := c.tls.ConnectionState()
	if c.protocol = state.NegotiatedProtocol; c.protocol == "" {
		return nil, fmt.Errorf("the peer doesn't speak %s", t.protocols()[0])
	}
	c.peer, err = pki.Member(state.PeerCertificates[0])
	return c, err
}

// admit accepts a peer, for good, unless a later generation has been, or its group is retired.
func (t *Transport) admit(c *conn) error {
	if c.peer.ID() == t.self {
		return errors.New("the peer claims to be this node")
	}
	if t.retired(c.peer) {
		return fmt.Errorf("the group of node %v has been retired", c.peer.ID())
	}
	if err := t.config.Directory.Learn(c.peer); err != nil {
		return err
	}
	if t.replaced(c.peer) {
		return fmt.Errorf("generation %d of node %v has been replaced", c.peer.Generation, c.peer.ID())
	}
	return nil
}
