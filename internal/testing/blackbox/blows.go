package blackbox

import (
	"context"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"meridian/internal/node/localgrid"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/store"
)

// This file has the single blows that faults are made of.

type node = localgrid.Node

func (t *target) nodes() []*node { return t.grid.Group(t.id) }

func (t *target) minority() int { return (t.Replicas - 1) / 2 }

// shuffled returns the group's replicas in a random order.
func (t *target) shuffled() []*node {
	nodes := slices.Clone(t.nodes())
	t.rng.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes
}

// roles returns the leader, or any replica if there is none for now, and the others in a random order.
func (t *target) roles() (leader *node, followers []*node) {
	ctx, cancel := context.WithTimeout(t.alive, 5*time.Second)
	defer cancel()
	nodes := t.shuffled()
	leader, err := t.grid.Leader(ctx, t.id)
	if err != nil {
		leader = nodes[0]
	}
	return leader, slices.DeleteFunc(nodes, func(n *node) bool { return n == leader })
}

// hold lets the clients and the moves go on for between half of d and d.
func (t *target) hold(d time.Duration) { sleep(t.alive, d/2+upTo(t.rng, d/2)) }

// ambush waits a little for a move of this group to take a step, so that the next blow falls in the middle of it.
func (t *target) ambush() {
	for timeout := time.After(upTo(t.rng, 2*time.Second)); ; {
		select {
		case <-timeout:
			return
		case m := <-t.steps:
			if t.id == grid.Registry || t.id == grid.Gateways || t.id == grid.GroupID(m.Source) || t.id == grid.GroupID(m.Destination) {
				time.Sleep(upTo(t.rng, 50*time.Millisecond>>t.rng.IntN(6)))
				return
			}
		}
	}
}

// strike does the same to all the nodes at once.
func (t *target) strike(what string, nodes []*node, do func(*node) error) {
	if len(nodes) == 0 || t.stuck.Load() && what != "restart" {
		return
	}
	if t.struck == 0 {
		t.struck = t.now()
	}
	var all sync.WaitGroup
	for _, n := range nodes {
		all.Go(func() { t.must(do(n)) })
	}
	all.Wait()
	t.logf("%s:   %s %v", t.name, what, nodeIDs(nodes))
}

func (h *nemesis) mark(marks map[grid.NodeID]bool, value bool, nodes ...*node) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, n := range nodes {
		marks[n.ID] = value
	}
}

func (h *nemesis) marked(marks map[grid.NodeID]bool, nodes []*node) []*node {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return !marks[n.ID] })
}

// end takes nodes down until restart.
func (t *target) end(what string, nodes []*node, do func(*node) error) {
	for _, n := range nodes {
		t.revive(n) // or the blow would hide that it has just ended by itself
	}
	t.mark(t.held, true, nodes...)
	t.strike(what, nodes, do)
}

func (t *target) kill(nodes ...*node)  { t.end("kill", nodes, (*node).Kill) }
func (t *target) pause(nodes ...*node) { t.strike("pause", nodes, (*node).Pause) }
func (t *target) cut(nodes ...*node)   { t.cutFrom(nil, nodes...) }

func (t *target) cutFrom(groups []grid.GroupID, nodes ...*node) {
	t.strike("cut", nodes, func(n *node) error { return n.Cut(groups...) })
}

func (t *target) heal(nodes ...*node) {
	for _, n := range nodes {
		t.must(n.Heal())
		if n.Running() {
			t.must(n.Resume())
		}
	}
}

func (t *target) restart(nodes ...*node) {
	down := t.marked(t.held, nodes)
	t.strike("restart", down, (*node).Restart)
	t.mark(t.held, false, down...)
}

func (t *target) wipe(nodes ...*node) {
	t.end("wipe", nodes, (*node).Wipe)
	t.readAlarms(nodes...)
	t.mark(t.damaged, false, nodes...)
}

// remember copies disks for rewind. Half the time a copy from an earlier fault is kept, to go further back.
func (t *target) remember(nodes ...*node) {
	for _, n := range nodes {
		if fresh := t.rng.IntN(2) == 0; fresh || len(t.marked(t.copied, []*node{n})) == 0 {
			err := n.CopyDisk()
			t.must(err)
			t.mark(t.copied, err == nil, n)
		}
	}
}

func (t *target) rewind(nodes ...*node) { t.end("rewind", nodes, (*node).Rewind) }

// spoil gives each node an old, empty or damaged disk. It must have been remembered.
func (t *target) spoil(nodes ...*node) {
	t.kill(nodes...)
	for _, n := range nodes {
		pick(t.rng, []func(...*node){t.rewind, t.rewind, t.wipe, t.damage})(n)
	}
}

// damage flips a bit in, overwrites a part of, cuts short or removes a few of each node's files. Those of its store's history
// are drawn apart: they are many, and a replica can do without them.
func (t *target) damage(nodes ...*node) {
	t.kill(nodes...)
	if t.stuck.Load() {
		return
	}
	t.readAlarms(nodes...)
	t.mark(t.damaged, true, nodes...)
	for _, n := range nodes {
		var needed, history []string
		t.must(filepath.WalkDir(n.DataDir(), func(path string, d fs.DirEntry, err error) error {
			switch info, _ := os.Stat(path); {
			case err != nil || info == nil || d.IsDir() || info.Size() == 0:
			case filepath.Ext(path) == store.HistorySuffix:
				history = append(history, path)
			default:
				needed = append(needed, path)
			}
			return err
		}))
		for _, files := range [][]string{needed, history} {
			for range min(len(files), 1+t.rng.IntN(3)) {
				t.must(t.damageFile(pick(t.rng, files)))
			}
		}
	}
}

func (t *target) damageFile(path string) error {
	data, err := os.ReadFile(path)
	if err != nil || len(data) == 0 {
		return nil // it was picked twice
	}
	used := len(data)
	for used > 1 && data[used-1] == 0 {
		used-- // room that was set aside, where damage would show nothing
	}
	at, how := t.rng.IntN(used), pick(t.rng, []string{"flip", "flip", "flip", "zero", "truncate", "remove"})
	t.logf("%s:   %s %s at %d of %d", t.name, how, path, at, used)
	switch how {
	case "flip":
		data[at] ^= 1 << t.rng.IntN(8)
	case "zero":
		clear(data[at:min(at+4096, len(data))])
	case "truncate":
		data = data[:at]
	}
	// A new file, as the old one may be linked into a copy of the disk.
	if err := os.Remove(path); err != nil || how == "remove" {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

// cure wipes the disks that were damaged earlier. A replica may be ready and not yet have come upon its damage,
// so without this the next bad disks could be too many.
func (t *target) cure() {
	if sick := t.marked(t.damaged, t.nodes()); len(sick) > 0 {
		t.wipe(sick...)
		t.mend(t.nodes()...)
	}
}
