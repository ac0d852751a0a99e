package gateway

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"time"

	"meridian/internal/gateway/fanout"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

// A subscription is a request that lasts. Package fanout finds its events, and listeners.go bounds what it holds.

func isSubscription(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, events.Path) }

// opening has a browser come back soon after its stream has ended, as at a gateway's restart.
const opening = "retry: 500\n"

// guardSubscriptions is guard for requests that have a pool of their own. A browser's EventSource can't set a header, so here the
// token may be in the URL, as in RFC 6750.
func (g *Gateway) guardSubscriptions() http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if secret := r.URL.Query().Get("access_token"); secret != "" && r.Header["Authorization"] == nil {
			r.Header.Set("Authorization", "Bearer "+strings.TrimSpace(secret)) // as HTTP trims a header
		}
		b, d := g.enter(r, token.Needs(token.Call), plainWeight)
		if d != nil {
			g.strangers.serve(w, r, func() { writeProblem(w, d.code.Problem(d.detail)) })
			return
		}
		defer visitorOf(r).admit()()
		ctx, stop := b.bind(r.Context())
		defer stop()
		s, timeout, d := parseSubscription(w, r, b)
		var l *listener
		if d == nil && r.ProtoMajor > 1 && g.strangers.swamped() {
			d = &denial{outcome.Unavailable, errSwamped.Error()}
		} else if d == nil {
			l, d = g.listeners.add(ctx, w, b)
		}
		if d != nil {
			defer b.leave(plainWeight)
			g.refuseSubscription(w, r, d.ending())
			return
		}
		b.leave(plainWeight)
		defer g.listeners.remove(l)
		defer visitorOf(r).listen(r.ProtoMajor > 1)()
		defer visitorOf(r).stream()()
		defer context.AfterFunc(g.ctx, func() { l.end(context.Canceled) })()
		g.serveSubscription(w, r, l, s, timeout)
	})
}

// parseSubscription also decides whether the token allows it.
func parseSubscription(w http.ResponseWriter, r *http.Request, b *bearer) (s fanout.Subscription, timeout time.Duration, d *denial) {
	var c pipeline.Call
	switch {
	case r.Method != http.MethodGet:
		w.Header().Set("Allow", http.MethodGet)
		return s, 0, &denial{outcome.WrongMethod, "a subscription is a GET"}
	case r.ContentLength != 0:
		return s, 0, &denial{outcome.Malformed, "a subscription has no body"}
	case !parseTarget(r.URL.EscapedPath(), events.Path, &c):
		return s, 0, &denial{outcome.Malformed, "a subscription's path is " + events.Path + "ADDRESS/TOPIC"}
	}
	s.Address, s.Topic, s.Caller, s.Subject = string(c.Address), string(c.Method), b.caller, b.sessionSubject
	if code, detail := pipeline.CheckTarget(c.Address, []byte(events.Method), 0); detail != "" {
		return s, 0, &denial{code, detail}
	}
	err := grid.CheckTopic(s.Topic)
	after := cmp.Or(r.Header.Get("Last-Event-ID"), r.URL.Query().Get("after")) // a browser adds the first when it connects again
	if s.AtEnd = after == ""; err == nil && !s.AtEnd {
		s.After, err = events.ParseID(after)
	}
	if err != nil {
		return s, 0, &denial{outcome.Malformed, err.Error()}
	}
	d = cmp.Or(parseRequestHeaders(r.Header, &c), b.mayListen(c.Address, c.Method))
	return s, cmp.Or(pipeline.Duration(c.Timeout), defaultTimeout), d
}

// mayListen is the one place where a token's claims are held against a subscription. Its service's group judges the tenant.
func (b *bearer) mayListen(address, topic []byte) *denial {
	if err := b.CheckTopic(address, topic); err != nil {
		return &denial{outcome.Forbidden, err.Error()}
	}
	return nil
}

func (g *Gateway) refuseSubscription(w http.ResponseWriter, r *http.Request, e ending) {
	g.metrics.subscriptions[e.Code].Inc()
	http.NewResponseController(w).SetWriteDeadline(time.Now().Add(strangerTimeout))
	g.writeEnding(w, &e)
	flushStream(w, r)
}

func (g *Gateway) serveSubscription(w http.ResponseWriter, r *http.Request, l *listener, s fanout.Subscription, timeout time.Duration) {
	l.control.SetReadDeadline(time.Time{})
	l.control.SetWriteDeadline(time.Time{}) // see listeners.sweep
	// This goroutine writes the first delivery, the heartbeats and the end. The gateway's writers send all else.
	own, turns, opened := make(chan fanout.Delivery, 1), &writer{listener: l}, false
	member := g.cfg.Fanout.Join(s, func(d fanout.Delivery) {
		if opened && d.Failure == nil {
			g.writers.deliver(turns, d)
			return
		}
		opened = true
		own <- d
	})
	defer member.Leave()
	turns.send = func(d fanout.Delivery) {
		if l.send(d.Text...) {
			g.metrics.events.Add(float64(d.Events))
			member.Next()
		}
	}

	var d fanout.Delivery
	select {
	case d = <-own:
	case <-time.After(timeout):
		d.Failure = &router.Outcome{Code: outcome.Unavailable}
	case <-l.ctx.Done():
		if d.Failure = l.whyEnded(); context.Cause(l.ctx) == token.ErrExpired { // it was good when it came, so its client is to try on
			d.Failure = &router.Outcome{Code: outcome.Unavailable}
		}
	}
	if d.Failure != nil {
		g.refuseSubscription(w, r, failedSubscription(d.Failure, s))
		return
	}
	g.metrics.subscriptions[outcome.Replied].Inc()
	header := w.Header()
	header.Set("Content-Type", events.ContentType)
	header.Set("Cache-Control", "no-store, no-transform")
	header.Set("X-Accel-Buffering", "no") // for nginx
	header["X-Content-Type-Options"] = noSniff
	if d.Bytes == 0 {
		d.Text = [][]byte{[]byte(events.Heartbeat)}
	}
	d.Text = append([][]byte{[]byte(opening)}, d.Text...)
	turns.send(d)
	failure := l.await(own)

	l.end(nil) // so no writer begins, and the lock waits for one that has
	l.mu.Lock()
	defer l.mu.Unlock()
	// A client that is told nothing connects again, which is right if the reason can pass.
	if failure.Code != outcome.Unavailable {
		e := failedSubscription(failure, s)
		problem, _ := json.Marshal(e.problem())
		l.write(events.AppendEnd(nil, problem))
	}
	l.control.SetWriteDeadline(time.Now().Add(farewellTimeout))
}

func failedSubscription(o *router.Outcome, s fanout.Subscription) ending {
	e := ending{Outcome: *o, retryable: o.Code.Retryable()}
	if e.Code == outcome.UnknownAddress {
		e.Body = fmt.Appendf(nil, "no service has the address %q", s.Address)
	}
	return e
}
