package balance

import (
	"cmp"
	"math"
	"slices"
)

// busiestFirst returns the services for which keep is true.
func (g *Group) busiestFirst(keep func(*Service) bool) (services []*Service) {
	for i := range g.Services {
		if s := &g.Services[i]; keep(s) {
			services = append(services, s)
		}
	}
	slices.SortStableFunc(services, func(a, b *Service) int {
		return cmp.Or(cmp.Compare(b.Busy, a.Busy), cmp.Compare(b.Bytes, a.Bytes))
	})
	return services
}

// spread finds a group for each service in turn. An operator has asked for that, so it lowers its demands until one will do, and Warnings tells of it.
// It begins with groups that have at least so many replicas, and gives a service fewer than it has only if no larger group can hold it.
func (g Grid) spread(source *Group, services []*Service, replicas int) Plan {
	d, from := g.newDraft(noLimits), &place{Group: Grid{*source}.clone()[0]}
	cool := filledMarks(DefaultHot).with(CPU, DefaultHot).with(Log, DefaultHot)
	roomy := cool.with(CPU, math.Inf(1)).with(Log, math.Inf(1))
	demands := []func(*place, *Service) bool{func(to *place, s *Service) bool { return to.Replicas >= replicas && to.fits(s, &cool) }}
	for _, least := range g.sizesUpTo(from.Replicas) {
		demands = append(demands,
			func(to *place, s *Service) bool { return to.Replicas >= least && to.fits(s, &cool) },
			func(to *place, s *Service) bool { return to.Replicas >= least && to.fits(s, &roomy) },
			func(to *place, s *Service) bool {
				return to.Replicas >= least && to.holds(s) && to.Modules.fit(s.Module)
			},
		)
	}
	demands = append(demands, func(to *place, s *Service) bool { return to.Modules.fit(s.Module) })
	homeless := 0
	for _, s := range services {
		var to *place
		for _, demand := range demands {
			if to == nil {
				to = d.destination(from, s, func(to *place) bool { return demand(to, s) })
			}
		}
		if to == nil {
			homeless++
		} else {
			d.move(s, from, to)
		}
	}
	if open := slices.ContainsFunc(g, func(to Group) bool { return !to.Closed && to.ID != from.ID }); homeless > 0 && open {
		d.plan.note("no other group has room for the modules of %d services: raise the budget, or add a group", homeless)
	} else if homeless > 0 {
		d.plan.note("no other group can take services: add one")
	}
	return d.finish()
}

// sizesUpTo returns a number of replicas, and then each smaller one that a group has, falling.
func (g Grid) sizesUpTo(most int) []int {
	sizes := []int{most}
	for i := range g {
		sizes = append(sizes, min(g[i].Replicas, most))
	}
	slices.Sort(sizes)
	slices.Reverse(sizes)
	return slices.Compact(sizes)
}

// Busiest spreads the n busiest services of a group over the open groups.
func (g Grid) Busiest(from *Group, n int) Plan {
	services := from.busiestFirst((*Service).free)
	p := g.spread(from, services[:min(n, len(services))], from.Replicas)
	if len(services) < n {
		p.note("group %d has only %d services that are neither pinned nor moving", from.ID, len(services))
	}
	return p
}

// Drain spreads all services of a group over the open groups. It prefers the largest, since the others may be drained next.
func (g Grid) Drain(from *Group) Plan {
	largest := from.Replicas
	for _, to := range g {
		if !to.Closed {
			largest = max(largest, to.Replicas)
		}
	}
	p := g.spread(from, from.busiestFirst(func(s *Service) bool { return !s.Fixed }), largest)
	pinned := 0
	for _, m := range p.Moves {
		if m.Pinned {
			pinned++
		}
	}
	if pinned > 0 {
		p.note("%d pinned services move too", pinned)
	}
	return p
}

// Shun judges the groups for services whose loads and sizes nobody knows yet: new ones, and revived ones. The registry deals those
// out by number. They could store nothing on the full groups, and would fare worse on the avoided ones.
//
// Heat and sickness may pass in seconds, and services stay. So those count only while half of the groups are left, or one large
// deploy could land on the one group that had a good moment.
func (g Grid) Shun(hot float64) (full, avoided []uint32) {
	var troubled []uint32
	left := 0
	for _, p := range g.newDraft(noLimits).groups {
		switch {
		case p.Closed:
		case !p.holds(new(Service)):
			full = append(full, p.ID)
		case p.shortOf(Disk) || p.shortOf(Memory):
			avoided = append(avoided, p.ID)
		case p.sick || p.Load() > hot:
			troubled = append(troubled, p.ID)
		default:
			left++
		}
	}
	if len(troubled) <= left {
		avoided = append(avoided, troubled...)
	}
	return full, avoided
}
