package node

import (
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"meridian/internal/platform/transport"
	"meridian/internal/protocol/control"
	"meridian/internal/storage/disk"
)

const scrapeTimeout = 2 * time.Second

// labels are the only ones that a node's metrics have, so a grid's series grow with its nodes and with
// nothing else: not with its services, nor with its pairs of groups.
func (n *node) labels() prometheus.Labels {
	return prometheus.Labels{"group": n.self.Node.Group.String(), "replica": strconv.Itoa(int(n.self.Node.Index))}
}

// A sheet takes the figures of one scrape.
type sheet chan<- prometheus.Metric

func (s sheet) gauge(name, help string, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("meridian_"+name, help, nil, nil), prometheus.GaugeValue, value)
}

func (s sheet) counter(name, help string, value uint64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("meridian_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func (s sheet) flag(name, help string, on bool) {
	value := 0.0
	if on {
		value = 1
	}
	s.gauge(name, help, value)
}

type replicaMetrics struct{ *keeper }

// Describe says nothing, since a replica that is closed has fewer figures than one that is open.
func (replicaMetrics) Describe(chan<- *prometheus.Desc) {}

func (m replicaMetrics) Collect(out chan<- prometheus.Metric) {
	s := sheet(out)
	s.gauge("replica_group_size", "Replicas in this replica's group.", float64(m.config.Replicas()))
	s.counter("replica_reopens_total", "Times that the replica has stopped on an error and been opened again.", m.reopens.Load())
	if h := m.askHealth(nil); s.health(h) {
		s.freeBytes(float64(h.FreeBytes))
	} else if usage, err := disk.FS().GetDiskUsage(m.folder.Path(m.config.Data)); err == nil { // the disk may be too full for it to open
		s.freeBytes(float64(max(int64(usage.AvailBytes), 0)))
	}
	if load := m.ask(&control.Question{Kind: &control.Question_Load{Load: &control.LoadQuestion{}}}, scrapeTimeout).Load; load != nil {
		s.load(load)
	}
}

func (s sheet) freeBytes(bytes float64) {
	s.gauge("replica_disk_free_bytes", "Free space on the replica's disk.", bytes)
}

func (s sheet) health(h *control.Health) (open bool) {
	s.flag("replica_ready", "Whether the replica is caught up, votes, hears from a leader, and has disks that write.", h.Ready)
	s.flag("replica_leader", "Whether the replica leads its group.", h.Role == "leader")
	s.flag("replica_repaired", "Whether the replica's state has been rebuilt from its peers.", h.LastRepair != "")
	if h.Term == 0 && h.Applied == 0 {
		return false
	}
	s.gauge("replica_term", "The replica's term, which each election raises.", float64(h.Term))
	s.gauge("replica_commit_index", "The last entry that the replica knows to be committed.", float64(h.Commit))
	s.gauge("replica_applied_index", "The last entry that the replica has applied.", float64(h.Applied))
	s.gauge("replica_checkpoint_index", "The entry of the replica's last checkpoint.", float64(h.Checkpoint))
	s.gauge("replica_log_bytes", "Size of the replica's log.", float64(h.LogBytes))
	s.counter("replica_catch_up_bytes_total", "Bytes of its peers' states that the replica has fetched to catch up.", uint64(h.CatchUpBytes))
	s.counter("replica_queries_total", "Queries that the replica has answered.", h.Queries)
	var bytes, age int64
	for _, b := range h.Streams {
		bytes, age = bytes+b.Bytes, max(age, b.AgeNanos)
	}
	s.gauge("replica_stream_backlog_bytes", "What other groups have not yet acknowledged.", float64(bytes))
	s.gauge("replica_stream_backlog_age_seconds", "Age of the oldest slice that another group has not acknowledged.", time.Duration(age).Seconds())
	return true
}

func (s sheet) load(l *control.Load) {
	s.gauge("replica_busy_ratio", "Share of the time spent applying entries; 1 is full.", l.Busy)
	s.gauge("replica_table_version", "Version of the replica's copy of the registry's table.", float64(l.Version))
	s.gauge("replica_services", "Services that the group owns.", float64(l.Services))
	s.gauge("replica_service_bytes", "Size of those services.", float64(l.Bytes))
	s.gauge("replica_waiting_messages", "Messages in mailboxes, held or parked.", float64(l.Waiting))
	s.gauge("replica_leaving_services", "Services that are moving away.", float64(l.Leaving))
	s.gauge("replica_arriving_services", "Services that are moving here.", float64(l.Arriving))
	s.gauge("replica_old_copies", "Copies left by moves, and not yet freed.", float64(l.OldCopies))
	s.counter("replica_calls_total", "Calls that the replica has run.", l.Calls)
	s.counter("replica_rejects_total", "Calls that the replica has rejected.", l.Rejects)
	s.counter("replica_refusals_total", "Calls that the replica has turned away for want of time or memory.", l.Refusals)
	s.gauge("replica_waiting_bytes", "Memory that is charged for waiting messages.", float64(l.WaitingMemory.GetUsed()))
	s.gauge("replica_record_bytes", "Memory that is charged for unanswered calls, deferred replies, sessions and timers.", float64(l.RecordMemory.GetUsed()))
	s.gauge("replica_modules", "Different modules that the group's services have.", float64(len(l.Modules.GetIds())))
	s.gauge("replica_loaded_modules", "Those of them that are in the replica's memory.", float64(l.Modules.GetLoaded()))
	s.gauge("replica_module_bytes", "Memory that they all count for.", float64(l.Modules.GetBytes()))
	s.gauge("replica_module_budget_bytes", "The group's budget for that.", float64(l.Modules.GetBudget()))
	s.counter("replica_module_unloads_total", "Modules unloaded for lack of room in the budget.", l.Modules.GetUnloads())
	s.counter("replica_compiler_waits_total", "Times that an entry needed a module which the replica had yet to compile.", l.Modules.GetCompilerWaits())
	s.counter("replica_forwarded_total", "Messages sent on to a service's new owner.", l.Forwarded)
}

// clockMetric lets Prometheus hold each node's clock against its own, however many of the grid's are wrong.
func (n *node) clockMetric() prometheus.Collector {
	opts := prometheus.GaugeOpts{Name: "meridian_clock_seconds", Help: "The node's wall clock, in seconds since 1970."}
	return prometheus.NewGaugeFunc(opts, func() float64 { return time.Duration(n.clock.Now()).Seconds() })
}

type transportMetrics struct{ *transport.Transport }

func (m transportMetrics) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(m, out) }

func (m transportMetrics) Collect(out chan<- prometheus.Metric) {
	s, stats := sheet(out), m.Stats()
	s.gauge("transport_connections", "Open connections to peers.", float64(stats.Connections))
	s.counter("transport_sent_frames_total", "Frames written to peers.", stats.Sent)
	s.counter("transport_received_frames_total", "Frames read from peers.", stats.Received)
	s.counter("transport_dropped_frames_total", "Frames dropped for a full queue or an unreachable peer.", stats.Dropped)
	s.counter("transport_broken_connections_total", "Connections that ended while in use.", stats.Broken)
}
