package node

import (
	"log/slog"
	"slices"
	"sync"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

// retirees are the groups that have left the grid. Their machines get handed back with their keys on them.
// The list only grows, and outlasts a restart while the registry is down.
type retirees struct {
	path string
	log  *slog.Logger

	mu     sync.Mutex
	groups []grid.GroupID

	adding sync.Mutex // held while the file is written, for which has must not wait
	saved  int        // how many of the groups the file holds
}

func openRetirees(folder topology.Folder, log *slog.Logger) *retirees {
	r := &retirees{path: folder.Path(topology.RetiredGroupsFile), log: log}
	if !exists(r.path) {
		return r
	}
	if err := topology.ReadSealed(r.path, &r.groups); err != nil {
		log.Warn("can't read the list of retired groups, which the registry will give again", "error", err)
		r.groups = nil
	}
	r.saved = len(r.groups)
	return r
}

// newlyRetired returns the groups whose retirement is news, and signed. A gateway gives one up as soon as it is condemned.
func (n *node) newlyRetired(told []*apiv1.Group) (groups []grid.GroupID) {
	for _, g := range told {
		id := grid.GroupID(g.Group)
		if (g.Retired || n.isGateway()) && !n.retirees.has(id) && n.directory.authority(grid.RetirementStatement(id), g.Signature) == nil {
			groups = append(groups, id)
		}
	}
	return groups
}

// keptRetirees returns those of some groups that a restart would find retired. It has the registry asked about the others.
func (n *node) keptRetirees(groups []grid.GroupID) []grid.GroupID {
	n.directory.doubt()
	if n.retirees.add(nil); !n.retirees.allSaved() {
		return nil
	}
	return slices.DeleteFunc(groups, func(g grid.GroupID) bool { return !n.retirees.has(g) })
}

func (r *retirees) has(group grid.GroupID) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Contains(r.groups, group)
}

func (r *retirees) all() []grid.GroupID {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.groups)
}

func (r *retirees) allSaved() bool {
	r.adding.Lock()
	defer r.adding.Unlock()
	return r.saved == len(r.all())
}

// add reports whether any of the groups is news.
func (r *retirees) add(groups []grid.GroupID) bool {
	r.adding.Lock()
	defer r.adding.Unlock()
	news := slices.DeleteFunc(slices.Clone(groups), r.has)
	r.mu.Lock()
	r.groups = append(r.groups, news...)
	all := r.groups
	r.mu.Unlock()
	if len(all) > r.saved {
		if err := topology.WriteSealed(r.path, all); err != nil {
			r.log.Warn("can't save the list of retired groups", "error", err)
		} else {
			r.saved = len(all)
		}
	}
	return len(news) > 0
}
