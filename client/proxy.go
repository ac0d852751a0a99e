package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
)

// A ProxyError is an answer that no gateway gave: it is from a proxy in front of one, or from some other server.
type ProxyError struct {
	Host   string
	Server string // as it names itself, if it does
	Status int

	errorPage bool // it may stand for a gateway that has failed: see checkAuthor
}

func (e *ProxyError) Error() string {
	who := "a proxy or another server"
	if e.Server != "" {
		who = fmt.Sprintf("the proxy %.64q", e.Server)
	}
	return fmt.Sprintf("%s at %s, which is no gateway, answered %d %s", who, e.Host, e.Status, http.StatusText(e.Status))
}

// Refused reports whether the proxy has turned the request away. Otherwise it has failed, and may have passed it on first.
func (e *ProxyError) Refused() bool {
	const clientClosed = 499
	return !e.errorPage && e.Status >= 300 && e.Status < clientClosed && e.Status != http.StatusRequestTimeout ||
		e.Status == http.StatusNotImplemented || e.Status == http.StatusHTTPVersionNotSupported
}

// lasting reports whether the same request would be refused again.
func (e *ProxyError) lasting() bool { return e.Refused() && e.Status != http.StatusTooManyRequests }

func proxyError(response *http.Response) *ProxyError {
	return &ProxyError{Host: response.Request.URL.Host, Server: response.Header.Get("Server"), Status: response.StatusCode}
}

const maxErrorBytes = 64 << 10

// readingProcedures can be sent again whatever has become of them.
var readingProcedures = []string{
	apiv1connect.GridQueryProcedure, apiv1connect.GridWhereProcedure, apiv1connect.GridListServicesProcedure, apiv1connect.GridLogsProcedure,
	apiv1connect.GridInspectProcedure, apiv1connect.GridExportProcedure, apiv1connect.GridListMovesProcedure, apiv1connect.GridWaitsProcedure,
	apiv1connect.GridSlowCallsProcedure, apiv1connect.GridExplainProcedure, apiv1connect.GridPlanProcedure, apiv1connect.GridGetAutopilotProcedure,
	apiv1connect.GridStatusProcedure, apiv1connect.GridTopProcedure, apiv1connect.GridDirectoryProcedure, apiv1connect.GridListTenantsProcedure,
	apiv1connect.GridUsageProcedure, apiv1connect.GridListEgressProcedure, apiv1connect.GridListTokensProcedure, apiv1connect.GridAuditProcedure,
}

// checkAuthor turns a response of the API into an error if it isn't a gateway's. Connect would guess a code from its
// status, and a proxy's 404 or 401 would pass for the grid's word on a service or a token.
//
// A proxy that has passed a request on, and lost its gateway, may redirect to an error page, or fail to serve one. Where requests are
// known to reach a gateway, that is the likely meaning of such a status. Elsewhere the address is likelier to be wrong, but only a read can risk that guess.
// A change is in doubt even if the page is one that the proxy forbids, or wants a password for: see checkAddress.
func (r *route) checkAuthor(response *http.Response) (*http.Response, error) {
	if response.StatusCode == http.StatusOK {
		r.reached.Store(true)
		r.checked.Store(true)
		r.namesFormats.Store(response.Header.Get(apiv1.FormatsHeader) != "")
		return response, nil
	}
	body := response.Body
	start, err := io.ReadAll(io.LimitReader(body, maxErrorBytes))
	var own struct{ Code connect.Code }
	_ = json.Unmarshal(start, &own) // anything else leaves no code
	long := len(start) == maxErrorBytes && bytes.HasPrefix(start, []byte(`{"code":`))
	if unknownProcedure := string(start) == "404 page not found\n" && r.mayLack(response); err != nil || own.Code != 0 || long || unknownProcedure {
		r.checked.Store(true)
		response.Body = struct {
			io.Reader
			io.Closer
		}{io.MultiReader(bytes.NewReader(start), body), body}
		return response, nil
	}
	body.Close()
	e := proxyError(response)
	if slices.Contains(readingProcedures, response.Request.URL.Path) {
		e.errorPage = r.reached.Load() && (e.Status < http.StatusBadRequest || e.Status == http.StatusNotFound || e.Status == http.StatusMethodNotAllowed)
	} else {
		e.errorPage = e.Refused() && !slices.Contains(faultsOfRequests, e.Status)
	}
	return nil, e.withCode()
}

// faultsOfRequests are the statuses that speak of the request itself. Any other may speak of an error page.
var faultsOfRequests = []int{
	http.StatusBadRequest, http.StatusLengthRequired, http.StatusRequestEntityTooLarge, http.StatusRequestURITooLong, http.StatusUnsupportedMediaType,
	http.StatusExpectationFailed, http.StatusMisdirectedRequest, http.StatusUpgradeRequired, http.StatusTooManyRequests, http.StatusRequestHeaderFieldsTooLarge,
	http.StatusNotImplemented, http.StatusHTTPVersionNotSupported,
}

func (e *ProxyError) withCode() error {
	switch {
	case e.lasting():
		return connect.NewError(connect.CodeFailedPrecondition, e)
	case e.Refused():
		return connect.NewError(connect.CodeResourceExhausted, e)
	default:
		return connect.NewError(connect.CodeUnavailable, e)
	}
}

// checkAddress comes before a change that would be the first request at an address. Afterwards a wrong address could not be told from
// an error page. If it fails, the change has not been sent. It takes the context apart, since the change's own traces its connection.
func (r *route) checkAddress(ctx context.Context, change *http.Request, send func(*http.Request) (*http.Response, error)) error {
	if r.checked.Load() || slices.Contains(readingProcedures, change.URL.Path) || change.Header.Get("Content-Type") != "application/proto" {
		return nil
	}
	// Other paths say nothing of this one. No gateway can carry out a body of one byte, which is no message, and it takes none of the token's rate.
	blank := change.Clone(ctx)
	blank.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader([]byte{0xff})), nil }
	blank.Body, _ = blank.GetBody()
	blank.ContentLength = 1
	response, err := send(blank)
	if err != nil {
		return err
	}
	if response, err = r.checkAuthor(response); err == nil {
		response.Body.Close()
	} else if e, _ := errors.AsType[*ProxyError](err); e.errorPage {
		e.errorPage = false
		return e.withCode()
	}
	return nil
}

// mayLack reports whether a plain 404 can be a gateway's word that it lacks a procedure. Any proxy that is written in Go has the same words.
func (r *route) mayLack(response *http.Response) bool {
	path := response.Request.URL.Path
	inEveryBuild := path == apiv1connect.GridDirectoryProcedure || path == apiv1connect.GridStatusProcedure
	return response.Header.Get(apiv1.FormatsHeader) != "" || !r.namesFormats.Load() && !inEveryBuild
}

// A route carries the API's requests to one gateway. It prefers HTTP/2, whose pings fail the requests that a paused gateway
// would hold, but many proxies speak only HTTP/1.1. TLS negotiates that. Without TLS, the answer to the first try tells.
type route struct {
	negotiating, plainHTTP2 *http.Transport
	onlyHTTP1               atomic.Bool
	reached                 atomic.Bool // some request has succeeded
	checked                 atomic.Bool // a gateway has answered, if only with an error
	namesFormats            atomic.Bool // the last success did, as all of that gateway's do
	setback                 atomic.Pointer[setback]
	uploading               atomic.Int64  // the bytes of the watched requests that have no answer yet
	heard                   atomic.Uint64 // counts the pieces of their answers
}

func newRoute(c *Client) *route {
	dial := func(ctx context.Context, _, address string) (net.Conn, error) {
		return dialer.Dial(ctx, address, longestSilence)
	}
	transport := func() *http.Transport {
		return &http.Transport{
			DialContext: dial, TLSClientConfig: c.tls.Clone(), TLSHandshakeTimeout: longestSilence,
			IdleConnTimeout: time.Minute, Protocols: new(http.Protocols),
			HTTP2: &http.HTTP2Config{SendPingTimeout: probeEvery, PingTimeout: probeTimeout},
		}
	}
	r := &route{negotiating: transport(), plainHTTP2: transport()}
	r.negotiating.Protocols.SetHTTP1(true)
	r.negotiating.Protocols.SetHTTP2(true)
	r.plainHTTP2.Protocols.SetUnencryptedHTTP2(true)
	r.plainHTTP2.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &sniffer{Conn: conn, onlyHTTP1: &r.onlyHTTP1, sniffed: make(chan struct{})}, nil
	}
	return r
}

func (r *route) roundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Scheme == "http" && !r.onlyHTTP1.Load() {
		response, err := r.plainHTTP2.RoundTrip(request)
		if err == nil || !r.onlyHTTP1.Load() || request.GetBody == nil {
			return response, err
		}
		// The server has refused the preface of HTTP/2, so it has seen no request.
		request = request.Clone(request.Context())
		if request.Body, err = request.GetBody(); err != nil {
			return nil, err
		}
	}
	return r.negotiating.RoundTrip(request)
}

func (r *route) close() {
	r.negotiating.CloseIdleConnections()
	r.plainHTTP2.CloseIdleConnections()
}

// A sniffer notices a server that answers in HTTP/1.
type sniffer struct {
	net.Conn
	onlyHTTP1 *atomic.Bool
	begun     bool
	sniffed   chan struct{} // closed after the first read
}

func (s *sniffer) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if !s.begun && bytes.HasPrefix(p[:n], []byte("HTTP/1")) {
		s.onlyHTTP1.Store(true)
	}
	if !s.begun && (n > 0 || err != nil) {
		s.begun = true
		close(s.sniffed)
	}
	return n, err
}

// Write may fail because such a server has answered and hung up. That answer must be read before the connection is given up.
func (s *sniffer) Write(p []byte) (int, error) {
	n, err := s.Conn.Write(p)
	if err != nil {
		select {
		case <-s.sniffed:
		case <-time.After(time.Second):
		}
	}
	return n, err
}
