// Package client calls the services of a Meridian grid, and gives access to its API for operators.
//
//	c, err := client.Dial(ctx, client.Config{Gateways: gateways, Token: token})
//	if err != nil { ... }
//	defer c.Close()
//	reply, err := c.Call(ctx, "counter", "add", []byte("5"))
//
// A call runs at most once, and the calls that one Session makes to one service run in the order in which
// they were made. That holds through lost connections, failed gateways, elections and moves, all of which
// the client rides out by resending. So don't retry on top of it: a second Call is a second call. If there
// is no reply, the error says which of three things is true. See Error. A call to a service that could not take
// it in time is refused at once, with the code "overloaded" and a RetryAfter.
//
// Calls are pipelined and batched over a few connections. An idle client sends at once.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math"
	"net"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"meridian/api/v1/apiv1connect"
	"meridian/internal/protocol/outcome"
)

// Config says how to reach a grid. Only Gateways are needed, and Token or RenewToken.
type Config struct {
	// Gateways are URLs, such as https://grid.example.com:7100. Plain http is only for loopback.
	Gateways []string
	Token    string
	// RenewToken, if set, is asked for a token when there is none, and whenever a gateway refuses the last, as it does one that has expired.
	// Calls that are under way go on with the new one. If it fails they fail, so it should retry what may pass. They also fail, as
	// ErrOutcomeUnknown, if the new token has other sessions: see docs/users.md.
	RenewToken func(context.Context) (string, error)
	// CA holds, in PEM, the certificates that the gateways' are checked against. The default is the system's.
	CA []byte
	// Timeout is how long a call may take, resends included. The default is a minute. For a service that defers its
	// replies for longer, which it may for up to an hour, set a longer one. An export fails if nothing of it comes for this long.
	Timeout time.Duration
	// Connections is how many are used for calls. The default is one for each gateway.
	Connections int
	// MaxInFlight and MaxInFlightBytes bound the calls that have no outcome yet. Beyond them a call is
	// refused. The defaults are 2^19 calls and 512 MiB. Beyond half of either, a session sends no more calls to a service
	// for which 16 of its calls have outlasted Timeout.
	MaxInFlight      int
	MaxInFlightBytes int
}

func (cfg *Config) setDefaults() {
	setDefault(&cfg.Timeout, time.Minute)
	cfg.Timeout = min(cfg.Timeout, math.MaxInt64/2) // so that a deadline can't overflow
	setDefault(&cfg.Connections, len(cfg.Gateways))
	setDefault(&cfg.MaxInFlight, 1<<19)
	setDefault(&cfg.MaxInFlightBytes, 512<<20)
}

func setDefault[T int | time.Duration](field *T, value T) {
	if *field <= 0 {
		*field = value
	}
}

// A Client is safe for use by many goroutines.
type Client struct {
	cfg      Config
	token    credential
	gateways []*url.URL
	tls      *tls.Config
	api      *failover
	grid     apiv1connect.GridClient
	session  *Session
	links    []*link
	epoch    time.Time // the links' clocks count from here

	inFlight, inFlightBytes atomic.Int64
	queries                 atomic.Uint64 // so far

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// New returns a client that connects when it is first used.
func New(cfg Config) (*Client, error) {
	if len(cfg.Gateways) == 0 {
		return nil, errors.New("no gateway was given")
	}
	if err := checkToken(cfg.Token); err != nil {
		return nil, err
	}
	cfg.setDefaults()
	c := &Client{cfg: cfg, tls: &tls.Config{MinVersion: tls.VersionTLS12}, epoch: time.Now()}
	c.token.present.Store(&cfg.Token)
	c.token.renewing = make(chan struct{}, 1)
	for _, gateway := range cfg.Gateways {
		u, err := parseGateway(gateway)
		if err != nil {
			return nil, err
		}
		c.gateways = append(c.gateways, u)
	}
	if len(cfg.CA) > 0 {
		if c.tls.RootCAs = x509.NewCertPool(); !c.tls.RootCAs.AppendCertsFromPEM(cfg.CA) {
			return nil, errors.New("the CA holds no certificate in PEM")
		}
	}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.api = newFailover(c)
	c.grid = apiv1connect.NewGridClient(c.api, c.gateways[0].String(), connect.WithInterceptors(connect.UnaryInterceptorFunc(c.inOrder), connect.UnaryInterceptorFunc(inDoubt)))
	for i := range cfg.Connections {
		c.links = append(c.links, newLink(c, i))
	}
	c.session = c.NewSession()
	return c, nil
}

// Dial is New, and then checks that some gateway answers and accepts the token.
func Dial(ctx context.Context, cfg Config) (*Client, error) {
	c, err := New(cfg)
	if err != nil {
		return nil, err
	}
	if err = c.findGateway(ctx, shortestSilence); timedOut(err) && !isFinal(err) && ctx.Err() == nil {
		err = c.findGateway(ctx, longestSilence)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// findGateway also spares the links, which have yet to start, a try of each gateway that it has found to fail.
func (c *Client) findGateway(ctx context.Context, silence time.Duration) error {
	var failures []error
	var refusal error
	for i, gateway := range c.gateways {
		conn, err := c.connect(ctx, gateway, silence)
		if err == nil {
			conn.Close()
		} else if hasCode(err, outcome.Unauthenticated) { // see tokenVerdict
			refusal = err
			continue
		} else if !hasCode(err, outcome.Forbidden) { // a token that may only view is valid all the same
			if failures = append(failures, err); isFinal(err) {
				break
			}
			continue
		}
		c.api.preferred.Store(int64(i))
		for _, l := range c.links {
			l.gateway = max(l.gateway, i)
		}
		return nil
	}
	return cmp.Or(refusal, errors.Join(failures...))
}

func parseGateway(s string) (*url.URL, error) {
	u, err := url.Parse(strings.TrimSuffix(s, "/"))
	if err != nil || u.Host == "" || u.Path != "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%q is not a gateway: write it as https://HOST:PORT", s)
	}
	if host := u.Hostname(); u.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return nil, fmt.Errorf("%s would carry the token in the clear: use https off loopback", s)
	}
	return u, nil
}

// Grid returns the API for deploying, moving and watching. A request goes to another gateway if the first
// can't be connected to; a change that has been sent is not sent again. If its fate is unknown, the error is
// UNAVAILABLE, or else that of the caller's context.
func (c *Client) Grid() apiv1connect.GridClient { return c.grid }

// Call is Session.Call on a session that belongs to the client.
func (c *Client) Call(ctx context.Context, address, method string, body []byte) (Reply, error) {
	return c.session.Call(ctx, address, method, body)
}

// CallBy is Session.CallBy on a session that belongs to the client.
func (c *Client) CallBy(ctx context.Context, deadline time.Time, address, method string, body []byte) (Reply, error) {
	return c.session.CallBy(ctx, deadline, address, method, body)
}

// Close ends every call that is under way with an error, and waits for their callbacks. It must not be
// called from one.
func (c *Client) Close() error {
	c.cancel()
	for _, l := range c.links {
		l.close()
	}
	c.running.Wait()
	c.api.close()
	return nil
}

func (c *Client) reserve(bytes int) bool {
	calls, total := c.inFlight.Add(1), c.inFlightBytes.Add(int64(bytes))
	if calls > int64(c.cfg.MaxInFlight) || total > int64(c.cfg.MaxInFlightBytes) {
		c.release(bytes)
		return false
	}
	return true
}

func (c *Client) halfFull() bool {
	return 2*c.inFlight.Load() >= int64(c.cfg.MaxInFlight) || 2*c.inFlightBytes.Load() >= int64(c.cfg.MaxInFlightBytes)
}

func (c *Client) release(bytes int) {
	c.inFlight.Add(-1)
	c.inFlightBytes.Add(-int64(bytes))
}
