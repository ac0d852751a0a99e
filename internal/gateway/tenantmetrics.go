package gateway

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/admin"
	"meridian/internal/identity/token"
)

// usageTimeout leaves a scrape the time for its other metrics while the registry is down.
const usageTimeout = 3 * time.Second

// serveMetrics gives a tenant only its own usage. A token with no tenant gets the gateway's and the grid's metrics, and an operator all.
func (g *Gateway) serveMetrics(w http.ResponseWriter, r *http.Request) {
	caller, usage := admin.Caller(r.Context()), prometheus.NewRegistry()
	usage.MustRegister(overdueMetrics(g.admin.OverdueServices(r.Context(), g.metrics.grid.current())))
	usage.MustRegister(g.metrics.methods.Without(g.admin.Hides(r.Context())))
	sources := prometheus.Gatherers{usage}
	if caller.Tenant == "" {
		sources = append(sources, g.metrics.registry)
	}
	if caller.Tenant != "" || caller.Role.Allows(token.Operate) && g.tenants.byName.Load() != nil {
		ctx, cancel := context.WithTimeout(r.Context(), usageTimeout)
		defer cancel()
		if response, err := g.admin.Usage(ctx, connect.NewRequest(new(apiv1.UsageRequest))); err == nil {
			usage.MustRegister(usageMetrics(response.Msg.Tenants))
		}
	}
	promhttp.HandlerFor(sources, promhttp.HandlerOpts{ErrorHandling: promhttp.ContinueOnError}).ServeHTTP(w, r)
}

// usageMetrics are the same at every gateway: aggregate them with max.
type usageMetrics []*apiv1.TenantUsage

func (usageMetrics) Describe(chan<- *prometheus.Desc) {}

func (all usageMetrics) Collect(out chan<- prometheus.Metric) {
	for _, u := range all {
		add := func(kind prometheus.ValueType, name, help string, value float64) {
			desc := prometheus.NewDesc("meridian_tenant_"+name, help, nil, prometheus.Labels{"tenant": u.Tenant.Name})
			out <- prometheus.MustNewConstMetric(desc, kind, value)
		}
		add(prometheus.GaugeValue, "services", "The tenant's services.", float64(u.Tenant.Services))
		add(prometheus.GaugeValue, "modules", "The different modules that they run.", float64(u.Tenant.Modules))
		add(prometheus.GaugeValue, "user_keys", "The keys with which it signs its users' tokens.", float64(len(u.Tenant.UserKeys)))
		if !u.Incomplete { // a counter that fell would be taken to have begun again
			add(prometheus.CounterValue, "calls_total", "Calls that its services have run.", float64(u.Calls))
			add(prometheus.CounterValue, "cpu_seconds_total", "The time of their handlers, by its fuel.", u.CpuSeconds)
			add(prometheus.GaugeValue, "stored_bytes", "The size of their keys and values.", float64(u.Bytes))
		}
		q := u.Tenant.Quotas
		for name, limit := range map[string]float64{
			"services": float64(q.GetServices()), "modules": float64(q.GetModules()), "bytes": float64(q.GetBytes()), "cpu": q.GetCpu(), "requests": float64(q.GetRequests()),
		} {
			if limit > 0 {
				add(prometheus.GaugeValue, "quota_"+name, "The tenant's quota, if it has one.", limit)
			}
		}
	}
}
