package balance

import (
	"cmp"
	"maps"
	"slices"
)

// A Module is a service's code. A group needs memory for it once, however many of its services have it.
type Module struct {
	ID    uint64
	Bytes int64 // that it counts for in a group's budget
}

// Modules are those of a group's services. The zero value has room for any.
type Modules struct {
	Users         map[uint64]int // how many services have each
	Bytes, Budget int64
}

// Crowded reports whether the modules have to take turns in memory.
func (m *Modules) Crowded() bool { return m.Budget > 0 && m.Bytes > m.Budget && len(m.Users) > 1 }

func (m *Modules) fit(module Module) bool {
	return m.Budget == 0 || m.Users[module.ID] > 0 || m.Bytes+module.Bytes <= m.Budget
}

func (m *Modules) add(module Module) {
	if m.Users[module.ID]++; m.Users[module.ID] == 1 {
		m.Bytes += module.Bytes
	}
}

func (m *Modules) remove(module Module) {
	if users := m.Users[module.ID]; users > 1 {
		m.Users[module.ID]--
	} else if users == 1 {
		delete(m.Users, module.ID)
		m.Bytes -= module.Bytes
	}
}

// clone returns a grid that shift may change.
func (g Grid) clone() Grid {
	c := slices.Clone(g)
	for i := range c {
		c[i].Modules.Users = map[uint64]int{}
		maps.Copy(c[i].Modules.Users, g[i].Modules.Users)
	}
	return c
}

// thin brings a group within its budget. A module goes only with all of its services, so those go first that are cheapest to move.
func (r *rebalancing) thin(from *Group) {
	type family struct {
		module   Module
		services []Service
		bytes    int64
		busy     float64
		staged   *Staged // by an operator
	}
	var families []*family
	byModule := map[uint64]*family{}
	for _, s := range from.busiestFirst(free) {
		f := byModule[s.Module.ID]
		if f == nil {
			f = &family{module: s.Module}
			families, byModule[s.Module.ID] = append(families, f), f
		}
		f.services, f.bytes, f.busy = append(f.services, s), f.bytes+s.Bytes, f.busy+s.Busy
		if s.Staged != nil && !s.Staged.Own {
			f.staged = &Staged{To: s.Staged.To}
		}
	}
	worth := func(f *family) float64 {
		return float64(f.module.Bytes) / float64(f.bytes+moveCostBytes*int64(len(f.services)))
	}
	slices.SortStableFunc(families, func(a, b *family) int { return cmp.Compare(worth(b), worth(a)) })
	why := "the others have services that are pinned, or have just moved"
	ceiling := r.left.Hot * filledTo
	for _, f := range families {
		switch to := r.grid.destination(from.ID, Service{Module: f.module, Bytes: f.bytes, Busy: f.busy, Staged: f.staged}, ceiling); {
		case !from.Modules.Crowded() || len(f.services) < from.Modules.Users[f.module.ID]:
		case len(f.services) > r.left.Moves || f.bytes > r.left.Bytes:
			why = "more moves would be beyond the limits"
		case to == nil || f.busy >= minRelief && to.Busy+f.busy > ceiling:
			why = "no other group has room for more of them: raise the budget, or add a group"
		case slices.ContainsFunc(f.services, func(s Service) bool { return s.losesCopy(to.ID) }):
			why = "more moves would drop copies that an operator has staged"
		default:
			for _, s := range f.services {
				r.move(Move{s, from.ID, to.ID})
			}
		}
	}
	if from.Modules.Crowded() {
		r.plan.note("the modules of group %d stay %d MiB over its budget: %s", from.ID, (from.Modules.Bytes-from.Modules.Budget+1<<20-1)>>20, why)
	}
}
