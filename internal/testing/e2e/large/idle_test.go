//go:build slow

package large

import (
	"bytes"
	"context"
	"regexp"
	"strconv"
	"time"

	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
)

const idleTime = 10 * time.Second

// A reading is what one node has done so far.
type reading struct {
	role            string
	frames, entries float64
}

// staysIdle waits for a time in which no group adds an entry to its log, and prints what the nodes did meanwhile.
func (s *site) staysIdle() {
	ctx, cancel := context.WithTimeout(s.Context(), stepTimeout)
	defer cancel()
	nodes := s.grid.Nodes()
	for {
		began, before := time.Now(), s.read(ctx, nodes)
		cpuBefore := cpuOf(nodes)
		time.Sleep(idleTime)
		cpu := cpuOf(nodes)
		after, between := s.read(ctx, nodes), time.Since(began).Seconds()
		type sum struct{ nodes, cpu, frames, entries, memory float64 }
		roles := map[string]sum{}
		for i, n := range nodes {
			r := roles[after[i].role]
			roles[after[i].role] = sum{
				r.nodes + 1, r.cpu + 1000*float64(cpu[i]-cpuBefore[i])/float64(idleTime), r.frames + (after[i].frames-before[i].frames)/between,
				r.entries + (after[i].entries-before[i].entries)/between, r.memory + float64(n.Resident()>>20),
			}
		}
		if roles["leader"].entries+roles["follower"].entries > 0 {
			continue
		}
		for _, role := range []string{"leader", "follower", "registry leader", "registry follower", "gateway"} {
			if r := roles[role]; r.nodes > 0 {
				s.Logf("an idle %s: %.1f ms of CPU, %.1f frames and %.1f entries a second; %.0f MiB", role, r.cpu/r.nodes, r.frames/r.nodes, r.entries/r.nodes, r.memory/r.nodes)
			}
		}
		return
	}
}

func cpuOf(nodes []*localgrid.Node) (times []time.Duration) {
	for _, n := range nodes {
		times = append(times, n.Usage().CPU)
	}
	return times
}

var metric = regexp.MustCompile(`(?m)^meridian_(replica_leader|replica_commit_index|transport_sent_frames_total)\S* (\S+)$`)

func (s *site) read(ctx context.Context, nodes []*localgrid.Node) (readings []reading) {
	for _, n := range nodes {
		var text bytes.Buffer
		s.must(n.Fetch(ctx, "/metrics", &text))
		values := map[string]float64{}
		for _, m := range metric.FindAllStringSubmatch(text.String(), -1) {
			values[m[1]], _ = strconv.ParseFloat(m[2], 64)
		}
		r := reading{"follower", values["transport_sent_frames_total"], values["replica_commit_index"]}
		if values["replica_leader"] == 1 {
			r.role = "leader"
		}
		if n.ID.Group == grid.Registry {
			r.role = "registry " + r.role
		} else if n.ID.Group == grid.Gateways {
			r.role = "gateway"
		}
		readings = append(readings, r)
	}
	return readings
}
