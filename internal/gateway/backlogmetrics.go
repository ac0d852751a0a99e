package gateway

import (
	"github.com/prometheus/client_golang/prometheus"

	"meridian/internal/router"
)

// maxBacklogsShown bounds the services that have series of their own.
const maxBacklogsShown = 100

var (
	heldCalls      = prometheus.NewDesc(prefix+"calls_held", "Calls that wait at this gateway.", nil, nil)
	serviceHeld    = prometheus.NewDesc(prefix+"service_calls_held", "One service's calls that wait at this gateway.", []string{"service"}, nil)
	serviceRefused = prometheus.NewDesc(prefix+"service_calls_refused_total", "One service's calls that were refused as overloaded or busy.", []string{"service"}, nil)
)

// backlogMetrics reports the services whose calls the router holds or has refused.
type backlogMetrics struct{ gateway *Gateway }

func (backlogMetrics) Describe(out chan<- *prometheus.Desc) {
	out <- heldCalls
	out <- serviceHeld
	out <- serviceRefused
}

func (m backlogMetrics) Collect(out chan<- prometheus.Metric) {
	found := make(chan []router.Backlog, 1)
	m.gateway.cfg.Router.Backlogs(func(backlogs []router.Backlog) { found <- backlogs })
	select {
	case <-m.gateway.ctx.Done():
	case backlogs := <-found:
		total := 0
		for i, b := range backlogs {
			if total += b.Held; i < maxBacklogsShown {
				out <- prometheus.MustNewConstMetric(serviceHeld, prometheus.GaugeValue, float64(b.Held), b.Address)
				out <- prometheus.MustNewConstMetric(serviceRefused, prometheus.CounterValue, float64(b.Refused), b.Address)
			}
		}
		out <- prometheus.MustNewConstMetric(heldCalls, prometheus.GaugeValue, float64(total))
	}
}
