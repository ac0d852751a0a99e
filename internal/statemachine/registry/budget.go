package registry

import (
	"cmp"
	"fmt"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// Each group has a budget of memory for modules. The registry gives no group a module that its services would then have
// no room for. A group is beyond its budget only if that has been lowered, and its modules then take turns (host/residence.go).

// budgetShare is the part of a group's budget that one who is no operator may use: one in so many of what the others have left.
const budgetShare = 2

func (r *Registry) setModuleBudget(c *request.Command, set *apiv1.SetModuleBudgetRequest) error {
	if least := int64(grid.ModuleMemory(0)); set.Bytes != 0 && set.Bytes < least {
		return invalid("a budget of %d bytes holds no module: give at least %d MiB, or 0 for the default", set.Bytes, least>>20)
	}
	groups, name := r.state.Groups, "every group"
	if set.Group != nil {
		g, err := r.member(*set.Group)
		if err != nil {
			return err
		}
		groups, name = []*record.Group{g}, fmt.Sprint("group ", g.Id)
	}
	for _, g := range groups {
		if err := checkAsOf(c, g.ModuleBudgetAsOf, "the budget of group %d", g.Id); err != nil {
			return err
		}
	}
	if set.Group == nil {
		r.state.ModuleBudget = set.Bytes
	}
	for _, g := range groups {
		g.ModuleBudgetAsOf = max(g.ModuleBudgetAsOf, c.AsOf)
		r.giveBudget(g, cmp.Or(set.Bytes, r.state.ModuleBudget))
	}
	r.audit(c, 0, "module-budget", "%s: %d bytes", name, set.Bytes)
	return nil
}

func (r *Registry) giveBudget(g *record.Group, bytes int64) {
	if g.ModuleBudget != bytes && !g.Retired {
		g.ModuleBudget = bytes
		r.tell(g.Id, &control.Message{Kind: &control.Message_ModuleBudget{ModuleBudget: bytes}})
	}
}

func (r *Registry) moduleBudget(group uint32) int64 {
	return cmp.Or(r.group(group).ModuleBudget, int64(r.env.Limits.Host.ModuleBudget.Get()))
}

// moduleUse counts the living services of each module on each group. It mirrors the table, so it isn't saved.
type moduleUse struct {
	codeBytes map[string]int64          // of each stored module, by hash
	users     map[uint32]map[string]int // by group and hash
	counted   map[uint32]moduleOnGroup  // by service
}

type moduleOnGroup struct {
	hash  string
	group uint32
}

func (r *Registry) loadModuleUse() {
	r.use = moduleUse{map[string]int64{}, map[uint32]map[string]int{}, map[uint32]moduleOnGroup{}}
	for m := range each[record.Module](r.shelf, key(moduleQueueKeys), nil) {
		r.use.codeBytes[string(m.Hash)] = m.Bytes
	}
	for _, s := range r.services {
		r.use.update(s)
	}
}

func (u *moduleUse) update(s *record.Service) {
	if was, ok := u.counted[s.Id]; ok {
		if u.users[was.group][was.hash]--; u.users[was.group][was.hash] == 0 {
			delete(u.users[was.group], was.hash)
		}
		delete(u.counted, s.Id)
	}
	if s.Deleted {
		return
	}
	if u.users[s.Owner] == nil {
		u.users[s.Owner] = map[string]int{}
	}
	u.users[s.Owner][string(s.Module)]++
	u.counted[s.Id] = moduleOnGroup{string(s.Module), s.Owner}
}

func (u *moduleUse) memory(hash string) int64 {
	return int64(grid.ModuleMemory(int(u.codeBytes[hash])))
}

// A moduleSet is some modules, and the memory that they count for.
type moduleSet struct {
	use    *moduleUse
	has    map[string]bool
	memory int64
}

func (u *moduleUse) newSet() *moduleSet { return &moduleSet{use: u, has: map[string]bool{}} }

func (s *moduleSet) add(hash string) {
	if !s.has[hash] {
		s.has[hash], s.memory = true, s.memory+s.use.memory(hash)
	}
}

// A moduleRoom has, for one command, the modules that groups will need if all moves under way are committed.
type moduleRoom struct {
	r        *Registry
	command  *request.Command // nil for moves, which only operators order
	upgraded *record.Service  // gives up its module; may be nil
	groups   map[uint32]*moduleSet
}

func (r *Registry) moduleRoom(c *request.Command, upgraded *record.Service) moduleRoom {
	return moduleRoom{r, c, upgraded, map[uint32]*moduleSet{}}
}

func (room moduleRoom) of(group uint32) *moduleSet {
	if set := room.groups[group]; set != nil {
		return set
	}
	r, set := room.r, room.r.use.newSet()
	for hash, users := range r.use.users[group] {
		if users > 1 || hash != string(room.upgraded.GetModule()) {
			set.add(hash)
		}
	}
	for _, m := range r.moving {
		if s := r.services[m.Service-1]; m.View.Destination == group && undecided(m) && !s.Deleted {
			set.add(string(s.Module))
		}
	}
	room.groups[group] = set
	return set
}

// vet says why a group has no room for a module, if it hasn't. What needs no more than now is always allowed.
func (room moduleRoom) vet(group uint32, hash []byte) error {
	r, set, needed := room.r, room.of(group), room.r.use.memory(string(hash))
	if old := string(room.upgraded.GetModule()); set.has[string(hash)] || old != "" && !set.has[old] && needed <= r.use.memory(old) {
		return nil
	}
	const remedy = "choose another group, delete or move some of its services, or have an operator run meridian modules --budget"
	switch budget := r.moduleBudget(group); {
	case set.memory+needed > budget:
		return request.Refuse(request.Response_FULL, "group %d has no room for the module: it needs %d MiB, and %d others take %d of a budget of %d: %s",
			group, needed>>20, len(set.has), set.memory>>20, budget>>20, remedy)
	case r.limits.MaxGroupModules.Reached(len(set.has)):
		return request.Refuse(request.Response_FULL, "group %d has no room for the module: it has %d, which is the most: choose another group", group, len(set.has))
	case room.command != nil && !room.command.Operator:
		held := room.held(group)
		if share := (budget - set.memory + held) / budgetShare; held > 0 && held+needed > share {
			return request.Refuse(request.Response_FULL, "the modules of %s would take %d MiB of the budget of group %d, and may take %d: %s",
				holderOf(room.command), (held+needed)>>20, group, share>>20, remedy)
		}
	}
	return nil
}

// held is what the modules of the command's giver count for on a group.
func (room moduleRoom) held(group uint32) int64 {
	own := room.r.use.newSet()
	for _, s := range room.r.services {
		if s.Owner == group && !s.Deleted && s != room.upgraded && owns(room.command, s) {
			own.add(string(s.Module))
		}
	}
	return own.memory
}

// among returns those of some groups that have room for a module, and if none has, why.
func (room moduleRoom) among(groups []*record.Group, hash []byte) (roomy []*record.Group, err error) {
	for _, g := range groups {
		if why := room.vet(g.Id, hash); why == nil {
			roomy = append(roomy, g)
		} else if err == nil {
			err = request.Refuse(request.Response_FULL, "no group has room for the module. For one, %v", why)
		}
	}
	if len(roomy) > 0 {
		return roomy, nil
	}
	return nil, err
}
