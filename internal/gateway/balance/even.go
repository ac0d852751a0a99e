package balance

import (
	"cmp"
	"slices"
)

// A Measure is what Even shares out.
type Measure int

// The measures.
const (
	ByLoad Measure = iota
	ByServices
	ByBytes
)

func (m Measure) String() string { return [...]string{"load", "services", "bytes"}[m] }

func (m Measure) ofGroup(g *Group) float64 {
	return [...]float64{g.Busy, float64(g.Count), float64(g.Bytes)}[m]
}

func (m Measure) ofService(s *Service, on *Group) float64 {
	return [...]float64{on.takes(s, CPU), 1, float64(s.Bytes)}[m]
}

const (
	// evenWithin is the share of the mean by which a group may lack and still be left as it is. So a second plan finds nothing to do.
	evenWithin = 0.1
	// idleBelow is the mean load under which the differences between groups are noise.
	idleBelow = 0.01
)

// Even fills the groups that have clearly less than the mean, such as a new one, from those that have more. It makes no group hot or short.
func (g Grid) Even(by Measure, limits Limits) Plan {
	d := g.newDraft(limits)
	donors := slices.DeleteFunc(slices.Clone(d.groups), func(p *place) bool { return p.Closed })
	mean := 0.0
	for _, p := range donors {
		mean += by.ofGroup(&p.Group) / float64(len(donors))
	}
	lacks := func(p *place) bool {
		return by.ofGroup(&p.Group) < (1-evenWithin)*mean && (by != ByLoad || mean >= idleBelow)
	}
	poor := slices.DeleteFunc(slices.Clone(donors), func(p *place) bool { return !lacks(p) })
	if len(poor) == 0 {
		d.plan.note("the groups are even by %v already", by)
		return d.finish()
	}
	slices.SortStableFunc(donors, func(a, b *place) int { return cmp.Compare(by.ofGroup(&b.Group), by.ofGroup(&a.Group)) })
	for _, from := range donors {
		if by.ofGroup(&from.Group) > mean {
			d.donate(from, poor, by, mean)
		}
	}
	for _, p := range poor {
		if lacks(p) {
			d.plan.note("group %d stays below the others: it is not well, has no room or has fewer replicas, the limits are reached, or what is left is pinned or too large", p.ID)
		}
	}
	return d.finish()
}

// donate makes the cheapest moves that bring both of their ends nearer to the mean.
func (d *draft) donate(from *place, poor []*place, by Measure, mean float64) {
	parcels := singly(from.busiestFirst((*Service).free))
	for i := range parcels {
		p := &parcels[i]
		p.share = by.ofService(p.Service, &from.Group)
		p.worth = p.share / p.cost()
	}
	worthiestFirst(parcels)
	c, least := filledMarks(d.left.Hot), minRelief*mean
	if by == ByServices {
		least = 0
	}
	for _, p := range parcels {
		if p.share <= least || by.ofGroup(&from.Group)-p.share/2 <= mean {
			continue
		}
		var best *place
		for _, to := range poor {
			has := by.ofGroup(&to.Group)
			wants := has+by.ofService(p.Service, &to.Group)/2 <= mean && (best == nil || has < by.ofGroup(&best.Group))
			if wants && to.welcomes(from) && !p.losesCopy(to.ID) && to.fits(p.Service, &c) {
				best = to
			}
		}
		if best != nil && d.affords(1, p.bytesTo(best.ID)) {
			d.move(p.Service, from, best)
		}
	}
}
