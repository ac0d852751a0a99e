// Package localgrid runs a whole grid on this machine, each node a process with real sockets and
// fsynced files, and does to those processes what the world does to machines.
//
// A grid's folder holds all there is to know, so any program can Open a grid that another started. The
// lock on a node's folder says which process plays it, even one that was started by hand.
//
// With Options.Host it runs only this machine's nodes of a larger grid. It can then ask the others how
// they are, and do nothing to them.
package localgrid

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"meridian/internal/identity/topology"
	"meridian/internal/node/provision"
	"meridian/internal/protocol/grid"
)

// DefaultDir is where a grid lives unless it is told otherwise.
const DefaultDir = ".meridian"

// OwnCaches as Options.Cache has each node compile for itself, as it would on a machine of its own.
const OwnCaches = "cache" // in the node's folder

// Options describe a grid. One that Dir already holds keeps its shape: the counts must then be zero or
// match it.
type Options struct {
	Dir    string // default DefaultDir; the caller removes it
	Binary string // the meridian program; default: this one
	Logs   string // a folder for the nodes' output; default: each node's own
	Cache  string // the absolute path of a folder for compiled modules, or OwnCaches; default: one in Dir

	// Host, if set, is this machine's name in the grid that Provision has put in Dir.
	Host string

	Groups   int // default 3
	Replicas int // in each group and in the registry; default 7
	Gateways int // default 1

	OtherSizes map[grid.GroupID]int        // see provision.Spec
	OldDisks   *int                        // likewise
	Furnish    func(*provision.Plan) error `json:"-"` // likewise. With it, Dir must not hold a grid
	// Zones and LeaderZone are LocalZones and LeaderZone in provision.Zoning.
	Zones      int
	LeaderZone string

	// Cores is how many CPUs each replica may use. Replicas get CPUs of their own if there are enough.
	Cores  int
	Tuning topology.Tuning
	Env    []string // added to each process's environment
	// DiskBytes, if set, gives each replica a disk of its own of this size, which really fills. The disks are
	// in memory, and last until Unmount or the end of this program, which must have called EnterMountNamespace.
	DiskBytes int64
	// SharedDisks gives one such disk to all the replicas that have the same index, except the registry's.
	// It gains a test of groups that fill each other's disks; that was not measured. It is off so that a test can fill one
	// replica alone. Turn it on, with DiskBytes, to test machines that hold several groups. No page is about it;
	// journal/full-disks.md has the rules that it tests.
	SharedDisks bool

	// Port is the one that the first gateway takes if it is free. Zero means any.
	Port int
	// Detach lets the processes outlive this one.
	Detach bool
	// Partly lets Start succeed though some nodes aren't ready, if any replica runs. Trouble then says which.
	// It gains a grid that serves despite one bad node; no time was measured. It is off because a test or a benchmark needs all
	// of its nodes. Turn it on for an operator's grid, as up does. See journal/bugs/P5-one-bad-node-or-program.md.
	Partly bool
	// Proxied makes the nodes reach each other through this process, for CutLinks. Such a grid works only until Stop.
	// It gains cuts of single links, with any build. It is off because each frame then takes one more hop, whose time was not
	// measured. Turn it on for a test that cuts links. See journal/checking-progress.md.
	Proxied bool
}

// A Grid is a set of processes. Its methods may be called from any goroutine.
type Grid struct {
	options   Options
	client    *http.Client // for the nodes' health and profiles
	elsewhere []*Node      // the nodes of other hosts
	proxies   *proxies     // nil unless options.Proxied
	trouble   error

	planning sync.Mutex // see claim
	plan     *provision.Plan

	mounting    sync.Mutex
	sharedDisks []string // the mount points of Options.SharedDisks

	mu    sync.Mutex // guards nodes, and the manifest
	nodes []*Node    // in the order of topology.Compare
}

// Start makes a grid, or restarts one from its disks, and returns when every group is ready.
func Start(ctx context.Context, o Options) (*Grid, error) {
	g, err := newGrid(o)
	if err != nil {
		return nil, err
	}
	if o.Proxied {
		g.proxies = newProxies()
	}
	if err := g.start(ctx); err != nil {
		g.proxies.close()
		return nil, errors.Join(err, g.Unmount())
	}
	return g, nil
}

// Open takes charge of the grid in dir as it is, running or not. What it starts is detached.
func Open(dir string) (*Grid, error) {
	if _, err := ReadManifest(dir); err != nil {
		return nil, err
	}
	g, err := newGrid(Options{Dir: dir, Detach: true})
	if err != nil {
		return nil, err
	}
	if g.plan, err = provision.Open(g.Dir()); err != nil {
		return nil, err
	}
	return g, g.load(g.plan.Grid.Members)
}

func newGrid(o Options) (g *Grid, err error) {
	if o.Dir == "" {
		o.Dir = DefaultDir
	}
	if o.Binary == "" {
		if o.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if o.Binary, err = filepath.Abs(o.Binary); err != nil {
		return nil, err
	}
	o.Dir, err = filepath.Abs(o.Dir)
	return &Grid{options: o, client: newClient(nil)}, err
}

// Trouble says why a grid has started only partly. It is nil if all of it has.
func (g *Grid) Trouble() error { return g.trouble }

// Dir returns the grid's folder.
func (g *Grid) Dir() string { return g.options.Dir }

// Token returns an operator's token.
func (g *Grid) Token() string { return g.plan.Token() }

// Gateways returns the gateways' URLs.
func (g *Grid) Gateways() []string {
	if g.options.Host != "" {
		return g.plan.Endpoints()
	}
	var urls []string
	for _, n := range g.Group(grid.Gateways) {
		urls = append(urls, n.Admin())
	}
	return urls
}

// Authority returns the certificate that gateways off loopback are checked against.
func (g *Grid) Authority() []byte { return g.plan.Authority() }

// Nodes returns this machine's replicas of the groups and of the registry, and then its gateways.
func (g *Grid) Nodes() []*Node {
	g.mu.Lock()
	defer g.mu.Unlock()
	return slices.Clone(g.nodes)
}

// Group returns a group's nodes, by index. It takes grid.Registry and grid.Gateways too.
func (g *Grid) Group(id grid.GroupID) []*Node {
	return slices.DeleteFunc(g.Nodes(), func(n *Node) bool { return n.ID.Group != id })
}

// Node returns one node, or nil if this machine has no such.
func (g *Grid) Node(id grid.NodeID) *Node {
	nodes := g.Nodes()
	if i := slices.IndexFunc(nodes, func(n *Node) bool { return n.ID == id }); i >= 0 {
		return nodes[i]
	}
	return nil
}

// Stop ends every process, cleanly if it can. The disks stay.
func (g *Grid) Stop() error {
	defer g.proxies.close()
	return each(g.Nodes(), (*Node).Stop)
}

// each does something to all nodes at once.
func each(nodes []*Node, do func(*Node) error) error {
	var all errgroup.Group
	for _, n := range nodes {
		all.Go(func() error {
			if err := do(n); err != nil {
				return fmt.Errorf("node %v: %w", n.ID, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// writeManifest records the processes as they are now.
func (g *Grid) writeManifest() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	m := Manifest{Token: g.Token(), AdminSecret: g.plan.AdminSecret()}
	for _, n := range g.nodes {
		e := Entry{
			Group: n.ID.Group.String(), Index: int(n.ID.Index), PID: n.PID(),
			Dir: n.DataDir(), Command: n.command(), Folder: string(n.folder), Admin: n.Admin(),
		}
		if n.ID.Group == grid.Gateways {
			m.Gateways, m.GatewayProcesses = append(m.Gateways, n.Admin()), append(m.GatewayProcesses, e)
		} else {
			m.Replicas = append(m.Replicas, e)
		}
	}
	return topology.WriteJSON(filepath.Join(g.Dir(), ManifestFile), m)
}
