package upgrade

import (
	"cmp"
	"math/bits"
	"slices"

	"meridian/internal/protocol/grid"
)

// All that a Rollout holds only rises, so two are merged field by field, and frames may be lost, repeated or reordered.

// Stage returns how far a node is known to have got. The rollout may be nil.
func (r *Rollout) Stage(node grid.NodeID) Stage {
	if stages := r.find(node.Group).GetStages(); int(node.Index) < len(stages) {
		return stages[node.Index]
	}
	return Stage_SILENT
}

// Halt returns where a group has stopped, or nil if no replica is known to have its checkpoint there.
func (r *Rollout) Halt(group grid.GroupID) *Halt { return r.find(group).GetHalt() }

// Final reports whether a majority has the checkpoint. The group then has no more need of the old build.
func (h *Halt) Final(replicas int) bool {
	return bits.OnesCount32(h.GetHolders()) >= grid.Majority(replicas)
}

func (r *Rollout) search(id grid.GroupID) (int, bool) {
	return slices.BinarySearchFunc(r.GetGroups(), uint32(id), func(g *Group, id uint32) int { return cmp.Compare(g.Id, id) })
}

func (r *Rollout) find(id grid.GroupID) *Group {
	if i, ok := r.search(id); ok {
		return r.Groups[i]
	}
	return nil
}

func (r *Rollout) findOrAdd(id grid.GroupID) *Group {
	i, ok := r.search(id)
	if !ok {
		r.Groups = slices.Insert(r.Groups, i, &Group{Id: uint32(id)})
	}
	return r.Groups[i]
}

// raise reports whether the stage was news.
func (r *Rollout) raise(node grid.NodeID, stage Stage) bool {
	if stage <= r.Stage(node) || stage > Stage_SERVING {
		return false
	}
	g := r.findOrAdd(node.Group)
	for len(g.Stages) <= int(node.Index) {
		g.Stages = append(g.Stages, Stage_SILENT)
	}
	g.Stages[node.Index] = stage
	return true
}

// addHalt reports whether any of the halt was news. A group has one halt for each order, so another is ignored.
func (r *Rollout) addHalt(group grid.GroupID, h *Halt) bool {
	if h.GetIndex() == 0 {
		return false
	}
	g := r.findOrAdd(group)
	if g.Halt == nil {
		g.Halt = &Halt{Index: h.Index, Hash: h.Hash, CommittedBy: h.CommittedBy}
	}
	own := g.Halt
	term, holders := cmp.Or(own.Term, h.Term), own.Holders|h.Holders
	if own.Index != h.Index || own.Hash != h.Hash || term == own.Term && holders == own.Holders {
		return false
	}
	own.Term, own.Holders = term, holders
	return true
}

// merge adds the stages that a peer knows of, and the halts of the groups for which it is believed.
func (r *Rollout) merge(theirs *Rollout, believed func(grid.GroupID) bool) (news bool) {
	for _, g := range theirs.Groups {
		id, size := grid.GroupID(g.Id), grid.MaxReplicas
		if id == grid.Gateways {
			size = grid.MaxGroups
		}
		if g.Id > uint32(grid.Gateways) || len(g.Stages) > size {
			continue
		}
		for i, stage := range g.Stages {
			news = r.raise(grid.NodeID{Group: id, Index: uint16(i)}, stage) || news
		}
		news = believed(id) && r.addHalt(id, g.Halt) || news
	}
	return news
}

// count returns how many of the group's nodes have reached a stage.
func (g *Group) count(least Stage) (n int) {
	for _, stage := range g.GetStages() {
		if stage >= least {
			n++
		}
	}
	return n
}

// awaits reports whether some node of the group has heard the order, and has yet to reach a stage.
func (g *Group) awaits(stage Stage) bool { return g.count(stage) < g.count(Stage_HEARD) }
