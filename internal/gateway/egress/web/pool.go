package web

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/protocol/outside"
)

const (
	idleTimeout = 30 * time.Second
	maxIdle     = 256 // connections of one tenant
	maxStalled  = 64  // see finishWriting
	// closePatience is how long a server is given to hang up first.
	closePatience = time.Second
)

// A route says which requests may share a connection. What a server sends late, such as a body after HEAD, is taken for the next
// response. So the next request must have the same secrets, which are then struck from it.
type route struct{ scheme, host, secrets string }

// A connection carries one request at a time.
type connection struct {
	net.Conn         // with TLS, if there is any
	socket   *socket // under that
	budget   io.LimitedReader
	in       *bufio.Reader // reads through the budget
	heard    chan error    // gets the result of listen
}

// A socket notes the end of its stream, which package tls doesn't tell from a proper close.
type socket struct {
	net.Conn
	ended  bool
	writes atomic.Int64
}

func (s *socket) Write(p []byte) (int, error) {
	defer s.writes.Add(1)
	return s.Conn.Write(p)
}

func (s *socket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	s.ended = s.ended || errors.Is(err, io.EOF)
	return n, err
}

// listen waits for the first byte of a response, whose head is then bounded.
func (c *connection) listen() error {
	c.budget.N = outside.MaxHeadBytes
	_, err := c.in.Peek(1)
	return err
}

// write sends in one piece a request that asks its server to hang up.
func (c *connection) write(r *http.Request) error {
	if !r.Close {
		return r.Write(c)
	}
	var whole bytes.Buffer
	if err := r.Write(&whole); err != nil {
		return err
	}
	_, err := whole.WriteTo(c)
	return err
}

// closeLast lets the server hang up first, since the end that does can't use its port again for a minute. Under TLS the farewell asks
// for that, and the server reads it only after the whole body.
func (c *connection) closeLast() {
	defer c.socket.Close()
	if secured, ok := c.Conn.(*tls.Conn); ok && secured.CloseWrite() != nil {
		return
	}
	c.socket.SetReadDeadline(time.Now().Add(closePatience))
	io.CopyN(io.Discard, c.socket, outside.MaxHeadBytes)
}

// A pool has one tenant's connections. Each was checked by the guard when it was made.
type pool struct {
	guard guard
	tls   *tls.Config // or nil

	stalled chan struct{} // has an item for each request that is still written after its answer was given

	mu     sync.Mutex
	idle   map[route][]*connection // the latest last
	count  int
	closed bool
}

// dial returns a new connection, on which listen is running.
func (p *pool) dial(ctx context.Context, to route, serverName string) (*connection, error) {
	raw, err := p.guard.dial(ctx, to.host)
	if err != nil {
		return nil, err
	}
	c := &connection{socket: &socket{Conn: raw}, heard: make(chan error, 1)}
	if c.Conn = c.socket; to.scheme == "https" {
		config := new(tls.Config)
		if p.tls != nil {
			config = p.tls.Clone()
		}
		config.ServerName = serverName
		secured := tls.Client(c.socket, config)
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		if err := secured.HandshakeContext(ctx); err != nil {
			raw.Close()
			return nil, err
		}
		c.Conn = secured
	}
	c.budget.R = c.Conn
	c.in = bufio.NewReader(&c.budget)
	go func() { c.heard <- c.listen() }()
	return c, nil
}

// take returns an idle connection, on which listen is running, or nil.
func (p *pool) take(to route) *connection {
	p.mu.Lock()
	defer p.mu.Unlock()
	idle := p.idle[to]
	if len(idle) == 0 {
		return nil
	}
	c := idle[len(idle)-1]
	p.unlist(to, c)
	return c
}

// put keeps a connection until it is taken, its time is up, or its server says anything.
func (p *pool) put(to route, c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || p.count == maxIdle {
		go c.Close()
		return
	}
	p.idle[to], p.count = append(p.idle[to], c), p.count+1
	timer := time.AfterFunc(idleTimeout, func() { p.dropIfIdle(to, c) })
	go func() {
		err := c.listen()
		timer.Stop()
		p.dropIfIdle(to, c)
		c.heard <- err
	}()
}

func (p *pool) dropIfIdle(to route, c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.unlist(to, c) {
		go c.Close()
	}
}

// unlist needs the lock. It reports whether the connection was idle.
func (p *pool) unlist(to route, c *connection) bool {
	i := slices.Index(p.idle[to], c)
	if i < 0 {
		return false
	}
	if p.idle[to], p.count = slices.Delete(p.idle[to], i, i+1), p.count-1; len(p.idle[to]) == 0 {
		delete(p.idle, to)
	}
	return true
}

// dropIdle closes the idle connections of a route.
func (p *pool) dropIdle(to route) {
	for c := p.take(to); c != nil; c = p.take(to) {
		c.socket.Close()
	}
}

// close closes the idle connections, and each other when its request has ended.
func (p *pool) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, idle := range p.idle {
		for _, c := range idle {
			c.socket.Close()
		}
	}
	p.idle, p.count, p.closed = nil, 0, true
}
