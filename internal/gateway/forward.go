package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"meridian/internal/gateway/admin"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/pipeline"
)

const (
	// idleGrace is how long an idle connection may still bring a request once the successor has taken over. Closing one
	// can cross a request, which is unlikely only after such a silence.
	idleGrace = 5 * time.Second
	// forwardLimit outlasts any call that a service has taken.
	forwardLimit = pipeline.MaxDeferredTimeout
	forwardPoll  = 20 * time.Millisecond
)

// A forwarder carries a gateway through an upgrade. The successor gets the listening socket, but a connection of TLS or
// HTTP/2 can't change its process, and an open call may last for minutes. So this process keeps its connections until
// they end, and passes what comes on them to the successor, as an ordinary client. See journal/rolling-out.md.
type forwarder struct {
	successor   atomic.Pointer[url.URL] // nil until Forward
	uplinks     sync.Map                // *bearer → *uplink
	connections atomic.Int64            // that are open, without pipelines
	patience    context.Context         // ends when open calls are to end as timed out
	giveUp      context.CancelFunc
}

// toSuccessor checks no certificate: it connects only to the socket that this process holds open.
var toSuccessor = &http.Transport{DisableKeepAlives: true, DisableCompression: true, TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}

// Forward is Shutdown for a gateway whose listening socket another process now serves. Serve must have returned. Open calls
// are sent again through that process, under the identities that they have. Pipelines are closed, since their clients resend.
// Forward returns when the last connection has ended. If ctx ends first, the calls that are still open time out.
func (g *Gateway) Forward(ctx context.Context, socket net.Addr) error {
	successor := &url.URL{Scheme: "http", Host: socket.String()}
	if g.cfg.TLS != nil {
		successor.Scheme = "https"
	}
	g.forwarder.successor.Store(successor)
	g.cancel()
	g.cfg.Router.Resign()
	ctx, cancel := context.WithTimeout(ctx, forwardLimit)
	defer cancel()
	for began := time.Now(); g.forwarder.connections.Load() > 0 && time.Since(began) < idleGrace && process.Sleep(ctx, forwardPoll); {
	}
	closing, closeAll := context.WithCancel(context.WithoutCancel(ctx))
	defer closeAll()
	defer context.AfterFunc(ctx, func() {
		g.forwarder.giveUp()
		time.AfterFunc(farewellTimeout, closeAll) // those answers have yet to be written
	})()
	return g.Shutdown(closing)
}

// attach puts the forwarder in front of a server's handler. It needs a context that ends when it begins to forward.
func (f *forwarder) attach(serving context.Context, server *http.Server) {
	f.patience, f.giveUp = context.WithCancel(context.Background())
	own, follow := server.Handler, server.ConnState
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		switch follow(conn, state); state {
		case http.StateNew:
			f.connections.Add(1)
		case http.StateClosed, http.StateHijacked:
			f.connections.Add(-1)
		}
	}
	proxy := &httputil.ReverseProxy{
		Transport: toSuccessor, ErrorLog: server.ErrorLog,
		Rewrite:        func(r *httputil.ProxyRequest) { r.SetURL(f.successor.Load()) },
		ModifyResponse: func(r *http.Response) error { f.sayLast(r.Header); return nil },
		// Any status would claim to know what has become of the request.
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) },
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case f.successor.Load() == nil && (isCall(r) || isQuery(r) || admin.RunsHandler(r.URL.Path)):
			own.ServeHTTP(w, r)
		case f.successor.Load() == nil: // it would wait in vain for a router that has left the network
			ctx, cancel := context.WithCancel(r.Context())
			defer cancel()
			defer context.AfterFunc(serving, func() {
				if f.successor.Load() != nil {
					cancel()
				}
			})()
			own.ServeHTTP(w, r.WithContext(ctx))
		case r.URL.Path == pipeline.Path:
			panic(http.ErrAbortHandler) // its client dials again
		default:
			control := http.NewResponseController(w)
			control.SetReadDeadline(time.Time{}) // the successor's deadlines hold
			control.SetWriteDeadline(time.Time{})
			visitorOf(r).release()
			defer visitorOf(r).admit()()
			if isSubscription(r) { // it would keep this process alive. Its client resumes, on another connection
				ctx, cancel := context.WithTimeout(r.Context(), idleGrace)
				defer cancel()
				r = r.WithContext(ctx)
			}
			proxy.ServeHTTP(w, r)
		}
	})
}

// sayLast has a response tell its client to connect again, if that would reach a successor.
func (f *forwarder) sayLast(header http.Header) {
	if f.successor.Load() != nil {
		header.Set("Connection", "close")
	}
}

// release stops rationing what is read from a connection. The successor checks its tokens, and reads at its own pace.
func (v *visitor) release() {
	v.endStrangeness()
	v.debtor.Store(nil)
	v.repay(int(v.debt.Load()))
}
