package localgrid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"meridian/internal/grid"
	"meridian/internal/provision"
	"meridian/internal/topology"
)

// binaryFile is the grid's own copy of the program, which outlasts the one that `go run` deletes.
const binaryFile = "meridian"

// The replicas' disks and the compiled modules are in the grid's folder. These paths start at a node's.
const dataFolder, cacheFolder = "../../data", "../../cache"

// start starts whichever nodes aren't running. If that fails, it stops those again.
func (g *Grid) start(ctx context.Context) error {
	claim, err := g.claimDir()
	if err != nil {
		return err
	}
	defer claim.Close()
	if g.options.Host != "" {
		err = g.loadHost()
	} else if err = g.provision(); err == nil {
		err = g.load(g.plan.Grid.Members)
	}
	if err != nil {
		return err
	}
	if err := g.installBinary(g.options.Binary); err != nil {
		return err
	}
	idle := slices.DeleteFunc(g.Nodes(), (*Node).Running)
	if err = g.bringUp(ctx, idle); err == nil && g.Node(grid.NodeID{Group: grid.Gateways}) != nil {
		err = g.announceGroups(ctx)
	}
	if err != nil {
		return errors.Join(err, each(idle, (*Node).Kill))
	}
	return nil
}

// claimDir keeps two programs from starting the same grid at once.
func (g *Grid) claimDir() (*os.File, error) {
	if err := os.MkdirAll(g.Dir(), 0o700); err != nil {
		return nil, err
	}
	dir, err := os.Open(g.Dir())
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		dir.Close()
		return nil, fmt.Errorf("another program is starting the grid in %s: %w", g.Dir(), err)
	}
	return dir, nil
}

func (g *Grid) provision() (err error) {
	o := g.options
	if provision.Exists(o.Dir) {
		if g.plan, err = provision.Open(o.Dir); err != nil {
			return err
		}
		return g.checkShape()
	}
	if o.Gateways < 0 {
		return fmt.Errorf("a grid can't have %d gateways", o.Gateways)
	}
	host, port := chooseAddress()
	g.plan, err = provision.Create(o.Dir, provision.Spec{
		Groups: cmp.Or(o.Groups, 3), Replicas: cmp.Or(o.Replicas, 7), OldDisks: o.OldDisks,
		Hosts: []string{host}, Gateways: slices.Repeat([]string{host}, cmp.Or(o.Gateways, 1)),
		Settings: provision.Settings{
			Port: port, PublicPort: firstPort, AdminHost: host,
			Data: dataFolder, Cache: cacheFolder, FaultSwitch: true, Tuning: o.Tuning,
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
	if cmp.Or(o.Groups, groups) != groups || cmp.Or(o.Replicas, t.Replicas) != t.Replicas || cmp.Or(o.Gateways, gateways) != gateways {
		return fmt.Errorf("%s holds a grid of another shape (groups: %d, replicas: %d, gateways: %d): "+
			"leave the numbers out to restart it, or choose another folder", o.Dir, groups, t.Replicas, gateways)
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
		n := &Node{ID: m.ID(), grid: g, folder: g.plan.Folder(m.ID())}
		config, err := n.folder.Config()
		if err != nil {
			return err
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

// installBinary puts the program where each node's command names it. Running nodes keep the old one.
func (g *Grid) installBinary(binary string) error {
	path := filepath.Join(g.Dir(), binaryFile)
	if binary == path {
		return nil
	}
	if err := g.checkFormats(binary); err != nil {
		return err
	}
	source, err := filepath.EvalSymlinks(binary)
	if err != nil {
		return err
	}
	temp := path + ".new"
	_ = os.Remove(temp)   // left by a crash, if it is there
	defer os.Remove(temp) // a rename onto another link to the same file leaves both
	if os.Link(source, temp) != nil {
		// A child that another goroutine started meanwhile would hold the file open, and it couldn't be run.
		syscall.ForkLock.RLock()
		err := copyFile(source, temp, 0o700)
		syscall.ForkLock.RUnlock()
		if err != nil {
			return err
		}
	}
	return os.Rename(temp, path)
}

// bringUp starts nodes that aren't running, and returns when they are ready.
func (g *Grid) bringUp(ctx context.Context, nodes []*Node) error {
	var ports claims
	defer ports.release()
	var all errgroup.Group
	all.SetLimit(16)
	for _, n := range nodes {
		all.Go(func() error { return n.prepare(&ports) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	g.assignCPUs()
	if err := errors.Join(each(nodes, (*Node).launch), g.writeManifest()); err != nil {
		return err
	}
	return waitReady(ctx, nodes)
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

func (n *Node) found() error {
	if _, err := os.Stat(n.folder.Path(topology.FounderFile)); err != nil {
		return nil
	}
	// The replica has never run, so whatever is on its disk is from a founding that was interrupted.
	if err := n.emptyDisk(); err != nil {
		return err
	}
	args := append(n.command(), "--init")
	if output, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
		return fmt.Errorf("founding node %v: %w\n%s", n.ID, err, output)
	}
	return nil
}

// assignCPUs gives each replica its own, if there are enough for all.
func (g *Grid) assignCPUs() {
	cores, cpus := g.options.Cores, allowedCPUs()
	replicas := slices.DeleteFunc(g.Nodes(), func(n *Node) bool { return n.ID.Group == grid.Gateways })
	if cores <= 0 || len(cpus) < cores*len(replicas) {
		return
	}
	for i, n := range replicas {
		n.changes.Lock()
		n.cpus = cpus[i*cores : (i+1)*cores]
		n.changes.Unlock()
	}
}
