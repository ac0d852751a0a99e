package gateway

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/health"
	"meridian/internal/protocol/grid"
)

// statusTTL keeps scrapers, however many, from asking every replica more often than this.
const statusTTL = time.Second

// gridMetrics turns the grid's status into metrics, so that one gateway is enough to scrape. Every gateway
// reports the same grid: aggregate them with max. No label names a service.
type gridMetrics struct {
	gateway *Gateway

	mu     sync.Mutex
	status *apiv1.StatusResponse
	read   time.Time
}

// Describe sends nothing: which metrics there are depends on who answers.
func (*gridMetrics) Describe(chan<- *prometheus.Desc) {}

func (m *gridMetrics) Collect(out chan<- prometheus.Metric) {
	status, all := m.current(), sample{out: out}
	all.gauge("services", "Services in the grid.", float64(status.GetServices()))
	all.gauge("table_version", "The version of the registry's table.", float64(status.GetVersion()))
	if status != nil && !status.RegistrySilent {
		all.gauge("moves_queued", "Moves that wait to begin.", float64(status.GetMovesQueued()))
		all.gauge("moves_running", "Moves that have begun and not ended.", float64(status.GetMovesRunning()))
		all.flag("backup_overdue", "Whether the last backup is older than its schedule allows.", status.Backups.GetOverdue())
		all.gauge("backup_timestamp_seconds", "When the last finished backup began, or 0.", float64(status.Backups.GetLast().GetBegan().GetSeconds()))
		all.gauge("moves_staged", "Moves that stop at a copy until they are ordered.", float64(status.GetMovesStaged()))
	}
	all.gauge("stuck", "Things that `meridian status` lists as waiting.", float64(len(status.GetStuck())))
	for _, g := range status.GetGroups() {
		sample{out, prometheus.Labels{"group": g.Name}}.group(g)
	}
}

func (m *gridMetrics) current() *apiv1.StatusResponse {
	m.mu.Lock()
	defer m.mu.Unlock()
	if time.Since(m.read) >= statusTTL {
		m.status = nil
		if response, err := m.gateway.admin.Status(m.gateway.ctx, connect.NewRequest(new(apiv1.StatusRequest))); err == nil {
			m.status = response.Msg
		}
		m.read = time.Now()
	}
	return m.status
}

// overdueMetrics name services, so each scrape gets only those that its token may see.
type overdueMetrics []*apiv1.OverdueService

func (overdueMetrics) Describe(chan<- *prometheus.Desc) {}

func (all overdueMetrics) Collect(out chan<- prometheus.Metric) {
	named := map[string]bool{} // both ends of a move may have reported one
	for _, s := range all {
		if named[s.Address] {
			continue
		}
		named[s.Address] = true
		one := sample{out, prometheus.Labels{"address": s.Address}}
		one.gauge("service_overdue_replies", "The service's deferred replies that have no timeout, and are over 2 minutes old.", float64(s.Replies))
		one.gauge("service_oldest_reply_seconds", "The age of the oldest of those.", s.Oldest.AsDuration().Seconds())
	}
}

type sample struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (s sample) gauge(name, help string, value float64) {
	s.out <- prometheus.MustNewConstMetric(prometheus.NewDesc("meridian_grid_"+name, help, nil, s.labels), prometheus.GaugeValue, value)
}

func (s sample) flag(name, help string, on bool) {
	value := 0.0
	if on {
		value = 1
	}
	s.gauge(name, help, value)
}

func (s sample) with(label, value string) sample {
	s.labels = maps.Clone(s.labels)
	s.labels[label] = value
	return s
}

func (s sample) group(g *apiv1.GroupStatus) {
	var ready, backlog, age float64
	for _, r := range g.Replicas {
		if r.Ready {
			ready++
		}
	}
	for _, b := range g.Backlog {
		backlog, age = backlog+float64(b.Bytes), max(age, b.Age.AsDuration().Seconds())
	}
	s.flag("group_up", "Whether the group has a leader and a majority.", g.Condition != apiv1.Condition_CONDITION_DOWN)
	s.flag("group_healthy", "Whether the group has no problem.", g.Condition == apiv1.Condition_CONDITION_HEALTHY)
	for _, p := range health.Problems() {
		s.with("problem", strings.ToLower(strings.TrimPrefix(p.String(), "PROBLEM_"))).
			flag("group_problem", "Whether `meridian status` finds this problem in the group.", slices.Contains(g.Problems, p))
	}
	s.gauge("group_replicas", "Replicas in the group.", float64(len(g.Replicas)))
	s.gauge("group_replicas_ready", "Replicas that are caught up and voting.", ready)
	s.gauge("group_backlog_bytes", "What other groups have not yet taken from its streams.", backlog)
	s.gauge("group_backlog_age_seconds", "The age of the oldest of that.", age)
	if l := g.Load; l != nil && g.Group != uint32(grid.Registry) {
		s.gauge("group_busy_ratio", "The share of its time that the group spends running calls.", l.Busy)
		s.gauge("group_calls_per_second", "Calls run, over the last few seconds.", l.CallsPerSecond)
		s.gauge("group_services", "Services that the group owns.", float64(l.Services))
		s.gauge("group_state_bytes", "The size of their state.", float64(l.Bytes))
		s.gauge("group_calls_waiting", "Calls that have not run yet.", float64(l.Waiting))
		s.gauge("group_services_leaving", "Services that are moving away.", float64(l.Leaving))
		s.gauge("group_services_arriving", "Services that are moving here.", float64(l.Arriving))
		s.gauge("group_old_copies", "Copies left by moves, and not yet freed.", float64(l.OldCopies))
		s.gauge("group_overdue_replies", "Deferred replies that have no timeout, and are over 2 minutes old.", float64(l.OverdueReplies))
		s.gauge("group_longest_wait_seconds", "The longest wait that a further call to one of its services may expect in the group.", l.LongestWait.AsDuration().Seconds())
		for pool, u := range map[string]*apiv1.Usage{"waiting_memory": l.WaitingMemory, "record_memory": l.RecordMemory, "unanswered_calls": l.UnansweredCalls} {
			s.with("pool", pool).gauge("group_pool_used_ratio", "How full a pool is that the group's services share.", u.Fullness())
		}
		for _, cause := range health.Causes() {
			s.with("cause", cause).gauge("group_refused_per_second", "Calls turned away in the last second on account of the group's services.", l.Refused.GetByCause()[cause])
		}
	}
}
