package gateway

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// A query passes the checks of a call, and holds room like one. It has no identity, and its outcome is never unknown.

const queryPath = "/v1/query/"

func isQuery(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, queryPath) }

// reserveQuery is reserve for a query. It leaves a quarter of the token's calls in flight to calls.
func (g *Gateway) reserveQuery(b *bearer, room int64) *denial {
	if b.calls.Load() >= int64(b.InFlight-b.InFlight/4) {
		return b.tooManyQueries
	}
	return g.reserveAlone(b, room)
}

// allowsQuery charges a query to the token's rate. It leaves half of a second's worth to calls.
func (b *bearer) allowsQuery() bool {
	return b.rate == nil || b.rate.Tokens() >= float64(b.Rate)/2 && b.rate.Allow()
}

// allows charges a request to the token's rate, if it has one.
func (b *bearer) allows(r *http.Request) bool {
	if isQuery(r) || r.URL.Path == apiv1connect.GridQueryProcedure {
		return b.allowsQuery()
	}
	return b.rate == nil || b.rateFor(r).Allow()
}

func (b *bearer) routedQuery(c *pipeline.Call) router.Query {
	return router.Query{
		Address: c.Address, Method: c.Method, Body: c.Body, Caller: b.caller, Subject: b.sessionSubject,
		Timeout: cmp.Or(pipeline.Duration(c.Timeout), defaultTimeout),
	}
}

// query makes one checked query, and waits for it. It takes over the room that was reserved.
func (g *Gateway) query(ctx context.Context, b *bearer, c *pipeline.Call, room int64) ending {
	began, query, ended := time.Now(), b.routedQuery(c), make(chan router.Outcome, 1)
	g.cfg.Router.Query([]router.Query{query}, func(o router.Outcome) {
		g.release(b, room)
		ended <- o
	})
	c.Body = nil // the router makes its own copy, and only one is charged
	var e ending
	select {
	case e.Outcome = <-ended:
	case <-ctx.Done():
		e.Code = outcome.Unavailable
	}
	if e.Returned != nil {
		c.Body = *e.Returned
		e.Outcome = g.resend(ctx, b, c, began.Add(query.Timeout), false)
	}
	if len(e.Body) <= maxCopiedBytes {
		e.Body = bytes.Clone(e.Body) // so that a client that doesn't read it pins no frame of results
	}
	switch e.Code {
	case outcome.UnknownAddress:
		e.Body = fmt.Appendf(nil, "no service has the address %q", c.Address)
	case outcome.Timeout:
		e.Code = outcome.Unavailable
	}
	e.retryable = e.Code.Retryable()
	g.metrics.querySeconds.Observe(time.Since(began).Seconds())
	return e
}

func (g *Gateway) serveQuery(w http.ResponseWriter, r *http.Request, b *bearer) {
	e := g.queryFromRequest(w, r, b)
	g.metrics.queries[e.Code].Inc()
	w.Header().Set("Cache-Control", "no-store")
	g.writeEnding(w, &e)
}

func (g *Gateway) queryFromRequest(w http.ResponseWriter, r *http.Request, b *bearer) ending {
	http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
	if r.Method != http.MethodPost && r.Method != http.MethodGet {
		w.Header().Set("Allow", "GET, POST")
		return (&denial{outcome.WrongMethod, "a query is a GET or a POST"}).ending()
	}
	c, d := parseQuery(r)
	if d == nil {
		d = check(b, &c, false)
	}
	inURL := c.Body
	room, d := g.takeBody(w, r, b, &c, d, g.reserveQuery)
	if d != nil {
		return d.ending()
	}
	if inURL != nil {
		c.Body = inURL
	}
	ctx, stop := b.bindAfter(r.Context(), g.tokenGrace)
	defer stop()
	return g.query(ctx, b, &c, room)
}

// parseQuery reads all of a query but a body that follows the headers.
func parseQuery(r *http.Request) (c pipeline.Call, d *denial) {
	c.Query = true
	if !parseTarget(r.URL.EscapedPath(), queryPath, &c) {
		return c, &denial{outcome.Malformed, "a query's path is " + queryPath + "ADDRESS/METHOD"}
	}
	parameters, err := url.ParseQuery(r.URL.RawQuery)
	if bodies := parameters["body"]; err != nil || len(bodies) > 1 || len(bodies) == 1 && r.ContentLength != 0 {
		return c, &denial{outcome.Malformed, "a query has one body: the request's, or else ?body= and its bytes, percent-encoded"}
	} else if len(bodies) == 1 {
		c.Body = []byte(bodies[0])
	}
	return c, parseRequestHeaders(r.Header, &c)
}

// Query is /v1/query for those who speak gRPC or Connect.
func (a api) Query(ctx context.Context, r *connect.Request[apiv1.QueryRequest]) (*connect.Response[apiv1.QueryResponse], error) {
	b, c := apiRequestOf(ctx).bearer, pipeline.Call{Query: true, Address: []byte(r.Msg.Address), Method: []byte(r.Msg.Method), Body: r.Msg.Body}
	r.Msg.Body = nil // only one copy is charged
	d := cmp.Or(parseRequestHeaders(r.Header(), &c), check(b, &c, false))
	limitTimeout(ctx, &c)
	room := roomFor(len(c.Body))
	if d == nil {
		d = a.gateway.reserveQuery(b, room)
	}
	var e ending
	if d != nil {
		e = d.ending()
	} else {
		e = a.gateway.query(ctx, b, &c, room)
	}
	if a.gateway.metrics.queries[e.Code].Inc(); e.Code != outcome.Replied {
		return nil, failureFor(r.Peer(), e)
	}
	return connect.NewResponse(&apiv1.QueryResponse{Body: e.Body, Group: uint32(e.Route.Owner), Epoch: uint32(e.Route.Epoch)}), nil
}

// admitQuery takes a pipeline's query. One that is over the token's rate is refused: to slow it would hold up the calls behind it.
func (p *pipe) admitQuery(c *pipeline.Call) {
	b, room := p.bearer, roomFor(len(c.Body))
	c.UsesEras = false
	d := check(b, c, false)
	if d == nil && !b.allowsQuery() {
		d = b.overRate
	}
	if d == nil {
		d = p.gateway.reserveQuery(b, room)
	}
	if d != nil {
		p.gateway.metrics.queries[d.code].Inc()
		p.answer(&pipeline.Outcome{Tag: c.Tag, Code: d.code, RetryAfter: d.retryAfter(), Body: []byte(d.detail)})
		return
	}
	query := b.routedQuery(c)
	query.Tag = c.Tag | uint64(room)<<pipeline.TagBits
	p.queries = append(p.queries, query)
}

// dispatchQueries hands a frame's queries to the router.
func (p *pipe) dispatchQueries() {
	if n := len(p.queries); n > 0 {
		p.gateway.cfg.Router.Query(p.queries, p.takeResult)
		p.queries = make([]router.Query, 0, min(n, maxKeptCalls))
	}
}

func (p *pipe) takeResult(o router.Outcome) {
	if p.gateway.release(p.bearer, int64(o.Tag>>pipeline.TagBits)); o.Returned != nil {
		o.Code = outcome.Unavailable
	}
	p.gateway.metrics.queries[o.Code].Inc()
	p.answer(&pipeline.Outcome{Tag: o.Tag & (1<<pipeline.TagBits - 1), Code: o.Code, Route: o.Route, RetryAfter: o.RetryAfter, Body: o.Body})
}
