package localgrid

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian/internal/node/program"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/versions"
	"meridian/internal/replica/formats"
)

// maxRevivals bounds how often one rollout starts a node, which may be unable to run.
const maxRevivals = 10

// A Rollout does for a local grid what an operator and systemd do on real machines: it brings each node the program, and
// starts those that aren't running. No other program can change the grid until End.
type Rollout struct {
	grid     *Grid
	release  func()
	nodes    []*Node // that are to run
	revivals map[*Node][]time.Time
}

// BeginRollout returns when the grid runs, and every node has this program in its folder. With leaveStopped it starts no node
// of a grid that is partly running.
func (g *Grid) BeginRollout(ctx context.Context, leaveStopped bool, note func(format string, args ...any)) (_ *Rollout, err error) {
	r := &Rollout{grid: g, revivals: map[*Node][]time.Time{}}
	if r.release, err = g.claim(); err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			err = errors.Join(err, r.End(false))
		}
	}()
	retired, running := g.Retired(), slices.ContainsFunc(g.Nodes(), (*Node).Running)
	r.nodes = slices.DeleteFunc(g.Nodes(), func(n *Node) bool { return retired[n.ID.Group] || running && leaveStopped && !n.Running() })
	if err := g.checkOwnProgram(); err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if err := program.Copy(program.Self(), r.staged()); err != nil {
		return nil, err
	}
	for _, path := range []string{r.staged(), g.binary()} { // a node that is down needs both
		if err := g.handOut(path); err != nil {
			return nil, err
		}
	}
	return r, r.startIdle(ctx, note)
}

// checkOwnProgram sees to it that the grid has a program to start its nodes with. This one replaces a lost one, if it can read the disks.
func (g *Grid) checkOwnProgram() error {
	needed := g.Formats()
	if err := formats.CheckAge("the grid", needed); err != nil {
		return err
	}
	_, err := program.Inspect(g.binary())
	switch {
	case err == nil:
		return nil
	case slices.Equal(needed, formats.Current):
		return program.Copy(program.Self(), g.binary())
	}
	return fmt.Errorf("the grid's own program is lost or damaged: %w. Put a build with the formats %v there", err, needed)
}

// startIdle starts the nodes that are stopped. It fails only if no replica at all will run.
func (r *Rollout) startIdle(ctx context.Context, note func(string, ...any)) error {
	idle := slices.DeleteFunc(slices.Clone(r.nodes), (*Node).Running)
	if len(idle) == 0 {
		return nil
	}
	note("Starting the nodes that are stopped: %d.", len(idle))
	r.grid.options.Partly = true
	var ports claims
	defer ports.release()
	if err := r.grid.launchAll(idle, &ports); err != nil {
		note("Not all can start: %v", err)
	}
	if len(idle) < len(r.nodes) {
		return nil // the rollout waits for them, and may have to finish first
	}
	err := awaitRest(ctx, idle)
	if slices.ContainsFunc(idle, func(n *Node) bool { return n.ID.Group != grid.Gateways && n.Running() }) {
		return nil
	}
	return errors.Join(err, each(idle, (*Node).Kill))
}

func (g *Grid) binary() string    { return filepath.Join(g.Dir(), binaryFile) }
func (r *Rollout) staged() string { return r.grid.binary() + program.NextSuffix }

// handOut puts a program in every node's folder. They share one copy, which is not the caller's: that may be overwritten.
func (g *Grid) handOut(path string) error {
	sum, err := program.Hash(path)
	if err != nil {
		return err
	}
	install := program.Copy
	if path == g.binary()+program.NextSuffix {
		install = program.Link
	}
	for _, n := range g.Nodes() {
		programs := program.OpenStore(n.folder)
		if err := programs.Put(sum, path, install); err == nil {
			path, install = programs.Path(sum), program.Link
		} else if n.Running() { // any other may have lost its folder
			return fmt.Errorf("node %v: %w", n.ID, err)
		}
	}
	return nil
}

// knows reports whether a rollout has brought the grid this program, or taken it from there.
func (g *Grid) knows(binary string) bool {
	sum, err := program.Hash(binary)
	return err == nil && slices.ContainsFunc(g.Nodes(), func(n *Node) bool {
		_, err := os.Stat(program.OpenStore(n.folder).Path(sum))
		return err == nil
	})
}

// reinstate lets the nodes run a program that the operator has named, even if a rollout has replaced it.
func (g *Grid) reinstate(binary string) error {
	sum, err := program.Hash(binary)
	if err != nil {
		return err
	}
	return each(g.Nodes(), func(n *Node) error { return program.OpenStore(n.folder).Reinstate(sum) })
}

// Revive starts the nodes that have died, each at most once a second.
func (r *Rollout) Revive() {
	for _, n := range r.nodes {
		past := r.revivals[n]
		if !n.Running() && len(past) < maxRevivals && (len(past) == 0 || time.Since(past[len(past)-1]) > time.Second) {
			r.revivals[n] = append(past, time.Now())
			_ = n.Restart() // the rollout names a node that stays down
		}
	}
}

// End lets other programs change the grid again. If the rollout has finished, new nodes are started with this program from now on.
// Otherwise the nodes may yet switch, so the program stays where a new one looks for it.
func (r *Rollout) End(finished bool) error {
	defer r.release()
	if !finished {
		return nil
	}
	return errors.Join(program.Link(r.staged(), r.grid.binary()), r.grid.writeManifest(), os.Remove(r.staged()))
}

// Formats returns the newest that any disk has, or nil.
func (g *Grid) Formats() versions.Set {
	return slices.MaxFunc(append(g.diskFormats(), nil), slices.Compare)
}
