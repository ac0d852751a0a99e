package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian/internal/grid"
	"meridian/internal/localgrid"
	"meridian/internal/process"
)

// NodeUsage is what one node has used while the traffic ran.
type NodeUsage struct {
	Role    string        `json:"role"` // at the start
	CPU     time.Duration `json:"cpu"`
	PeakRSS int64         `json:"peak_rss"`
}

const (
	roleLeader   = "leaders"
	roleFollower = "followers"
	roleRegistry = "registry"
	roleGateway  = "gateways"
)

// A localMeter takes the nodes' usage from the operating system.
type localMeter struct {
	grid    *localgrid.Grid
	leaders []*localgrid.Node // by group
	nodes   []NodeUsage
}

func (m *localMeter) findLeaders(ctx context.Context, groups int) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for group := range grid.GroupID(groups) {
		leader, err := m.grid.Leader(ctx, group)
		if err != nil {
			return err
		}
		m.leaders = append(m.leaders, leader)
	}
	return nil
}

func (m *localMeter) begin() {
	for _, n := range m.grid.Nodes() {
		m.nodes = append(m.nodes, NodeUsage{Role: roleOf(n.ID.Group, slices.Contains(m.leaders, n)), CPU: -n.Usage().CPU})
	}
}

func (m *localMeter) end() {
	for i, n := range m.grid.Nodes() {
		usage := n.Usage()
		m.nodes[i].CPU, m.nodes[i].PeakRSS = m.nodes[i].CPU+usage.CPU, usage.PeakRSS
	}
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

// profile saves CPU and heap profiles of group 0's leader, one of its followers, a gateway and the generator.
func (t *trial) profile(ctx context.Context, m *localMeter) {
	seconds := max(int(t.plan.Duration.D()/time.Second)-1, 1)
	nodes := map[string]*localgrid.Node{"leader": m.leaders[0], "gateway": t.grid.Group(grid.Gateways)[0]}
	for _, n := range t.grid.Group(0) {
		if n != m.leaders[0] {
			nodes["follower"] = n
		}
	}
	save := func(name string, write func(io.Writer) error) {
		if err := writeFile(filepath.Join(t.Profile, name+".pprof"), write); err != nil {
			t.Say("no profile %s: %v", name, err)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, t.plan.Duration.D()+10*time.Second)
	defer cancel()
	var all errgroup.Group
	for role, n := range nodes {
		fetch := func(path string) func(io.Writer) error {
			return func(w io.Writer) error { return get(ctx, http.DefaultClient, n.Admin()+path, t.grid.Token(), w) }
		}
		all.Go(func() error {
			save(role+"-cpu", fetch(fmt.Sprintf("/debug/pprof/profile?seconds=%d", seconds)))
			save(role+"-heap", fetch("/debug/pprof/heap"))
			return nil
		})
	}
	save("generator-cpu", func(w io.Writer) error {
		if err := pprof.StartCPUProfile(w); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		process.Sleep(ctx, time.Duration(seconds)*time.Second)
		return nil
	})
	_ = all.Wait() // each failure has been told
}

func writeFile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func get(ctx context.Context, c *http.Client, url, token string, w io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := c.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", url, response.Status)
	}
	_, err = io.Copy(w, response.Body)
	return err
}
