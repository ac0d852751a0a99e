package bench

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"meridian/internal/identity/topology"
	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

// NodeUsage is what one node has used from the first call to the last answer. Its lists have an entry for each whole second.
type NodeUsage struct {
	Node    topology.Name `json:"node"`
	Host    string        `json:"host"`
	Role    string        `json:"role"` // at the start
	CPU     Seconds       `json:"cpu_s"`
	PeakRSS float64       `json:"peak_rss_mib"` // loading included

	Cores []float64 `json:"cores"`
	// These are as at the end of the second.
	Led  []bool    `json:"led"`
	RSS  []float64 `json:"rss_mib"`
	Disk []float64 `json:"disk_mib"` // sampled every 2 s
}

// HostUsage is what a whole machine has used, whatever for. Its lists have an entry for each whole second.
type HostUsage struct {
	Host       string  `json:"host"`
	CPUs       int     `json:"cpus"`
	ClockAhead Millis  `json:"clock_ahead_ms"` // of the first host's
	PeakDisk   float64 `json:"peak_disk_mib"`  // of its replicas together, loading included

	Cores  []float64 `json:"cores"`
	Kernel []float64 `json:"kernel_cores"` // of those
	Stolen []float64 `json:"stolen_cores"` // that a virtual machine wanted, and didn't get
	// The shares of the second in which some thread waited for a CPU, and for a disk.
	CPUWait  []float64 `json:"cpu_wait"`
	DiskWait []float64 `json:"disk_wait"`
	Sent     []float64 `json:"sent_mib"` // to other machines
	Packets  []float64 `json:"packets"`  // to and from them
	Written  []float64 `json:"written_mib"`
}

const (
	roleLeader   = "leaders"
	roleFollower = "followers"
	roleRegistry = "registry"
	roleGateway  = "gateways"
)

// A meter takes the usage of one host and its nodes from the operating system.
type meter struct {
	grid  *localgrid.Grid
	nodes []NodeUsage // in the grid's order
	host  HostUsage

	mu       sync.Mutex
	disks    []int64 // by node
	peakDisk int64
}

func newMeter(g *localgrid.Grid, host string) *meter {
	m := &meter{grid: g, host: HostUsage{Host: host, CPUs: runtime.NumCPU()}, disks: make([]int64, len(g.Nodes()))}
	for _, n := range g.Nodes() {
		m.nodes = append(m.nodes, NodeUsage{Node: topology.Name(n.ID), Host: host})
	}
	return m
}

func (m *meter) measureDisk() {
	var disks []int64
	var total int64
	for i, n := range m.grid.Nodes() {
		disks = append(disks, n.DiskBytes())
		total += disks[i]
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.disks, m.peakDisk = disks, max(m.peakDisk, total)
}

func (m *meter) hostUsage() HostUsage {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.host.PeakDisk = mebibytes(m.peakDisk)
	return m.host
}

// run meters from the start of the traffic until the function that it returns is called.
func (m *meter) run(ctx context.Context, c clock) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	for i, n := range m.grid.Nodes() {
		running.Go(func() { m.followNode(ctx, c, i, n) })
	}
	running.Go(func() { m.followHost(ctx, c) })
	return func() {
		cancel()
		running.Wait()
	}
}

func (m *meter) followNode(ctx context.Context, c clock, i int, n *localgrid.Node) {
	u := &m.nodes[i]
	u.Role = roleOf(n.ID.Group, leads(ctx, n))
	c.sleep(ctx, 0)
	first := n.Usage().CPU
	for last, at := first, time.Second; c.sleep(ctx, at); at += time.Second {
		used := n.Usage().CPU
		u.Cores, last = append(u.Cores, rounded((used-last).Seconds())), used
		m.mu.Lock()
		u.Disk = append(u.Disk, mebibytes(m.disks[i]))
		m.mu.Unlock()
		u.RSS, u.Led = append(u.RSS, mebibytes(n.Resident())), append(u.Led, leads(context.WithoutCancel(ctx), n))
	}
	usage := n.Usage()
	u.CPU, u.PeakRSS = Seconds(usage.CPU-first), mebibytes(usage.PeakRSS)
}

func (m *meter) followHost(ctx context.Context, c clock) {
	var last machineTotals
	for at := time.Duration(0); c.sleep(ctx, at); at += time.Second {
		now := readMachine()
		if at > 0 && now.used > 0 { // only Linux tells
			m.host.add(last, now)
		}
		last = now
	}
}

// leads asks a node whether it leads its group. One that is paused or dead doesn't.
func leads(ctx context.Context, n *localgrid.Node) bool {
	if n.ID.Group == grid.Gateways {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, 900*time.Millisecond) // within the meter's second
	defer cancel()
	health, err := n.Health(ctx)
	return err == nil && health.Role == "leader"
}

func roleOf(group grid.GroupID, leads bool) string {
	switch {
	case group == grid.Gateways:
		return roleGateway
	case group == grid.Registry:
		return roleRegistry
	case leads:
		return roleLeader
	}
	return roleFollower
}

func (r *Report) addUsage(nodes []NodeUsage) {
	r.Nodes = slices.SortedFunc(slices.Values(nodes), func(a, b NodeUsage) int { return topology.Compare(grid.NodeID(a.Node), grid.NodeID(b.Node)) })
	if len(nodes) == 0 || r.Calls.Answered == 0 {
		return
	}
	var all time.Duration
	var peak float64
	byRole := map[string]time.Duration{}
	for _, n := range nodes {
		all += n.CPU.D()
		byRole[n.Role] += n.CPU.D()
		if n.Role != roleGateway {
			peak = max(peak, n.PeakRSS)
		}
	}
	r.CPUPerCall, r.PeakRSS, r.CPUByRole = new(perCall(all, r.Calls.Answered)), &peak, map[string]float64{}
	for role, cpu := range byRole {
		r.CPUByRole[role] = perCall(cpu, r.Calls.Answered)
	}
}

func (r *Report) addHosts(hosts []HostUsage) {
	const tolerated = 10 * time.Millisecond // which is the width of a window's slots
	if r.Hosts = hosts; len(hosts) == 0 {
		return
	}
	var disk float64
	var earliest, latest Millis
	for _, h := range hosts {
		disk, earliest, latest = disk+h.PeakDisk, min(earliest, h.ClockAhead), max(latest, h.ClockAhead)
	}
	if r.PeakDisk = new(rounded(disk)); (latest - earliest).D() > tolerated {
		r.note("the hosts' clocks differ by up to %s: the moves' times and the causes of waits may be off by that much, but not the waits", durationText(latest-earliest))
	}
}
