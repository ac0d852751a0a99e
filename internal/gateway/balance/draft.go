package balance

import (
	"maps"
	"math"
	"slices"
)

// Limits bound a plan that nobody has asked for move by move.
type Limits struct {
	Hot   float64 // a group that uses more than this share of a rate is hot
	Moves int
	Bytes int64
}

// A draft is a plan in the making, with the grid as that would leave it.
type draft struct {
	groups []*place
	steps  []step
	left   Limits
	moved  map[*Service]bool
	plan   Plan // only its notes
}

// A place is a group in a draft.
type place struct {
	Group
	sick bool
	rank float64 // among destinations, the lowest first
}

type step struct {
	service  *Service
	from, to *place
}

func (g Grid) newDraft(limits Limits) *draft {
	d, usual := &draft{left: limits, moved: map[*Service]bool{}}, g.usualHealth()
	for _, group := range g.clone() {
		p := &place{Group: group, sick: group.Health.worseThan(usual)}
		p.rerank()
		d.groups = append(d.groups, p)
	}
	return d
}

// clone returns a grid whose totals may be changed.
func (g Grid) clone() Grid {
	c := slices.Clone(g)
	for i := range c {
		c[i].Modules.Users = map[uint64]int{}
		maps.Copy(c[i].Modules.Users, g[i].Modules.Users)
	}
	return c
}

// rerank goes first by what speaks against a group, and then mostly by load. Services and bytes count a little, so that idle services are spread too.
func (p *place) rerank() {
	const tier = 1 << 20 // more than any load
	p.rank = p.Busy + p.Level(Log) + float64(p.Count)/10_000 + float64(p.Bytes)/(32<<30)
	for i, against := range [...]bool{p.Avoided, p.understated(), p.sick} {
		if against {
			p.rank += float64(int(tier) << i)
		}
	}
}

// welcomes reports whether a group may be given a service that needn't leave its own.
func (p *place) welcomes(from *place) bool {
	return p.protects(from) && !p.understated() && !(p.sick && p.Health.worseThan(from.Health))
}

// protects reports whether a group keeps as many copies as another. Only an operator gives a service fewer, whatever its load.
func (p *place) protects(from *place) bool { return p.Replicas >= from.Replicas }

func (d *draft) find(id uint32) *place {
	if i := slices.IndexFunc(d.groups, func(p *place) bool { return p.ID == id }); i >= 0 {
		return d.groups[i]
	}
	return nil
}

// destination returns a suitable open group for a service, or nil: the one that it is staged on, or else the first in rank.
func (d *draft) destination(from *place, s *Service, suitable func(to *place) bool) (best *place) {
	takes := func(to *place) bool { return !to.Closed && to.ID != from.ID && suitable(to) }
	if s.Staged != nil {
		if to := d.find(s.Staged.To); to != nil && takes(to) {
			return to
		}
	}
	for _, to := range d.groups {
		if (best == nil || to.rank < best.rank) && takes(to) {
			best = to
		}
	}
	return best
}

// welcoming is the destination of a service that needn't move. It drops no copy that an operator has staged.
func (d *draft) welcoming(from *place, s *Service, c ceilings) *place {
	return d.destination(from, s, func(to *place) bool { return to.welcomes(from) && !s.losesCopy(to.ID) && to.fits(s, &c) })
}

func (d *draft) affords(moves int, bytes int64) bool {
	return moves <= d.left.Moves && bytes <= d.left.Bytes
}

func (d *draft) move(s *Service, from, to *place) {
	d.steps = append(d.steps, step{s, from, to})
	d.count(d.steps[len(d.steps)-1], 1)
}

// count enters a step in the totals or, if n is -1, takes it out.
func (d *draft) count(st step, n int64) {
	st.from.add(st.service, -n)
	st.to.add(st.service, n)
	st.from.rerank()
	st.to.rerank()
	d.moved[st.service] = n > 0
	d.left.Moves, d.left.Bytes = d.left.Moves-int(n), d.left.Bytes-n*st.service.bytesTo(st.to.ID)
}

// undo takes back all steps but the first n.
func (d *draft) undo(n int) {
	for _, st := range slices.Backward(d.steps[n:]) {
		d.count(st, -1)
	}
	d.steps = d.steps[:n]
}

func (d *draft) finish() Plan {
	d.plan.Moves = slices.Grow(d.plan.Moves, len(d.steps))
	for _, st := range d.steps {
		d.plan.Moves = append(d.plan.Moves, Move{*st.service, st.from.ID, st.to.ID})
	}
	return d.plan
}

var noLimits = Limits{Hot: DefaultHot, Moves: math.MaxInt, Bytes: math.MaxInt64}
