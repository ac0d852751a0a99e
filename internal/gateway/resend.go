package gateway

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/protocol/wire"
)

// resend gets, from the successor, the outcome of a call that the router has given back. While an earlier attempt may run,
// a refusal says nothing of the call, and is never passed on.
func (g *Gateway) resend(ctx context.Context, b *bearer, c *pipeline.Call, until time.Time, mayRun bool) router.Outcome {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.forwarder.patience, cancel)()
	for pause := forwardPoll; ; pause = min(2*pause, time.Second/2) {
		c.Timeout = uint64(max(1, time.Until(until).Milliseconds()))
		o := g.uplinkOf(b).call(ctx, c)
		if mayRun = mayRun || o.Code.Kind() != outcome.Refusal; mayRun && o.Code == outcome.StaleEra {
			o.Code = outcome.Expired
		}
		if !mayRun || o.Code.Ran() || o.Code == outcome.Expired {
			return router.Outcome{Code: o.Code, Route: o.Route, Era: o.Era, Body: o.Body, RetryAfter: o.RetryAfter}
		}
		if time.Now().After(until) || !process.Sleep(ctx, pause) {
			return router.Outcome{Code: outcome.Timeout}
		}
	}
}

// sendFirst is resend for a call whose identity was made here, and that the router gave back before it had an era, and so unsent.
func (g *Gateway) sendFirst(ctx context.Context, b *bearer, c *pipeline.Call, until time.Time) router.Outcome {
	o := g.resend(ctx, b, &pipeline.Call{Address: c.Address, UsesEras: true}, until, false)
	switch o.Code {
	case outcome.Replied, outcome.Malformed: // an older gateway doesn't know the question
		c.Era = o.Era
		return g.resend(ctx, b, c, until, false)
	case outcome.Timeout:
		return router.Outcome{Code: outcome.Unavailable}
	}
	return o
}

// An uplink is one token's pipeline to the successor. It lasts until it breaks, or the process ends.
type uplink struct {
	calls    chan pipeline.Call
	broken   chan struct{}
	tags     atomic.Uint64
	outcomes sync.Map // tag → chan pipeline.Outcome
}

// uplinkWeight is about that of the requests for which an uplink stands. As a client's pipelines, a tenant's would soon take all its share.
const uplinkWeight = 2 * plainWeight

// guardPipelines takes those that come from this machine for uplinks, while there is a predecessor. A released build's have no other sign.
func (g *Gateway) guardPipelines() http.Handler {
	ofClient, ofPredecessor := g.guard(token.Call, pipelineWeight, g.servePipeline), g.guard(token.Call, uplinkWeight, g.servePipeline)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if g.cfg.HasPredecessor != nil && g.cfg.HasPredecessor() && isFromThisMachine(r) {
			ofPredecessor.ServeHTTP(w, r)
		} else {
			ofClient.ServeHTTP(w, r)
		}
	})
}

func isFromThisMachine(r *http.Request) bool {
	theirs, err := netip.ParseAddrPort(r.RemoteAddr)
	ours, isTCP := r.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	return err == nil && isTCP && (theirs.Addr().IsLoopback() || theirs.Addr().Unmap() == ours.AddrPort().Addr().Unmap())
}

func (g *Gateway) uplinkOf(b *bearer) *uplink {
	u := &uplink{calls: make(chan pipeline.Call), broken: make(chan struct{})}
	if open, found := g.forwarder.uplinks.LoadOrStore(b, u); found {
		return open.(*uplink)
	}
	go func() {
		defer close(u.broken)
		defer g.forwarder.uplinks.Delete(b)
		secret, err := b.secret, error(nil)
		if !b.IsUser() {
			secret, err = g.cfg.Key.Sign(b.Claims)
		}
		if err != nil {
			return
		}
		target := *g.forwarder.successor.Load()
		target.Path = pipeline.Path
		response, err := toSuccessor.RoundTrip(&http.Request{Method: http.MethodGet, URL: &target, Header: http.Header{
			"Authorization": {"Bearer " + secret}, "Connection": {"Upgrade"}, "Upgrade": {pipeline.Protocol},
		}})
		if err != nil {
			return
		}
		defer response.Body.Close()
		if conn, upgraded := response.Body.(io.ReadWriteCloser); upgraded {
			go u.write(conn)
			u.read(bufio.NewReader(conn))
		}
	}()
	return u
}

func (u *uplink) call(ctx context.Context, c *pipeline.Call) pipeline.Outcome {
	ended := make(chan pipeline.Outcome, 1)
	c.Tag = u.tags.Add(1)
	u.outcomes.Store(c.Tag, ended)
	defer u.outcomes.Delete(c.Tag)
	for calls := u.calls; ; calls = nil {
		select {
		case calls <- *c:
			continue
		case o := <-ended:
			return o
		case <-u.broken:
			if len(ended) > 0 { // its outcome came just before
				return <-ended
			}
		case <-ctx.Done():
		}
		return pipeline.Outcome{Code: outcome.Timeout}
	}
}

func (u *uplink) write(conn io.WriteCloser) {
	defer conn.Close()
	var batch pipeline.Batch
	for {
		select {
		case c := <-u.calls:
			if batch.AddCall(&c); batch.Flush(conn) != nil {
				return
			}
		case <-u.broken:
			return
		}
	}
}

func (u *uplink) read(in *bufio.Reader) {
	for {
		frame, err := pipeline.ReadFrame(in)
		if err != nil {
			return
		}
		for r := wire.Read(frame); r.More(); {
			var o pipeline.Outcome
			if o.Read(&r); r.Err() != nil {
				return
			}
			if ended, waits := u.outcomes.LoadAndDelete(o.Tag); waits {
				ended.(chan pipeline.Outcome) <- o
			}
		}
	}
}
