package node

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meridian/internal/gateway/egress"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/outside"
)

const (
	// drainTimeout is how long a gateway that stops waits for its requests to the outside. It leaves room in stopTimeout for the
	// shutdownTimeout that follows.
	drainTimeout = 13 * time.Second
	// reportTimeout is how long it then waits for the groups to take its word on those that it has given up.
	reportTimeout = 250 * time.Millisecond
	drainPoll     = 5 * time.Millisecond
)

// finishRequests follows Sender.Drain. It waits for the open requests until a deadline, and then reports those that are left.
// If no group has a leader, as when the whole grid stops, nobody would hear of them.
func finishRequests(s *egress.Sender, r *router.Router, deadline time.Time) {
	await := func(deadline time.Time) {
		for s.Stats().Open > 0 && r.Stats().Leaders > 0 && time.Now().Before(deadline) {
			time.Sleep(drainPoll)
		}
	}
	await(deadline)
	s.Abandon()
	await(time.Now().Add(reportTimeout))
}

var (
	egressEnds = prometheus.NewDesc("meridian_gateway_egress_requests_total",
		"Requests to the outside that this gateway has done with, by how. A declined one waits in its group.", []string{"end"}, nil)
	egressAttempts = prometheus.NewDesc("meridian_gateway_egress_attempts_total", "Attempts at requests to the outside, retries included.", nil, nil)
	egressOpen     = prometheus.NewDesc("meridian_gateway_egress_open", "Requests to the outside that this gateway holds.", nil, nil)
	egressFlying   = prometheus.NewDesc("meridian_gateway_egress_in_flight", "Those of them that are being sent.", nil, nil)

	endNames = map[outside.News]string{
		outside.Answered: "replied", outside.Unread: "no_reply", outside.Unsent: "rejected", outside.Unknown: "lost", outside.Declined: "declined",
	}
)

type egressMetrics struct{ sender *egress.Sender }

func (m egressMetrics) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, out) }

func (m egressMetrics) Collect(out chan<- prometheus.Metric) {
	stats := m.sender.Stats()
	for news, name := range endNames {
		out <- prometheus.MustNewConstMetric(egressEnds, prometheus.CounterValue, float64(stats.Told[news]), name)
	}
	out <- prometheus.MustNewConstMetric(egressAttempts, prometheus.CounterValue, float64(stats.Attempts))
	out <- prometheus.MustNewConstMetric(egressOpen, prometheus.GaugeValue, float64(stats.Open))
	out <- prometheus.MustNewConstMetric(egressFlying, prometheus.GaugeValue, float64(stats.Flying))
}
