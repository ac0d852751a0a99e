// Package web is the egress.Client that speaks HTTP. It connects only through its guard, uses no proxy, follows no redirect, unpacks
// nothing, and bounds the size of a response and the time for it.
//
// An attempt is one request, written once on one connection. So this package uses net/http only to encode and decode. Its Transport
// would resend by itself, drop a response that comes before the request's end, and log what a server sends unasked.
// It speaks only HTTP/1.1, so that a request which hangs or floods shares its connection with none.
package web

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"meridian/internal/gateway/egress"
	"meridian/sdk/webrules"
)

const (
	maxReasonBytes = 1 << 10
	// writeGrace is how long after its response a request may take to be written, for its connection to be kept.
	writeGrace = 50 * time.Millisecond
	// See lateBody. The start outlasts a delayed acknowledgement, which takes 40 ms.
	smallBodyBytes, headStart = 32 << 10, 50 * time.Millisecond
	// onePieceBytes is the largest body that leaves in one write with its head. Both fit a new connection's first window.
	onePieceBytes = 8 << 10
	// stallTime is how long a server that has accepted a request may leave its body unread, before its answer is given all the same.
	stallTime = 2 * time.Second
)

// A Client is safe for concurrent use.
type Client struct {
	// TLS, if set before the first request, replaces the machine's roots and Go's settings.
	TLS *tls.Config

	resolver Resolver
	dialer   Dialer
	ctx      context.Context // ends at Close
	cancel   context.CancelFunc

	mu    sync.Mutex
	pools map[string]*pool // by tenant
}

// New returns a Client. With nil it takes the machine's resolver, and its network.
func New(resolver Resolver, dialer Dialer) *Client {
	c := &Client{resolver: resolver, dialer: dialer, pools: map[string]*pool{}}
	if resolver == nil {
		c.resolver = net.DefaultResolver
	}
	if dialer == nil {
		c.dialer = new(net.Dialer)
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Close ends all attempts and connections.
func (c *Client) Close() {
	c.cancel()
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.pools {
		p.close()
	}
}

// poolFor returns one whose connections were checked against the attempt's hosts.
func (c *Client) poolFor(a *egress.Attempt) *pool {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.pools[a.Tenant]
	if p == nil || !slices.Equal(p.guard.allowed, a.Allowed) {
		if p != nil {
			p.close()
		}
		p = &pool{guard: guard{c.resolver, c.dialer, a.Allowed}, tls: c.TLS, idle: map[route][]*connection{}, stalled: make(chan struct{}, maxStalled)}
		c.pools[a.Tenant] = p
	}
	return p
}

// Send implements egress.Client.
func (c *Client) Send(a *egress.Attempt, done func(egress.Result)) {
	var once sync.Once
	give := func(r egress.Result) { once.Do(func() { done(r) }) }
	go func() { give(c.attempt(a, give)) }()
}

// attempt may give its result early too: see finishWriting.
func (c *Client) attempt(a *egress.Attempt, early func(egress.Result)) egress.Result {
	ctx, cancel := context.WithTimeout(c.ctx, a.Timeout)
	defer cancel()
	secrets := webrules.SecretsOf(a.Headers)
	result, err := c.poolFor(a).send(ctx, a, secrets, early)
	if err != nil {
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		_, notTLS := errors.AsType[tls.RecordHeaderError](err)
		_, refused := errors.AsType[refusal](err)
		reason := secrets.Strike(describe(err))
		result.Failure, result.Lasting = strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "?"), refused || untrusted || notTLS
	}
	return result
}

// send makes one attempt. One that is AtMostOnce gets a new connection, which can't have been closed for being idle.
func (p *pool) send(ctx context.Context, a *egress.Attempt, secrets webrules.Secrets, early func(egress.Result)) (result egress.Result, err error) {
	to := route{a.Target.Scheme, a.Host, strings.Join(secrets, "\n")}
	var c *connection
	if !a.AtMostOnce {
		c = p.take(to)
	}
	wasIdle := c != nil
	if !wasIdle {
		if c, err = p.dial(ctx, to, a.Target.Hostname()); err != nil {
			return result, err
		}
	}
	disarm := context.AfterFunc(ctx, func() { c.socket.SetDeadline(time.Unix(1, 0)) })
	// A server may answer before it has read all, and hang up. So a write that fails ends nothing: the reader finds out.
	request, written := newRequest(a), make(chan error, 1)
	if !wasIdle && to.scheme == "https" && len(a.Body) > smallBodyBytes {
		request.Body = &lateBody{ReadCloser: request.Body}
	}
	go func() { written <- c.write(request) }()
	var reusable bool
	result.Sent = true
	result.Head, result.Body, reusable, err = c.readResponse(request, secrets)
	if err == nil && result.Head.Code() < http.StatusMultipleChoices { // a server that accepts a request at once may still read its body
		written <- p.finishWriting(c, written, func() { early(result) })
	}
	switch inTime := disarm(); {
	case inTime && err == nil && a.AtMostOnce && (request.Close || to.scheme == "https") && endsWell(written):
		go c.closeLast()
	case inTime && reusable && !a.AtMostOnce && endsWell(written):
		p.put(to, c)
	default:
		go c.Close() // TLS's farewell may have to wait
	}
	if wasIdle && err != nil && result.Head == nil { // the others have been idle for longer, and each would cost an attempt
		p.dropIdle(to)
	}
	return result, err
}

// finishWriting waits for the end of a request that its server has accepted. If that has stopped reading, the answer is given, and the
// writing goes on with no flight to count it. So a tenant may have only a few such.
func (p *pool) finishWriting(c *connection, written <-chan error, giveAnswer func()) error {
	for {
		before := c.socket.writes.Load()
		select {
		case err := <-written:
			return err
		case <-time.After(stallTime):
		}
		if c.socket.writes.Load() != before {
			continue
		}
		select {
		case p.stalled <- struct{}{}:
			defer func() { <-p.stalled }()
			giveAnswer()
			return <-written
		default:
		}
	}
}

// A lateBody gives its request's head a start, on a new connection of TLS. By Nagle's algorithm a server may hold an early refusal
// behind its session tickets, and if it then closes with a part of the body unread, it never sends that.
type lateBody struct {
	io.ReadCloser
	begun bool
}

func (b *lateBody) Read(p []byte) (int, error) {
	if !b.begun {
		b.begun = true
		time.Sleep(headStart)
	}
	return b.ReadCloser.Read(p)
}

func endsWell(written <-chan error) bool {
	select {
	case err := <-written:
		return err == nil
	case <-time.After(writeGrace):
		return false
	}
}

// newRequest says "Connection: close" only where closeLast has no other way, and only if the body comes with the head. At those words a
// server that answers first may hang up on the rest.
func newRequest(a *egress.Attempt) *http.Request {
	r := &http.Request{Method: a.Method, URL: a.Target, Header: make(http.Header, len(a.Headers)), ContentLength: int64(len(a.Body))}
	r.Close = a.AtMostOnce && a.Target.Scheme != "https" && len(a.Body) <= onePieceBytes
	for _, h := range a.Headers {
		r.Header.Add(h.Name, h.Value)
	}
	if len(a.Body) > 0 {
		r.Body = io.NopCloser(bytes.NewReader(a.Body))
	}
	return r
}

// isOfTheConnection tells a failure to hear the server from one to understand it.
func isOfTheConnection(err error) bool {
	_, ofNetwork := errors.AsType[net.Error](err)
	return ofNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
}

// describe leaves out the addresses of a connection's ends.
func describe(err error) string {
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		err = failure.Err
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, os.ErrDeadlineExceeded):
		return "the server has not answered in time"
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return "the server has closed the connection"
	}
	return err.Error()
}
