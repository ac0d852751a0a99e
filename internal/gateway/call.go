package gateway

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

const (
	callPath       = "/v1/call/"
	defaultTimeout = 30 * time.Second
	// verdictTime is how long after a request's timeout the router has to say that its call was never sent.
	verdictTime = 250 * time.Millisecond
)

// An ending is how a single call ended, in the terms that its client is told.
type ending struct {
	router.Outcome
	retryable bool
	held      bool // the request has timed out, and its call keeps its place in a backlog
}

func (d *denial) ending() ending {
	return ending{Outcome: router.Outcome{Code: d.code, RetryAfter: d.retryAfter(), Body: []byte(d.detail)}, retryable: d.code.Retryable()}
}

func (e *ending) problem() outcome.Problem {
	p := e.Code.Problem(strings.ToValidUTF8(string(e.Body), "\uFFFD"))
	p.Retryable = e.retryable
	return p
}

// check finds what would keep a call from being sent. A call that has no session yet will be lent one.
func check(b *bearer, c *pipeline.Call, identified bool) *denial {
	if c.AsksForEra() {
		return checkUpkeep(b, &pipeline.Call{Address: c.Address, Method: []byte("era")}, false)
	}
	if identified && c.IsAck() { // its address, session and number are checked as a call's are
		as := *c
		as.Method, as.Received = []byte("ack"), 0
		return checkUpkeep(b, &as, true)
	}
	if identified && c.IsWithdrawal() && !bytes.HasPrefix(c.Method, []byte("$")) {
		return checkUpkeep(b, c, true) // or a call in doubt whose method is forbidden would hold up its session for good
	}
	if d := checkForm(c, identified); d != nil {
		return d
	}
	return b.mayCall(c.Address, c.Method)
}

// checkUpkeep is for what runs no method, and so needs only leave to call the address.
func checkUpkeep(b *bearer, c *pipeline.Call, identified bool) *denial {
	if d := checkForm(c, identified); d != nil {
		return d
	} else if err := b.CheckService(c.Address); err != nil {
		return &denial{outcome.Forbidden, err.Error()}
	}
	return nil
}

func checkForm(c *pipeline.Call, identified bool) *denial {
	code, detail := pipeline.CheckTarget(c.Address, c.Method, len(c.Body))
	if detail == "" && identified {
		code, detail = c.CheckIdentity()
	}
	if detail != "" {
		return &denial{code, detail}
	}
	return nil
}

func (b *bearer) routed(c *pipeline.Call, session grid.SessionID) router.Call {
	timeout := defaultTimeout
	if c.Timeout != 0 {
		timeout = pipeline.Duration(c.Timeout)
	}
	eras := router.NoEras
	if c.AsksForEra() {
		eras = router.AsksForEra
	} else if c.UsesEras {
		eras = router.ClientsEra
	}
	return router.Call{
		Eras: eras, Era: c.Era, InDoubt: c.InDoubt,
		Address: c.Address, Method: c.Method, Body: c.Body,
		Timeout: timeout, Patience: pipeline.Duration(c.Patience), DeferredTimeout: c.DeferredTimeout(),
		Caller: b.caller, Session: session, Number: c.Number, Received: c.Received, FirstSent: grid.Time(c.FirstSent) * grid.Time(time.Millisecond),
		Deadline: grid.Time(min(c.Deadline, pipeline.MaxStamp)) * grid.Time(time.Millisecond),
	}
}

// call makes one checked call, and waits for it. It takes over the room that was reserved for the call.
func (g *Gateway) call(ctx context.Context, b *bearer, c *pipeline.Call, room int64) ending {
	began, address, lent := time.Now(), string(c.Address), len(c.Session) == 0 && !c.AsksForEra()
	var session pooledSession
	var to borrower
	if lent {
		to = borrower{b.Identity(), g.cfg.Router.PartitionOf(address)}
		if session = g.sessions.take(to, &b.Claims, began); grid.InstanceKey(address) != "" {
			session = session.nextLease(&b.Claims)
		}
		c.Session, c.Patience, c.InDoubt = session.name, 0, false // its client can't resend it
		c.Number, c.Received, c.FirstSent = session.number+1, session.number, uint64(g.cfg.Router.Now().UnixMilli())
	} else {
		session.id = b.Session(c.Session)
	}
	ended := make(chan router.Outcome, 1)
	call := b.routed(c, session.id)
	if lent {
		call.Eras = router.RoutersEra
	}
	g.cfg.Router.Call([]router.Call{call}, func(o router.Outcome) {
		if lent {
			g.acks.note(session.id, owedAck{tenant: b.Tenant, address: address, caller: b.caller, number: session.number + 1}, &o)
		}
		if lent && o.Code.Ran() {
			g.sessions.put(to, pooledSession{session.id, session.number + 1, began, session.name})
		} else if lent && o.Code == outcome.Overloaded && session.number > 0 {
			g.sessions.put(to, session)
		}
		g.release(b, room)
		ended <- o
	})
	c.Body = nil // the router makes its own copy, and only one is charged
	e := ending{Outcome: router.Outcome{Code: outcome.Timeout}}
	// In a backlog a patient call keeps its place, for its resend to join. But its client would take a longer silence for a dead gateway.
	var overdue <-chan time.Time
	if call.Patience > call.Timeout {
		overdue = time.After(call.Timeout + verdictTime)
	}
	select {
	case e.Outcome = <-ended:
	case <-overdue:
		e.held = true
	case <-ctx.Done():
	}
	if e.Returned != nil && e.Code != outcome.Timeout {
		// The service has lost the session, as a revived one does, and so probably all that were lent for it.
		g.sessions.forget(to)
		if c.Session, c.Body = nil, *e.Returned; session.number > 0 && g.reserveAlone(b, room) == nil {
			return g.call(ctx, b, c, room)
		}
	} else if e.Returned != nil {
		c.Body = *e.Returned
		if lent {
			c.UsesEras, c.Era = true, e.Era
		}
		// The successor cuts the time for a call that is not deferred.
		until := began.Add(max(call.Timeout, call.DeferredTimeout))
		if lent && c.Era == 0 {
			e.Outcome = g.sendFirst(ctx, b, c, until)
		} else {
			e.Outcome = g.resend(ctx, b, c, until, !e.TurnedAway)
		}
	}
	if len(e.Body) <= maxCopiedBytes {
		e.Body = bytes.Clone(e.Body) // so that a client that doesn't read it pins no frame of answers
	}
	if lent {
		e.Era = 0 // it is of use only in an identity
	}
	if !c.AsksForEra() {
		g.metrics.seconds.Observe(time.Since(began).Seconds())
	}

	switch e.retryable = e.Code.Retryable(); {
	case e.Code == outcome.UnknownAddress:
		e.Body = fmt.Appendf(nil, "no service has the address %q", address)
	case lent && e.Code == outcome.Timeout:
		e.retryable, e.Body = false, []byte("the call had no identity of the client's, so sending it again could run it twice")
	case lent && (e.Code == outcome.Gap || e.Code == outcome.UnknownSession):
		e.Code, e.retryable = outcome.Unavailable, true // the lent session had expired, which is not the client's affair
	case lent && (e.Code == outcome.Expired && e.TurnedAway || e.Code == outcome.StaleEra):
		e.Code, e.retryable = outcome.Unavailable, true
		e.Body = []byte("the service can't tell this call from those that it has forgotten, as happens just after its group " +
			"was retired while it was down, or if clocks are or were wrong: see `meridian status`")
	case lent && e.Code == outcome.BadStamp:
		e.Code, e.retryable = outcome.Unavailable, true
		e.Body = []byte("the clocks of this gateway and of the service's group disagree: see `meridian status`")
	}
	return e
}

func (g *Gateway) serveCall(w http.ResponseWriter, r *http.Request, b *bearer) {
	e := g.callFromRequest(w, r, b)
	if e.Code != outcome.Replied || !asksForEra(r.Header) {
		g.metrics.count(e.Code)
	}
	g.writeEnding(w, &e)
}

func (g *Gateway) writeEnding(w http.ResponseWriter, e *ending) {
	setRoute(w.Header(), e.Route)
	setEra(w.Header(), e.Era)
	g.forwarder.sayLast(w.Header())
	if e.held {
		w.Header().Set("Meridian-Held", "1")
	}
	if e.Code != outcome.Replied {
		setRetryAfter(w.Header(), e.RetryAfter)
		writeProblem(w, e.problem())
		return
	}
	// A reply is a service's bytes on the console's origin, so no browser may take it for a page.
	header := w.Header()
	header["Content-Type"], header["X-Content-Type-Options"] = octetStream, noSniff
	length := []string{strconv.Itoa(len(e.Body))}
	header["Content-Length"], header["Meridian-Length"] = length, length // a proxy that compresses drops the first
	w.Write(e.Body)
}

var octetStream, noSniff = []string{"application/octet-stream"}, []string{"nosniff"}

func (g *Gateway) callFromRequest(w http.ResponseWriter, r *http.Request, b *bearer) ending {
	http.NewResponseController(w).SetReadDeadline(time.Now().Add(bodyTimeout))
	if r.Method != http.MethodPost {
		w.Header().Set("Allow", http.MethodPost)
		return (&denial{outcome.WrongMethod, "a call is a POST"}).ending()
	}
	c, identified, d := parseCall(r.URL.EscapedPath(), r.Header)
	if d == nil {
		takeForAck(&c, r.ContentLength == 0)
		d = check(b, &c, identified)
	}
	if d == nil && c.AsksForEra() && r.ContentLength != 0 {
		d = &denial{outcome.Malformed, "a question for an era has no body"}
	}
	room, d := g.takeBody(w, r, b, &c, d, g.reserveAlone)
	if d != nil {
		return d.ending()
	}
	ctx, stop := b.bindAfter(r.Context(), g.tokenGrace)
	defer stop()
	return g.call(ctx, b, &c, room)
}

// takeBody reserves room for a request's body, and reads it. It skips that of a request which has been denied, before or now.
func (g *Gateway) takeBody(w http.ResponseWriter, r *http.Request, b *bearer, c *pipeline.Call, d *denial, reserve func(*bearer, int64) *denial) (room int64, _ *denial) {
	if d == nil && r.ContentLength > grid.MaxBodyBytes {
		d = tooLarge
	}
	if room = roomFor(grid.MaxBodyBytes); r.ContentLength >= 0 {
		room = roomFor(len(c.Body) + int(r.ContentLength))
	}
	if d == nil {
		d = reserve(b, room)
	}
	if d != nil {
		skipBody(r)
		return 0, d
	}
	if c.Body, d = readBody(w, r); d == nil && b.ended() != nil {
		d = &denial{outcome.Unauthenticated, b.ended().Error()} // it has ended while the body came
	}
	if d != nil {
		g.release(b, room)
		return 0, d
	}
	http.NewResponseController(w).SetReadDeadline(time.Time{})
	return room, nil
}

var tooLarge = &denial{outcome.TooLarge, fmt.Sprintf("a call's body is at most %d bytes", grid.MaxBodyBytes)}

// readBody needs the length that the request announces to have been checked, and charged.
func readBody(w http.ResponseWriter, r *http.Request) (body []byte, _ *denial) {
	var err error
	if r.ContentLength < 0 {
		body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, grid.MaxBodyBytes))
	} else {
		buffer := bytes.NewBuffer(make([]byte, 0, r.ContentLength+bytes.MinRead)) // so it never grows
		_, err = buffer.ReadFrom(r.Body)
		body = buffer.Bytes()
	}
	r.Trailer = nil // nothing is charged for it
	if _, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return nil, tooLarge
	} else if err != nil {
		return nil, &denial{outcome.Malformed, "the body could not be read: " + err.Error()}
	}
	return body, nil
}

// parseTarget reads the address and the method that follow a prefix.
func parseTarget(escapedPath, prefix string, c *pipeline.Call) bool {
	address, method, _ := strings.Cut(strings.TrimPrefix(escapedPath, prefix), "/")
	address, addressErr := url.PathUnescape(address)
	method, methodErr := url.PathUnescape(method)
	c.Address, c.Method = []byte(address), []byte(method)
	return addressErr == nil && methodErr == nil && address != "" && method != ""
}

// parseCall reads all of a call but its body.
func parseCall(escapedPath string, header http.Header) (c pipeline.Call, identified bool, d *denial) {
	if !parseTarget(escapedPath, callPath, &c) {
		return c, false, &denial{outcome.Malformed, "a call's path is " + callPath + "ADDRESS/METHOD"}
	}
	// A header that is present but empty is an error: its sender believes that it may resend.
	identities := header["Meridian-Call"]
	identified = len(identities) > 0
	if asksForEra(header) {
		c.Method, c.UsesEras = nil, true
	} else if identified && (len(identities) > 1 || !parseIdentity(identities[0], &c)) {
		return c, true, &denial{outcome.Malformed, "send one Meridian-Call header, as SESSION/NUMBER/FIRST_SENT_UNIX_MS or SESSION/NUMBER/FIRST_SENT_UNIX_MS/ERA"}
	}
	if d = parseRequestHeaders(header, &c); d != nil {
		return c, identified, d
	}
	if !parseNumber(header.Get("Meridian-Deadline"), &c.Deadline) {
		return c, identified, &denial{outcome.Malformed, "Meridian-Deadline is a time in milliseconds since 1970"}
	}
	return c, identified, keyWithoutIdentity(header, identified)
}

// asksForEra reports whether a request is no call, but a question. It has a call's path, so that a browser needs no second preflight
// and a proxy no second rule. An older gateway takes it for malformed.
func asksForEra(header http.Header) bool {
	return slices.Equal(header["Meridian-Call"], []string{"era"})
}

// parseRequestHeaders reads the headers that are about one request, and not about its call. The API has them too.
func parseRequestHeaders(header http.Header, c *pipeline.Call) *denial {
	if !parseNumber(header.Get("Meridian-Received"), &c.Received) {
		return &denial{outcome.Malformed, "Meridian-Received is a call's number"}
	}
	if !parseNumber(header.Get("Meridian-Timeout"), &c.Timeout) {
		return &denial{outcome.Malformed, "Meridian-Timeout is a number of milliseconds"}
	}
	if !parseNumber(header.Get("Meridian-Patience"), &c.Patience) {
		return &denial{outcome.Malformed, "Meridian-Patience is a number of milliseconds"}
	}
	doubt := header.Get("Meridian-In-Doubt")
	if c.InDoubt = doubt == "1"; doubt != "" && !c.InDoubt {
		return &denial{outcome.Malformed, "Meridian-In-Doubt is 1, or is left out"}
	}
	return nil
}

// takeForAck drops the method of a request that is otherwise an acknowledgement alone, since a path can't be without one.
func takeForAck(c *pipeline.Call, bodiless bool) {
	if bodiless && c.Number != 0 && c.Received == c.Number && c.FirstSent == 0 {
		c.Method = nil
	}
}

// keyWithoutIdentity refuses a call that has no identity, if its sender may resend it unasked. Go's HTTP client does so if it sees
// a key. A browser does so with any request, if a connection that it has used before breaks, and names an origin in every POST.
func keyWithoutIdentity(header http.Header, identified bool) *denial {
	switch {
	case identified:
	case header[apiv1.KeyHeader] != nil || header["X-"+apiv1.KeyHeader] != nil:
		return &denial{outcome.Malformed, apiv1.KeyHeader + " doesn't make a call safe to resend: give it a session, a number and a time"}
	case header["Origin"] != nil:
		return &denial{outcome.Malformed, "a browser may send a request twice, so a page's call needs an identity: use the TypeScript client, or the header Meridian-Call"}
	}
	return nil
}

func parseIdentity(text string, c *pipeline.Call) bool {
	parts := strings.Split(text, "/")
	if c.UsesEras = len(parts) == 4; len(parts) != 3 && !c.UsesEras || slices.Contains(parts[1:], "") {
		return false
	}
	if c.UsesEras && !parseNumber(parts[3], (*uint64)(&c.Era)) {
		return false
	}
	c.Session = []byte(parts[0])
	return parseNumber(parts[1], &c.Number) && parseNumber(parts[2], &c.FirstSent)
}

// parseNumber takes no text for 0.
func parseNumber(text string, n *uint64) bool {
	if text == "" {
		return true
	}
	var err error
	*n, err = strconv.ParseUint(text, 10, 64)
	return err == nil
}

func setRoute(header http.Header, route grid.Route) {
	if route.Epoch != 0 {
		header.Set("Meridian-Group", route.Owner.String())
		header.Set("Meridian-Epoch", strconv.FormatUint(uint64(route.Epoch), 10))
	}
}

func setEra(header http.Header, era grid.Era) {
	if era != 0 {
		header.Set("Meridian-Era", strconv.FormatUint(uint64(era), 10))
	}
}

// setRetryAfter rounds up, since the header counts whole seconds.
func setRetryAfter(header http.Header, after time.Duration) {
	if after > 0 {
		header.Set("Retry-After", strconv.Itoa(int((after+time.Second-1)/time.Second)))
	}
}

func writeProblem(w http.ResponseWriter, p outcome.Problem) {
	w.Header().Set("Content-Type", outcome.ProblemType)
	w.Header().Set("X-Content-Type-Options", "nosniff")
	switch p.Status {
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", `Bearer realm="meridian"`)
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		if w.Header().Get("Retry-After") == "" {
			setRetryAfter(w.Header(), time.Second)
		}
	}
	w.WriteHeader(p.Status)
	json.NewEncoder(w).Encode(p)
}
