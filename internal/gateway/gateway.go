// Package gateway is the grid's only public door: one HTTP port for calls, the API, metrics and the console.
//
// A gateway decides who may come in, and how much they may bring. It leaves finding the owner to its router,
// and everything that has to be remembered to the services, so any gateway serves any request and one can be
// killed at any moment. Four rules hold throughout:
//
//   - Nothing of a request's body is read before its token has been checked.
//   - A session's id comes from the token's tenant and subject, never from the client alone.
//   - Every call that is let in holds room until it has an outcome, whether or not its client still waits.
//   - Whatever else a request makes the gateway hold is charged to its token too, or else to a small bound for strangers.
//
// docs/http.md describes the endpoints, and docs/security.md what they defend against.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/admin"
	"meridian/internal/gateway/fanout"
	"meridian/internal/gateway/router"
	"meridian/internal/identity/token"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
	"meridian/internal/tracing/timeline"
)

// Config is what a gateway is told at its start. The fields from Dir on are optional.
type Config struct {
	// Router must be the node of the process's world, for as long as the gateway runs.
	Router *router.Router
	// Fanout follows topics through that router.
	Fanout *fanout.Hub
	Key    token.Key
	// Groups are those that the grid began with.
	Groups []grid.GroupID
	Sizes  grid.Sizes
	// Check reports whether the replicas would load a module.
	Check func(code []byte) error
	// Learn, Generation, Machine, Retire, Known and Upgrader are those of admin.Config.
	Learn      func(*apiv1.DirectoryResponse) error
	Generation func(grid.NodeID) uint32
	Machine    func(grid.NodeID) string
	Retire     func([]*apiv1.Group)
	Known      func() []grid.GroupID
	Upgrader   admin.Upgrader

	// Dir keeps the revoked tokens and the tenants' origins, so that they hold after a restart while the registry is down. It is admin.Config's too.
	Dir string
	// HasPredecessor reports whether an earlier process of this gateway still passes calls to this one: see Forward.
	HasPredecessor func() bool
	// TLS holds the certificate. Without it the gateway serves only on loopback.
	TLS *tls.Config
	// Console is served, to anyone, at every path that is not the gateway's own.
	Console http.Handler
	// Metrics are served with the gateway's own.
	Metrics []prometheus.Collector
	Log     *slog.Logger
	// Timeline is the process's own. Without it no call can be explained.
	Timeline *timeline.Recorder
}

const (
	headerTimeout   = 10 * time.Second
	strangerTimeout = 15 * time.Second // to write the response to a request that is not let in
	bodyTimeout     = 30 * time.Second // to read a call, or write its reply
	idleTimeout     = 2 * time.Minute
	maxHeaderBytes  = 16 << 10

	// A gateway is taken to be behind a load balancer if it has been found ready a few times, and lately.
	watchedChecks, watchedWithin = 3, time.Minute
	// noticeTime is how long such a one goes on serving after it has said that it is stopping.
	noticeTime = 8 * time.Second
)

// A Gateway serves until Shutdown.
type Gateway struct {
	cfg        Config
	began      time.Time
	tokenGrace time.Duration
	server     *http.Server
	admin      *admin.Server
	bearers    *bearers
	revoked    sharedList
	tenants    tenants
	sessions   sessionPool
	acks       owedAcks
	metrics    *metrics
	room       atomic.Int64 // taken by all calls and requests in flight
	unsent     atomic.Int64 // bytes that wait for all clients to read them
	strangers  strangers
	forwarder  forwarder
	listeners  *listeners
	writers    *writers

	readyChecks atomic.Int64
	lastReady   atomic.Pointer[time.Time]
	stopping    atomic.Bool
	ctx         context.Context // ends at Shutdown
	cancel      context.CancelFunc
	running     sync.WaitGroup
}

// New starts a gateway's work in the background. End it with Shutdown, even if it has never served.
func New(cfg Config) (*Gateway, error) {
	if err := cfg.Key.Check(); err != nil {
		return nil, err
	}
	if cfg.Router == nil || cfg.Fanout == nil || cfg.Check == nil || cfg.Sizes == nil {
		return nil, errors.New("gateway.Config needs Router, Fanout, Sizes and Check")
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	g := &Gateway{cfg: cfg, began: time.Now(), tokenGrace: tokenGrace, strangers: newStrangers(), listeners: newListeners(), writers: newWriters(runtime.GOMAXPROCS(0))}
	g.admin = admin.New(admin.Config{
		Router: cfg.Router, Key: cfg.Key, Check: cfg.Check, Groups: cfg.Groups, Sizes: cfg.Sizes, Log: cfg.Log,
		Timeline: cfg.Timeline, Learn: cfg.Learn, Generation: cfg.Generation, Machine: cfg.Machine, Retire: cfg.Retire, Known: cfg.Known, Dir: cfg.Dir,
		Upgrader: cfg.Upgrader,
	})
	var err error
	if g.bearers, err = newBearers(cfg.Key, cfg.Dir, cfg.Router.AgreedNow); err != nil {
		cfg.Log.Warn("can't read the list of revoked tokens, and lets nobody in until the registry has given it again", "error", err)
	}
	g.revoked.hasten, g.revoked.patience = make(chan struct{}, 1), spreadTimeout
	g.revoked.publish(&g.bearers.revoked, 0)
	cfg.Router.StandIn(g.revoked.answer)
	if err := g.tenants.load(cfg.Dir); err != nil {
		cfg.Log.Warn("can't read the tenants' origins, and allows none until the registry has given them again", "error", err)
	}
	if g.metrics, err = newMetrics(g); err != nil {
		return nil, err
	}
	g.ctx, g.cancel = context.WithCancel(context.Background())
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(cfg.TLS == nil)
	g.server = &http.Server{
		Handler: g.routes(), Protocols: protocols,
		ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		// Every request begins as a stranger's. One that is let in gets longer.
		ReadTimeout: headerTimeout, WriteTimeout: strangerTimeout, ConnContext: withVisitor, ConnState: followVisitor,
		// A stream's deadline can't end a write to a connection that is not read at all.
		HTTP2:    &http.HTTP2Config{MaxConcurrentStreams: maxStreams, MaxReadFrameSize: 16 << 10, WriteByteTimeout: bodyTimeout},
		ErrorLog: slog.NewLogLogger(cfg.Log.Handler(), slog.LevelDebug),
	}
	if cfg.TLS != nil {
		g.server.TLSConfig = cfg.TLS.Clone()
		g.server.TLSConfig.MinVersion = max(cfg.TLS.MinVersion, tls.VersionTLS12)
		g.server.TLSConfig.GetConfigForClient = allowForARecord
	}
	g.forwarder.attach(g.ctx, g.server)
	loaded := g.tenants.origins.Load()
	g.running.Go(func() { g.keepOrigins(loaded) })
	g.running.Go(g.keepHouse)
	g.running.Go(func() { g.listeners.run(g.ctx, g.metrics.stalledListeners.Inc) })
	g.running.Go(func() { g.admin.Run(g.ctx) })
	return g, nil
}

// Serve takes connections, and returns nil after Shutdown. It closes the listener.
func (g *Gateway) Serve(listener net.Listener) error {
	defer listener.Close()
	listener = door{listener, &g.strangers}
	var err error
	if address, ok := listener.Addr().(*net.TCPAddr); g.cfg.TLS != nil {
		err = g.server.ServeTLS(listener, "", "")
	} else if ok && address.IP.IsLoopback() {
		err = g.server.Serve(listener)
	} else {
		err = fmt.Errorf("%v is not on loopback, so tokens would travel in the clear: give the gateway a certificate", listener.Addr())
	}
	if errors.Is(err, http.ErrServerClosed) {
		return nil
	}
	return err
}

// GiveNotice comes before Shutdown. From then on /readyz says that the gateway is stopping. If a load balancer is
// watching that, it returns only when the balancer has had time to send its requests elsewhere.
func (g *Gateway) GiveNotice() {
	g.stopping.Store(true)
	if g.readyChecks.Load() >= watchedChecks && time.Since(*g.lastReady.Load()) < watchedWithin {
		time.Sleep(noticeTime)
	}
}

// Shutdown lets HTTP requests finish until ctx ends, and then closes everything. Pipelines and subscriptions are closed at once,
// since their clients resend through another gateway.
func (g *Gateway) Shutdown(ctx context.Context) error {
	g.stopping.Store(true)
	g.cancel()
	err := g.server.Shutdown(ctx)
	if err != nil {
		err = g.server.Close()
	}
	select {
	case <-g.acks.send(g.cfg.Router, time.Now()):
	case <-time.After(farewellTimeout):
	}
	g.running.Wait()
	return err
}

func (g *Gateway) routes() http.Handler {
	mux := http.NewServeMux()
	open := g.strangers.open
	mux.Handle("/healthz", open(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") }))
	mux.Handle("/readyz", open(g.serveReady))
	mux.Handle(pipeline.Path, g.guardPipelines())
	mux.Handle("/metrics", g.guardPlain(token.View, g.serveMetrics))
	mux.Handle("/debug/pprof/", g.guardPlain(token.Operate, pprof.Index))
	mux.Handle("/debug/pprof/profile", g.guardPlain(token.Operate, pprof.Profile))
	mux.Handle("/debug/pprof/symbol", g.guardPlain(token.Operate, pprof.Symbol))
	mux.Handle("/debug/pprof/trace", g.guardPlain(token.Operate, pprof.Trace))
	mux.Handle(g.api())
	mux.Handle("/v1/", open(serveNotFound))
	if g.cfg.Console != nil {
		mux.Handle("/", open(g.cfg.Console.ServeHTTP))
	} else {
		mux.Handle("/", open(serveNotFound))
	}
	// Calls pass the mux by: it would redirect an address such as "..", and a redirect is none of the three kinds.
	call := g.forBrowsers(g.guard(token.Call, plainWeight, g.serveCall), callPath, http.MethodPost)
	query := g.forBrowsers(g.guard(token.Call, plainWeight, g.serveQuery), queryPath, http.MethodGet, http.MethodPost)
	subscribe := g.forBrowsers(g.guardSubscriptions(), events.Path, http.MethodGet)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if isCall(r) {
			call.ServeHTTP(w, r)
		} else if isQuery(r) {
			query.ServeHTTP(w, r)
		} else if isSubscription(r) {
			subscribe.ServeHTTP(w, r)
		} else {
			mux.ServeHTTP(w, r)
		}
	})
}

func isCall(r *http.Request) bool { return strings.HasPrefix(r.URL.Path, callPath) }

func serveNotFound(w http.ResponseWriter, _ *http.Request) {
	writeProblem(w, outcome.NotFound.Problem("calls go to "+callPath+"ADDRESS/METHOD"))
}

// unready says why the gateway is of no use, if it is. It asks for no more than one leader. A group that is down is down for every gateway, and taking
// them all out of service would spread its failure to the other groups.
func (g *Gateway) unready() string {
	switch stats := g.cfg.Router.Stats(); {
	case g.stopping.Load():
		return "stopping"
	case stats.Leaders == 0 || !g.knowsTime():
		return "waiting for a group to have a leader"
	case !g.bearers.revoked.known():
		return "waiting for the registry's list of revoked tokens"
	case stats.Unleased:
		return "waiting for the registry, or for the groups to say which of them are retired"
	}
	return ""
}

func (g *Gateway) serveReady(w http.ResponseWriter, _ *http.Request) {
	if why := g.unready(); why != "" {
		http.Error(w, why, http.StatusServiceUnavailable)
		return
	}
	g.lastReady.Store(new(time.Now()))
	g.readyChecks.Add(1)
	fmt.Fprintln(w, "ready")
}

// keepHouse keeps the tokens up to date, and drops what has gone idle.
func (g *Gateway) keepHouse() {
	ticker := time.NewTicker(revocationPoll)
	defer ticker.Stop()
	var confirmed uint64 // the last poll that was
	for hastened := false; ; {
		if poll := g.revoked.polls.Add(1); g.pollRevocations(hastened) && hastened {
			confirmed = poll
		}
		g.bearers.followKeys()
		g.saveRevocations(time.After(saveTimeout))
		g.revoked.publish(&g.bearers.revoked, confirmed)
		g.bearers.sweep(g.cfg.Router.AgreedNow())
		g.bearers.users.sweep(g.cfg.Router.AgreedNow())
		g.sessions.sweep(time.Now())
		g.acks.send(g.cfg.Router, time.Now().Add(-ackDelay))
		select {
		case <-g.ctx.Done():
			g.saveRevocations(nil)
			return
		case <-ticker.C:
			hastened = false
		case <-g.revoked.hasten:
			hastened = true
		}
	}
}
