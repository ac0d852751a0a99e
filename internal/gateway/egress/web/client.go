// Package web is the egress.Client that speaks HTTP. It connects only through its guard, uses no proxy, follows no redirect, unpacks
// nothing, and bounds the size of a response and the time for it.
package web

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/http/httptrace"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/gateway/egress"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
)

const (
	idleTimeout = 30 * time.Second
	maxIdle     = 256 // connections of one tenant
	// maxConnections to one host is above a tenant's flights. It bounds the dials that go on after their requests have timed out.
	maxConnections = 512
	maxReasonBytes = 1 << 10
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

// A pool has one tenant's connections. Each was checked against these hosts when it was made.
type pool struct {
	allowed []string
	kept    *http.Transport
	// single makes a connection for each request. If a connection has been used before and breaks, Go's transport sends a request with an
	// Idempotency-Key again by itself. It never does on a new one, which also can't have been closed for being idle.
	single *http.Transport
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
		p.kept.CloseIdleConnections()
	}
}

func (c *Client) transport(a *egress.Attempt) *http.Transport {
	c.mu.Lock()
	defer c.mu.Unlock()
	p := c.pools[a.Tenant]
	if p == nil || !slices.Equal(p.allowed, a.Allowed) {
		if p != nil {
			p.kept.CloseIdleConnections()
		}
		p = &pool{a.Allowed, c.newTransport(a.Allowed), c.newTransport(a.Allowed)}
		p.single.DisableKeepAlives, c.pools[a.Tenant] = true, p
	}
	if a.AtMostOnce {
		return p.single
	}
	return p.kept
}

// newTransport speaks only HTTP/1.1, so that a request which hangs or floods shares its connection with none.
func (c *Client) newTransport(allowed []string) *http.Transport {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	return &http.Transport{
		DialContext: (&guard{c.resolver, c.dialer, allowed}).dial, Protocols: protocols, DisableCompression: true,
		TLSClientConfig: c.TLS.Clone(), TLSHandshakeTimeout: connectTimeout, MaxResponseHeaderBytes: outside.MaxHeadBytes,
		MaxIdleConns: maxIdle, MaxIdleConnsPerHost: maxIdle, MaxConnsPerHost: maxConnections, IdleConnTimeout: idleTimeout,
	}
}

// Send implements egress.Client.
func (c *Client) Send(a *egress.Attempt, done func(egress.Result)) {
	go func() { done(c.exchange(a)) }()
}

var errTooLarge = refusal{fmt.Errorf("the response is too large: the limits are %d bytes for its body, and %d for its headers", grid.MaxBodyBytes, outside.MaxHeadBytes)}

func (c *Client) exchange(a *egress.Attempt) (result egress.Result) {
	ctx, cancel := context.WithTimeout(c.ctx, a.Timeout)
	defer cancel()
	var connected atomic.Bool // nothing is written before
	var heard atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { connected.Store(true) }, GotFirstResponseByte: func() { heard.Store(true) }}
	secrets := secretsOf(a)
	response, err := c.transport(a).RoundTrip(newRequest(a).WithContext(httptrace.WithClientTrace(ctx, trace)))
	if err == nil {
		defer response.Body.Close()
		result.Head, result.Body, err = read(response, secrets)
	} else if strings.Contains(err.Error(), "response headers exceeded") { // that error has no type
		result.Head, err = outside.NewResponseHead(0), errTooLarge
	}
	if result.Sent = connected.Load(); err != nil {
		_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
		_, notTLS := errors.AsType[tls.RecordHeaderError](err)
		_, refused := errors.AsType[refusal](err)
		malformed := response == nil && heard.Load() && !isOfTheConnection(err)
		reason := secrets.strike(describe(err))
		result.Failure, result.Lasting = strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "?"), refused || untrusted || notTLS || malformed
	}
	return result
}

// isOfTheConnection tells a failure to hear the server from one to understand it.
func isOfTheConnection(err error) bool {
	_, ofNetwork := errors.AsType[net.Error](err)
	return ofNetwork || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, context.Canceled)
}

func newRequest(a *egress.Attempt) *http.Request {
	r := &http.Request{Method: a.Method, URL: a.Target, Header: make(http.Header, len(a.Headers)+1), ContentLength: int64(len(a.Body))}
	for _, h := range a.Headers {
		r.Header.Add(h.Name, h.Value)
	}
	if r.Header["User-Agent"] == nil {
		r.Header["User-Agent"] = []string{"Meridian"}
	}
	if len(a.Body) > 0 {
		r.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(a.Body)), nil }
		r.Body, _ = r.GetBody()
	}
	return r
}

func read(r *http.Response, secrets secrets) (head outside.ResponseHead, body []byte, err error) {
	head = outside.NewResponseHead(r.StatusCode)
	for _, name := range slices.Sorted(maps.Keys(r.Header)) {
		head = head.With(strings.ToLower(name), secrets.strike(strings.Join(r.Header[name], ", ")))
	}
	switch {
	case len(head) > outside.MaxHeadBytes:
		return outside.NewResponseHead(r.StatusCode), nil, errTooLarge
	case r.Body == http.NoBody || r.StatusCode == http.StatusSwitchingProtocols: // no deadline would end a read of that
		return head, nil, nil
	case r.ContentLength > grid.MaxBodyBytes:
		return head, nil, errTooLarge
	}
	if body, err = io.ReadAll(io.LimitReader(r.Body, grid.MaxBodyBytes+1)); err != nil {
		return head, nil, fmt.Errorf("the response has broken off: %s", describe(err))
	} else if len(body) > grid.MaxBodyBytes {
		return head, nil, errTooLarge
	} else if len(secrets) > 0 {
		body = []byte(secrets.strike(string(body)))
	}
	return head, body, nil
}

// describe leaves out the addresses of a connection's ends.
func describe(err error) string {
	if failure, ok := errors.AsType[*net.OpError](err); ok {
		err = failure.Err
	}
	switch {
	case errors.Is(err, context.DeadlineExceeded):
		return "the server has not answered in time"
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		return "the server has closed the connection"
	}
	return err.Error()
}

// secrets are the values that must not come back to a service. Servers quote a key that they refuse, and some echo all headers.
type secrets []string

func secretsOf(a *egress.Attempt) (all secrets) {
	for _, h := range a.Headers {
		if !h.Secret {
			continue
		}
		all = append(all, h.Value)
		if _, credentials, _ := strings.Cut(h.Value, " "); len(credentials) >= egress.MinSecretBytes { // after a word such as Bearer
			all = append(all, credentials)
		}
	}
	return all
}

// strike makes no text longer, since no secret is shorter than its mark.
func (all secrets) strike(text string) string {
	for _, secret := range all {
		text = strings.ReplaceAll(text, secret, "[secret]")
	}
	return text
}
