package localgrid

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sync/errgroup"

	"meridian/internal/node/program"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica/formats"
)

// A bridge takes a grid to a build that has its formats, and can switch to another. Nodes that can't do that are restarted.
type bridge struct {
	grid    *Grid
	path    string  // of that build
	via     string  // the build that the operator has named, if any
	install bool    // it is to replace the grid's own program
	nodes   []*Node // that are to run
}

// planBridge changes nothing.
func (g *Grid) planBridge(via string, nodes []*Node) (b *bridge, err error) {
	own, ownErr := program.Inspect(g.binary())
	b = &bridge{grid: g, path: g.binary(), install: ownErr != nil, nodes: nodes}
	needed := own.Formats
	if needed == nil { // its program is lost or damaged
		needed = g.Formats()
	}
	if via != "" {
		if via, err = filepath.Abs(via); err != nil {
			return nil, err
		}
		version, err := program.Inspect(via)
		if b.via = via; err != nil {
			return nil, fmt.Errorf("--via: %w", err)
		} else if b.install && !slices.Equal(version.Formats, needed) && !slices.Equal(formats.Current, needed) {
			return nil, fmt.Errorf("%w, and %s is not their bridge: it has the formats %v, and they have %v", ErrNeedsBridge, via, version.Formats, needed)
		}
	}
	switch {
	case !b.install:
	case slices.Equal(formats.Current, needed):
		b.path = program.Self()
	case via == "":
		return nil, fmt.Errorf("%w (formats %v)", ErrNeedsBridge, needed)
	default:
		b.path = via
	}
	return b, nil
}

// tooOld returns the nodes that are running a build which can't switch.
func (b *bridge) tooOld() []*Node {
	verdicts := map[uint64]bool{} // by the program's inode
	return slices.DeleteFunc(slices.Clone(b.nodes), func(n *Node) bool {
		path := fmt.Sprintf("/proc/%d/exe", n.PID())
		var file syscall.Stat_t
		if syscall.Stat(path, &file) != nil { // without /proc, it is taken to run the grid's own program
			return !n.Running() || !b.install
		}
		if _, known := verdicts[file.Ino]; !known {
			if _, err := program.Inspect(path); err == nil || errors.Is(err, program.ErrTooOld) { // or it has just died
				verdicts[file.Ino] = err != nil
			}
		}
		return !verdicts[file.Ino]
	})
}

func (b *bridge) cross(ctx context.Context, note func(string, ...any)) error {
	g, old, undo := b.grid, b.tooOld(), func() error { return nil }
	if b.install {
		sum, err := program.Hash(b.path)
		if err != nil {
			return err
		}
		if undo, err = g.tryBinary(program.OpenStore(b.nodes[0].folder).Path(sum)); err != nil {
			return err
		}
		defer g.dropOldBinary()
	}
	// Nodes that have returned to a grid that has gone on without them serve nobody.
	fenced := slices.ContainsFunc(g.Nodes(), func(n *Node) bool { return program.OpenStore(n.folder).Fenced() })
	if fenced {
		if err := each(old, (*Node).Stop); err != nil {
			return err
		}
		old = nil
	}
	if idle := slices.DeleteFunc(slices.Clone(b.nodes), (*Node).Running); len(idle) > 0 {
		note("Starting the nodes that are stopped: %d.", len(idle))
		g.options.Partly = true
		var ports claims
		defer ports.release()
		if err := g.launchAll(idle, &ports); err != nil {
			note("Not all can start: %v", err)
		}
		if len(old) == 0 && len(idle) < len(b.nodes) {
			return nil // the rollout waits for them, and may have to finish first
		}
		if err := awaitRest(ctx, idle); !slices.ContainsFunc(b.nodes, func(n *Node) bool { return n.ID.Group != grid.Gateways && n.Running() }) {
			return errors.Join(err, each(idle, (*Node).Kill), undo())
		}
	}
	if len(old) == 0 {
		return nil
	}
	note("Restarting the nodes with the bridge, one of each group at a time.")
	old = unreadyFirst(ctx, old)
	if err := b.restart(ctx, old[0]); err != nil {
		return errors.Join(err, undo(), old[0].Restart())
	}
	return b.restartAll(ctx, old[1:])
}

// unreadyFirst begins with the replicas that their groups do without already, so that those can then spare the others.
func unreadyFirst(ctx context.Context, nodes []*Node) []*Node {
	ranks := make([]int, len(nodes))
	_ = each(nodes, func(n *Node) error {
		if n.ID.Group == grid.Gateways || n.isReady(ctx) {
			ranks[slices.Index(nodes, n)] = 1
		}
		return nil
	})
	return slices.SortedStableFunc(slices.Values(nodes), func(a, b *Node) int { return ranks[slices.Index(nodes, a)] - ranks[slices.Index(nodes, b)] })
}

// restartAll takes the groups side by side, and then the gateways.
func (b *bridge) restartAll(ctx context.Context, nodes []*Node) error {
	inTurn := func(group grid.GroupID) error {
		for _, n := range nodes {
			if n.ID.Group != group {
				continue
			}
			if err := b.restart(ctx, n); err != nil {
				return err
			}
		}
		return nil
	}
	var all errgroup.Group
	for _, group := range append(b.grid.plan.Grid.Groups(), grid.Registry) {
		all.Go(func() error { return inTurn(group) })
	}
	if err := all.Wait(); err != nil {
		return err
	}
	return inTurn(grid.Gateways)
}

// restart stops a replica only if the rest of its group can do without it. One that dies meanwhile is started again.
func (b *bridge) restart(ctx context.Context, n *Node) (err error) {
	const attempts = 3
	if n.ID.Group == grid.Gateways {
		return n.cycleKeepingPort(ctx)
	}
	others := slices.DeleteFunc(slices.Clone(b.nodes), func(o *Node) bool { return o == n || o.ID.Group != n.ID.Group || o.Running() })
	_ = errors.Join(each(others, (*Node).Restart), awaitRest(ctx, others)) // a majority will do
	if grid.Minority(b.grid.plan.Grid.Replicas) > 0 {
		if err := b.grid.checkOthers(ctx, n.ID); err != nil && n.isReady(ctx) {
			return fmt.Errorf("not restarting node %v: %w", n.ID, err)
		} else if err != nil { // the group is down already
			return errors.Join(n.Stop(), n.Restart())
		}
	}
	for range attempts {
		if err = n.cycle(ctx); err == nil || ctx.Err() != nil {
			break
		}
	}
	return err
}

func (n *Node) isReady(ctx context.Context) bool {
	_, err := n.get(context.WithoutCancel(ctx), "/readyz")
	return err == nil
}
