package node

import (
	"crypto/subtle"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"google.golang.org/protobuf/encoding/protojson"

	"meridian/internal/identity/topology"
	"meridian/internal/platform/connlimit"
)

const maxAdminConnections = 512

// adminServer lets a replica be watched. Nothing on it changes the replica, and what needs no token names
// no service.
func (k *keeper) adminServer() *http.Server {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	prometheus.WrapRegistererWith(k.labels(), registry).MustRegister(replicaMetrics{k}, transportMetrics{k.transport}, k.clockMetric())

	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "alive") })
	mux.HandleFunc("GET /readyz", k.serveReady)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET /health": k.serveHealth, "GET /debug/pprof/": pprof.Index, "GET /debug/pprof/symbol": pprof.Symbol,
		"GET /debug/pprof/profile": pprof.Profile, "GET /debug/pprof/trace": pprof.Trace,
	} {
		mux.Handle(pattern, k.forOperator(handler))
	}
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10,
		ReadTimeout: 10 * time.Second, WriteTimeout: 30 * time.Second, // a profile adds its own length to that
		ErrorLog: slog.NewLogLogger(k.log.Handler(), slog.LevelWarn),
	}
	connlimit.Bound(server, min(maxAdminConnections, connlimit.Files(connlimit.AdminShare)))
	return server
}

func (k *keeper) forOperator(next http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		token, _ := strings.CutPrefix(r.Header.Get("Authorization"), "Bearer ")
		if subtle.ConstantTimeCompare([]byte(topology.Digest(token)), []byte(k.config.OperatorDigest)) != 1 {
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "this needs the secret in the grid's authority/admin.secret", http.StatusUnauthorized)
			return
		}
		next(w, r)
	}
}

// serveReady first has the disks prove that they write, if it is asked with ?disks.
func (k *keeper) serveReady(w http.ResponseWriter, r *http.Request) {
	switch health := k.askHealth(r.URL.Query()); {
	case health.Ready:
		fmt.Fprintln(w, "ready")
	case health.WaitingFor != "":
		http.Error(w, health.Role+", waiting for "+health.WaitingFor, http.StatusServiceUnavailable)
	default:
		http.Error(w, health.Role, http.StatusServiceUnavailable)
	}
}

// serveHealth takes ?disks too, and ?links: see control.Links.
func (k *keeper) serveHealth(w http.ResponseWriter, r *http.Request) {
	body, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(k.askHealth(r.URL.Query()))
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Write(body)
}
