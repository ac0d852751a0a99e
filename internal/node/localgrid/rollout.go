package localgrid

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian/internal/node/program"
	"meridian/internal/protocol/versions"
)

// maxRevivals bounds how often one rollout starts a node, which may be unable to run.
const maxRevivals = 10

// ErrNeedsBridge is part of BeginRollout's error for a grid that can't switch, if it was given no build that can.
var ErrNeedsBridge = errors.New("the grid has nodes that are too old to switch to another build")

// A Rollout does for a local grid what an operator and systemd do on real machines: it brings each node the program, and
// starts those that aren't running. No other program can change the grid until End.
type Rollout struct {
	grid     *Grid
	release  func()
	nodes    []*Node // that are to run
	revivals map[*Node][]time.Time
}

// BeginRollout returns when the grid runs, on a build that can switch, and every node has this program in its folder. Via is such a
// build with the grid's formats, or empty. With leaveStopped it starts no node of a grid that is partly running.
func (g *Grid) BeginRollout(ctx context.Context, via string, leaveStopped bool, note func(format string, args ...any)) (_ *Rollout, err error) {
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
	b, err := g.planBridge(via, r.nodes)
	if err != nil {
		return nil, fmt.Errorf("nothing was changed: %w", err)
	}
	if err := program.Copy(program.Self(), r.staged()); err != nil {
		return nil, err
	}
	for _, path := range slices.Compact([]string{r.staged(), b.path, cmp.Or(b.via, b.path)}) { // a node that is down may need them all
		if err := g.handOut(path); err != nil {
			return nil, err
		}
	}
	return r, b.cross(ctx, note)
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
