package localgrid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"meridian/internal/identity/topology"
	"meridian/internal/node/program"
	"meridian/internal/node/provision"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
)

// binaryFile is the grid's own copy of the program, which outlasts the one that `go run` deletes.
const binaryFile = "meridian"

// The replicas' disks and the compiled modules are in the grid's folder. These paths start at a node's.
const dataFolder, cacheFolder = "../../data", "../../cache"

// start starts whichever nodes aren't running. If that fails, it stops those again, but see Options.Partly.
func (g *Grid) start(ctx context.Context) error {
	if err := os.MkdirAll(g.Dir(), 0o700); err != nil {
		return err
	}
	unlock, err := provision.Lock(g.Dir())
	if err != nil {
		return err
	}
	defer unlock()
	if g.options.Host != "" {
		err = g.loadHost()
	} else if err = g.provision(); err == nil {
		err = g.load(g.plan.Grid.Members)
	}
	if err != nil {
		return err
	}
	g.awaitDying(ctx)
	idle := slices.DeleteFunc(g.Nodes(), (*Node).Running)
	undo := func() error { return nil }
	// Only Roll and a rollout change the program of a grid that runs.
	if _, lost := os.Stat(g.binary()); lost != nil || len(idle) == len(g.Nodes()) {
		if restore, err := g.tryBinary(g.options.Binary); err == nil {
			undo = restore
		} else if lost != nil || !g.knows(g.options.Binary) { // or else each node starts whichever build its disk needs
			return err
		}
		defer g.dropOldBinary()
	}
	if err = g.bringUp(ctx, idle); err == nil && len(g.Group(grid.Gateways)) > 0 {
		err = g.announceGroups(ctx)
	}
	if err == nil && len(idle) < len(g.Nodes()) {
		err = g.awaitGroups(ctx)
	}
	if err != nil && g.options.Partly && !errors.Is(ctx.Err(), context.Canceled) {
		trouble := errors.Join(err, awaitRest(ctx, slices.DeleteFunc(slices.Clone(idle), func(n *Node) bool { return !n.Running() })))
		if slices.ContainsFunc(g.Nodes(), func(n *Node) bool { return n.ID.Group != grid.Gateways && n.Running() }) {
			g.trouble = trouble
			return g.writeManifest()
		}
	}
	if err != nil {
		return errors.Join(err, each(idle, (*Node).Kill), undo())
	}
	return nil
}

// awaitGroups returns when a majority of each group has been ready. A node that was running already may be paused, or still starting.
func (g *Grid) awaitGroups(ctx context.Context) error {
	retired := g.Retired()
	for _, group := range append(g.plan.Grid.Groups(), grid.Registry) {
		if retired[group] {
			continue
		}
		if err := awaitMajority(ctx, g.Group(group)); err != nil {
			return fmt.Errorf("no majority of group %v is ready: %w", group, err)
		}
	}
	return nil
}

func awaitMajority(ctx context.Context, replicas []*Node) error {
	ctx, enough := context.WithCancel(ctx)
	defer enough()
	var ready atomic.Int64
	needed := int64(grid.Majority(len(replicas)))
	err := each(replicas, func(n *Node) error {
		err := n.WaitReady(ctx)
		if err == nil && ready.Add(1) == needed {
			enough()
		}
		return err
	})
	if ready.Load() >= needed {
		return nil
	}
	return err
}

// awaitDying lets the nodes that have just been killed end, so that they aren't taken to be running. A request to one fails once it has.
func (g *Grid) awaitDying(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second) // one that is paused never answers
	defer cancel()
	_ = each(g.Nodes(), func(n *Node) error {
		for n.Running() {
			_, err := n.get(ctx, "/readyz")
			if _, silent := errors.AsType[*url.Error](err); !silent || !process.Sleep(ctx, readyPoll) {
				break
			}
		}
		return nil
	})
}

// restTimeout bounds the wait for the other nodes once one has failed, since they may be waiting for that one.
const restTimeout = 15 * time.Second

// awaitRest gives each node time to be ready, and says why the first few are not.
func awaitRest(ctx context.Context, nodes []*Node) error {
	const mostNamed = 3
	waitLimit := restTimeout
	if ctx.Err() != nil { // a last look, so that those which are ready aren't named
		ctx, waitLimit = context.WithoutCancel(ctx), time.Second
	}
	ctx, cancel := context.WithTimeout(ctx, waitLimit)
	defer cancel()
	var mu sync.Mutex
	var failures []error
	_ = each(nodes, func(n *Node) error {
		if err := n.WaitReady(ctx); err != nil {
			mu.Lock()
			defer mu.Unlock()
			failures = append(failures, fmt.Errorf("node %v: %w", n.ID, err))
		}
		return nil
	})
	if len(failures) > mostNamed {
		failures = append(failures[:mostNamed], fmt.Errorf("and %d more", len(failures)-mostNamed))
	}
	return errors.Join(failures...)
}

func (g *Grid) provision() (err error) {
	o := g.options
	if provision.Exists(o.Dir) && o.Furnish == nil {
		if g.plan, err = provision.Open(o.Dir); err != nil {
			return err
		}
		return g.checkShape()
	}
	if o.Gateways < 0 {
		return fmt.Errorf("a grid can't have %d gateways", o.Gateways)
	}
	if o.Zones < 0 || o.Zones > grid.MaxReplicas {
		return fmt.Errorf("a grid on one machine has up to %d zones, not %d", grid.MaxReplicas, o.Zones)
	}
	host, port := chooseAddress()
	g.plan, err = provision.Create(o.Dir, provision.Spec{
		Groups: cmp.Or(o.Groups, 3), Replicas: cmp.Or(o.Replicas, 7), OtherSizes: o.OtherSizes, OldDisks: o.OldDisks, Furnish: o.Furnish,
		Hosts: []string{host}, Gateways: slices.Repeat([]string{host}, cmp.Or(o.Gateways, 1)),
		Settings: provision.Settings{
			Port: port, PublicPort: firstPort, AdminHost: host,
			Data: dataFolder, Cache: cmp.Or(o.Cache, cacheFolder), FaultSwitch: true, Tuning: o.Tuning,
			Zoning: provision.Zoning{LocalZones: o.Zones, LeaderZone: o.LeaderZone},
		},
	})
	return err
}

func (g *Grid) checkShape() error {
	o, t := g.options, &g.plan.Grid
	if !g.plan.Local() {
		return fmt.Errorf("%s was provisioned for other machines, which each run `meridian node`", o.Dir)
	}
	groups, gateways := len(t.Groups()), len(t.Group(grid.Gateways))
	if cmp.Or(o.Groups, groups) != groups || cmp.Or(o.Replicas, t.DefaultSize) != t.DefaultSize || cmp.Or(o.Gateways, gateways) != gateways {
		return fmt.Errorf("%s holds a grid of another shape (groups: %d, replicas: %d, gateways: %d): "+
			"leave the numbers out to restart it, or choose another folder", o.Dir, groups, t.DefaultSize, gateways)
	}
	if cmp.Or(o.Zones, g.plan.LocalZones) != g.plan.LocalZones || cmp.Or(o.LeaderZone, g.plan.LeaderZone) != g.plan.LeaderZone {
		return fmt.Errorf("%s holds a grid with other zones: leave them out to restart it, or choose another folder", o.Dir)
	}
	if o.OldDisks != nil && *o.OldDisks != t.OldDisks {
		return fmt.Errorf("%s holds a grid that was made with --old-disks %d: leave that out to restart it, or choose another folder", o.Dir, t.OldDisks)
	}
	return nil
}

// load adds a Node for each member, in place of any that the grid has.
func (g *Grid) load(members []topology.Member) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, m := range members {
		n := &Node{ID: m.ID(), grid: g, folder: g.plan.Folder(m.ID()), generation: m.Generation}
		config, err := n.folder.Config()
		if err != nil { // it can't start, and says why when it is asked to, but it can be replaced
			config = g.plan.Config(m)
		}
		if n.admin = "http://" + cmp.Or(config.Admin, config.Public); config.Data != "" {
			n.data = n.folder.Path(config.Data)
		}
		if g.options.Host != "" {
			n.admin = g.plan.AdminURL(m)
		}
		at, found := slices.BinarySearchFunc(g.nodes, n.ID, func(n *Node, id grid.NodeID) int { return topology.Compare(n.ID, id) })
		if found {
			n.cpus, n.spent = g.nodes[at].cpus, g.nodes[at].Usage()
			g.nodes[at] = n
		} else {
			g.nodes = slices.Insert(g.nodes, at, n)
		}
	}
	return nil
}

// tryBinary puts a program where each node's command names it. Running nodes keep the old one, and until
// dropOldBinary, undo puts that back.
func (g *Grid) tryBinary(binary string) (undo func() error, err error) {
	path := g.binary()
	undo = func() error { return nil }
	if binary == path {
		return undo, nil
	}
	if err := g.checkFormats(binary); err != nil {
		return nil, err
	}
	if _, err := os.Stat(path); err == nil {
		if err := program.Link(path, path+oldSuffix); err != nil {
			return nil, err
		}
		undo = func() error { return program.Link(path+oldSuffix, path) }
	}
	if err := program.Link(binary, path); err != nil {
		g.dropOldBinary()
		return nil, err
	}
	return undo, nil
}

const oldSuffix = ".being-replaced"

func (g *Grid) dropOldBinary() { _ = os.Remove(g.binary() + oldSuffix) }

// bringUp starts nodes that aren't running, and returns when they are ready.
func (g *Grid) bringUp(ctx context.Context, nodes []*Node) error {
	var ports claims
	defer ports.release()
	if err := g.launchAll(nodes, &ports); err != nil {
		return err
	}
	return waitReady(ctx, nodes)
}

func (g *Grid) launchAll(nodes []*Node, ports *claims) error {
	var all errgroup.Group
	all.SetLimit(16)
	failures := make([]error, len(nodes))
	for i, n := range nodes {
		all.Go(func() error {
			failures[i] = n.prepare(ports)
			return failures[i]
		})
	}
	unprepared := all.Wait()
	if unprepared != nil && !g.options.Partly {
		return unprepared
	}
	g.assignCPUs()
	prepared := slices.DeleteFunc(slices.Clone(nodes), func(n *Node) bool { return failures[slices.Index(nodes, n)] != nil })
	return errors.Join(unprepared, each(prepared, (*Node).launch), g.writeManifest())
}

// prepare founds a new replica's disk, finds a gateway its public port, and undoes any cut.
func (n *Node) prepare(ports *claims) error {
	config, err := n.folder.Config()
	if err != nil {
		return err
	}
	if err := os.RemoveAll(n.folder.Path(topology.CutFile)); err != nil {
		return err
	}
	if err := n.mount(); err != nil {
		return err
	}
	if err := n.found(); err != nil {
		return err
	}
	tuning, public := cmp.Or(n.grid.options.Tuning, config.Tuning), config.Public
	if n.ID.Group == grid.Gateways && n.grid.options.Host == "" {
		wanted := 0
		if n.ID.Index == 0 {
			wanted = n.grid.options.Port
		}
		if public, err = ports.claim(wanted, config.Public); err != nil {
			return err
		}
		n.mu.Lock()
		n.admin = "http://" + public
		n.mu.Unlock()
	}
	if proxies := n.grid.proxies; proxies != nil {
		if err := proxies.interpose(config, &n.grid.plan.Grid); err != nil {
			return err
		}
	} else if tuning == config.Tuning && public == config.Public {
		return nil
	}
	config.Tuning, config.Public = tuning, public
	return topology.WriteJSON(n.folder.Path(topology.ConfigFile), config)
}

// assignCPUs gives each replica its own, if there are enough for all, or for all but the registry's, which do little.
// Left to itself, Linux may keep two busy replicas that wake each other on one CPU, while another is idle.
func (g *Grid) assignCPUs() {
	cores, cpus := g.options.Cores, allowedCPUs()
	replicas := slices.DeleteFunc(g.Nodes(), func(n *Node) bool { return n.ID.Group == grid.Gateways })
	if len(cpus) < cores*len(replicas) {
		replicas = slices.DeleteFunc(replicas, func(n *Node) bool { return n.ID.Group == grid.Registry })
	}
	if cores <= 0 || len(cpus) < cores*len(replicas) {
		return
	}
	for i, n := range replicas {
		n.changes.Lock()
		n.cpus = cpus[i*cores : (i+1)*cores]
		n.changes.Unlock()
	}
}
