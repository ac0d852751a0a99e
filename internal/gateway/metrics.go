package gateway

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"meridian/internal/gateway/methods"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/outcome"
)

// metrics describes one gateway. Apart from those of package methods, no label takes its value from a client: there is none for an address, a method
// or a subject. `meridian top` names the services whose calls are held or refused.
type metrics struct {
	registry      *prometheus.Registry
	grid          *gridMetrics
	methods       methods.Meter
	calls         [outcome.Codes]prometheus.Counter
	queries       [outcome.Codes]prometheus.Counter
	querySeconds  prometheus.Histogram
	denied        *prometheus.CounterVec
	requests      *prometheus.CounterVec
	seconds       prometheus.Histogram
	pipelines     prometheus.Gauge
	revocationsAt prometheus.Gauge

	subscriptions            [outcome.Codes]prometheus.Counter
	events, stalledListeners prometheus.Counter
}

const prefix = "meridian_gateway_"

func newMetrics(g *Gateway) (*metrics, error) {
	m := &metrics{registry: prometheus.NewRegistry()}
	add := promauto.With(m.registry)
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: prefix + name, Help: help}
	}
	gauge := func(name, help string) prometheus.GaugeOpts {
		return prometheus.GaugeOpts{Name: prefix + name, Help: help}
	}

	calls := add.NewCounterVec(counter("calls_total", "Calls that have ended, by how."), []string{"kind", "code"})
	queries := add.NewCounterVec(counter("queries_total", "Queries that have ended, by how."), []string{"code"})
	subscriptions := add.NewCounterVec(counter("subscriptions_total", "Subscriptions that have begun (replied) or been refused."), []string{"code"})
	for i := range m.calls {
		code := outcome.Code(i)
		m.calls[i] = calls.WithLabelValues(string(code.Kind()), code.String())
		m.queries[i] = queries.WithLabelValues(code.String())
		m.subscriptions[i] = subscriptions.WithLabelValues(code.String())
	}
	m.denied = add.NewCounterVec(counter("denied_total", "Requests turned away for their token."), []string{"code"})
	for _, code := range []outcome.Code{outcome.Unauthenticated, outcome.Forbidden, outcome.RateLimited} {
		m.denied.WithLabelValues(code.String())
	}
	m.requests = add.NewCounterVec(counter("api_requests_total", "Requests let in to the API."), []string{"procedure"})
	m.seconds = add.NewHistogram(prometheus.HistogramOpts{
		Name: prefix + "call_seconds", Help: "The time that single calls take, with any for which their services defer the reply; pipelined ones are not timed.",
		Buckets: prometheus.ExponentialBuckets(0.0005, 2, 17),
	})
	m.querySeconds = add.NewHistogram(prometheus.HistogramOpts{
		Name: prefix + "query_seconds", Help: "The time that single queries take; pipelined ones are not timed.",
		Buckets: prometheus.ExponentialBuckets(0.000125, 2, 17),
	})
	m.pipelines = add.NewGauge(gauge("pipelines", "Open pipelines."))
	m.revocationsAt = add.NewGauge(gauge("revocations_timestamp_seconds", "When the registry last gave its list of revoked tokens."))
	add.NewGaugeFunc(gauge("in_flight_bytes", "Room taken by calls that have no outcome yet."),
		func() float64 { return float64(g.room.Load() * roomUnit) })
	add.NewGaugeFunc(gauge("calls_held", "Calls that wait at this gateway."), g.heldCalls)

	users := &g.bearers.users
	add.NewGaugeFunc(gauge("user_tokens", "Tokens of tenants' users that are cached."), func() float64 { tokens, _ := users.size(); return float64(tokens) })
	add.NewGaugeFunc(gauge("user_token_bytes", "The memory that they take."), func() float64 { _, bytes := users.size(); return float64(bytes) })
	add.NewCounterFunc(counter("user_token_checks_total", "Signatures of users' tokens that were checked."), func() float64 { return float64(users.checks.Load()) })

	topics := g.cfg.Fanout.Stats
	add.NewGaugeFunc(gauge("listeners", "Open subscriptions."), g.listeners.len)
	add.NewGaugeFunc(gauge("topics", "Topics that are followed for them."), func() float64 { return float64(topics().Topics) })
	add.NewCounterFunc(counter("topic_reads_total", "Queries that have read those."), func() float64 { return float64(topics().Reads) })
	m.events = add.NewCounter(counter("events_total", "Events sent, once for each listener."))
	add.NewCounterFunc(counter("event_gaps_total", "Times that a listener was told of missed events."), func() float64 { return float64(topics().Gaps) })
	m.stalledListeners = add.NewCounter(counter("stalled_listeners_total", "Subscriptions ended because their clients did not read."))

	stats := g.cfg.Router.Stats
	add.NewCounterFunc(counter("attempts_total", "Calls sent to groups, resends included."), func() float64 { return float64(stats().Attempts) })
	add.NewCounterFunc(counter("resends_total", "Attempts that were not a call's first."), func() float64 { return float64(stats().Resends) })
	add.NewCounterFunc(counter("reroutes_total", "Times that a service turned out to have moved."), func() float64 { return float64(stats().Reroutes) })
	add.NewGaugeFunc(gauge("leaders", "Groups, the registry among them, whose leader is known."), func() float64 { return float64(stats().Leaders) })

	g.cfg.Router.Meter(func(address []byte) router.Counter {
		if s := m.methods.Find(address); s != nil {
			return s.CountFor
		}
		return nil
	})
	m.grid = &gridMetrics{gateway: g}
	m.registry.MustRegister(m.grid, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	for _, collector := range g.cfg.Metrics {
		if err := m.registry.Register(collector); err != nil {
			return nil, err
		}
	}
	return m, nil
}

func (g *Gateway) heldCalls() (held float64) {
	found := make(chan []router.Backlog, 1)
	g.cfg.Router.Backlogs(func(backlogs []router.Backlog) { found <- backlogs })
	select {
	case <-g.ctx.Done():
	case backlogs := <-found:
		for _, b := range backlogs {
			held += float64(b.Held)
		}
	}
	return held
}

func (m *metrics) count(code outcome.Code) { m.calls[code].Inc() }
