// Package placement is the part of the registry that knows what each group has room for: services, and their modules.
//
// The registry gives no group a module that its services would then have no room for. A group is beyond its budget only if
// that has been lowered or it has taken revived services. Its modules then take turns (host/residence.go).
package placement

import (
	"cmp"
	"slices"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// BudgetShare is the part of a group's budget that a Holder may use: one in so many of what the others have left.
const BudgetShare = 2

// A Room counts, for one command, what the groups have and what they are about to get.
type Room struct {
	// These are optional, and must be set before anything is vetted.
	Upgraded *record.Service // gives up its module
	Holder   *Holder

	Revival bool // what is vetted next is a revival of services that the grid had already, so no budget refuses them
	// Preferred, if set, names the groups that Place chooses among while one of them has room for a module's service.
	Preferred func(g *record.Group, module []byte) bool
	// Avoid names the groups that it otherwise chooses last. The planner has found them hot, sick or short of room.
	Avoid []uint32
	// Evenly has Place give equally good groups equal numbers, however many services they have. A class's partitions share one load.
	Evenly bool

	limits   *limits.Shared
	use      *ModuleUse
	arriving map[uint32][]*record.Service
	upgrades []*record.Service
	modules  map[uint32]*moduleSet  // of the groups that have been asked about
	placed   [grid.MaxGroups]uint32 // services, by all calls of Place
}

// A Holder is the giver of a command, if that is no operator.
type Holder struct {
	Name     string
	Services []*record.Service // of the whole grid
	Owns     func(*record.Service) bool
}

// NewRoom returns the room that the table leaves.
func NewRoom(l *limits.Shared, use *ModuleUse) *Room {
	return &Room{limits: l, use: use, arriving: map[uint32][]*record.Service{}, modules: map[uint32]*moduleSet{}}
}

// Add counts a service that a group is about to get.
func (r *Room) Add(group uint32, s *record.Service) {
	r.arriving[group] = append(r.arriving[group], s)
	if set := r.modules[group]; set != nil && !s.Deleted {
		set.add(string(s.Module))
	}
}

// AddModule counts the module that a service is about to get, besides the one that it has. It must come before anything is vetted.
func (r *Room) AddModule(upgraded *record.Service) { r.upgrades = append(r.upgrades, upgraded) }

func (r *Room) modulesOf(group uint32) *moduleSet {
	if set := r.modules[group]; set != nil {
		return set
	}
	set := r.use.newSet()
	for hash, users := range r.use.users[group] {
		if users > 1 || hash != string(r.Upgraded.GetModule()) {
			set.add(hash)
		}
	}
	for _, s := range r.arriving[group] {
		if !s.Deleted {
			set.add(string(s.Module))
		}
	}
	for _, s := range r.upgrades {
		if s.Owner == group {
			set.add(string(s.Module))
		}
	}
	r.modules[group] = set
	return set
}

// Vet says why a group has no room for one more service with a module, if it hasn't.
func (r *Room) Vet(g *record.Group, module []byte) error {
	if most := &r.limits.Registry.MaxGroupServices; most.Exceeded(int(g.Services) + len(r.arriving[g.Id]) + 1) {
		return full("group %d has room for %d services: choose another", g.Id, most.Get())
	}
	return r.VetModule(g, module)
}

// VetModule says why a group has no room for a module, if it hasn't. What needs no more than now is always allowed.
func (r *Room) VetModule(g *record.Group, hash []byte) error { return r.vetModule(g, hash, r.Revival) }

func (r *Room) vetModule(g *record.Group, hash []byte, beyondBudget bool) error {
	set, needed := r.modulesOf(g.Id), r.use.memory(string(hash))
	if old := string(r.Upgraded.GetModule()); set.has[string(hash)] || old != "" && !set.has[old] && needed <= r.use.memory(old) {
		return nil
	}
	const remedy = "choose another group, delete or move some of its services, or have an operator run meridian modules --budget"
	switch budget := cmp.Or(g.ModuleBudget, int64(r.limits.Host.ModuleBudget.Get())); {
	case set.memory+needed > budget && !beyondBudget:
		return full("group %d has no room for the module: it needs %d MiB, and %d others take %d of a budget of %d: %s",
			g.Id, needed>>20, len(set.has), set.memory>>20, budget>>20, remedy)
	case r.limits.Registry.MaxGroupModules.Reached(len(set.has)):
		return full("group %d has no room for the module: it has %d, which is the most: choose another group", g.Id, len(set.has))
	case r.Holder != nil:
		held := r.held(g.Id)
		if share := (budget - set.memory + held) / BudgetShare; held > 0 && held+needed > share {
			return full("the modules of %s would take %d MiB of the budget of group %d, and may take %d: %s",
				r.Holder.Name, (held+needed)>>20, g.Id, share>>20, remedy)
		}
	}
	return nil
}

// held is what the Holder's modules count for on a group.
func (r *Room) held(group uint32) int64 {
	own := r.use.newSet()
	for _, s := range slices.Concat(r.Holder.Services, r.upgrades) {
		if s.Owner == group && !s.Deleted && s != r.Upgraded && r.Holder.Owns(s) {
			own.add(string(s.Module))
		}
	}
	return own.memory
}

// Place returns a group for each new service of a module: the one that is named for it, or if that is nil the best of the open groups
// that has room for it. Of equally good ones, that is the one with the fewest services.
func (r *Room) Place(named, open []*record.Group, module []byte) ([]uint32, error) {
	roomy, noRoom := r.withRoom(open, module, false)
	if len(roomy) == 0 && r.Revival {
		roomy, noRoom = r.withRoom(open, module, true)
	}
	var ranks [grid.MaxGroups]int
	for _, g := range roomy {
		ranks[g.Id] = r.rank(g, module)
	}
	better := func(a, b *record.Group) int {
		turn := 0
		if r.Evenly {
			turn = cmp.Compare(r.placed[a.Id], r.placed[b.Id])
		}
		return cmp.Or(cmp.Compare(ranks[a.Id], ranks[b.Id]), turn, cmp.Compare(a.Services+r.placed[a.Id], b.Services+r.placed[b.Id]))
	}
	places, service := make([]uint32, len(named)), &record.Service{Module: module}
	for i, g := range named {
		if g != nil {
			if err := r.Vet(g, module); err != nil {
				return nil, err
			}
		}
		for g == nil {
			if len(roomy) == 0 {
				return nil, noRoom
			}
			best := slices.MinFunc(roomy, better)
			if err := r.Vet(best, module); err != nil {
				roomy, noRoom = slices.DeleteFunc(roomy, func(g *record.Group) bool { return g == best }), err
			} else {
				g = best
			}
		}
		places[i] = g.Id
		r.placed[g.Id]++
		r.Add(g.Id, service)
	}
	return places, nil
}

// rank is lowest for the best groups.
func (r *Room) rank(g *record.Group, module []byte) int {
	switch {
	case r.Preferred != nil && r.Preferred(g, module):
		return 0
	case !slices.Contains(r.Avoid, g.Id):
		return 1
	}
	return 2
}

// withRoom returns the groups that have room for a module, and what to say if there is none.
func (r *Room) withRoom(open []*record.Group, module []byte, beyondBudget bool) (roomy []*record.Group, noRoom error) {
	noRoom = request.Refuse(request.Response_CONFLICT, "no group takes services: add one")
	for _, g := range slices.Backward(open) {
		if why := r.vetModule(g, module, beyondBudget); why != nil {
			noRoom = full("no group has room for the module. For one, %v", why)
		} else {
			roomy = slices.Insert(roomy, 0, g)
		}
	}
	return roomy, noRoom
}

func full(format string, args ...any) error {
	return request.Refuse(request.Response_FULL, format, args...)
}
