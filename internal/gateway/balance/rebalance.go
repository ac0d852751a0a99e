package balance

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// Rebalance relieves each group of each resource that it is pressed for, the worst pressure first. It moves the services that take away
// most for the bytes that are left to copy.
//
// It moves no service twice, and leaves no destination worse off than the source was. A destination is filled beyond its marks
// only to end an overload.
func (g Grid) Rebalance(limits Limits) Plan {
	d := g.newDraft(limits)
	var reliefs []*relief
	for _, p := range d.groups {
		for r := range resources {
			if p.pressure(r, limits.Hot) > 1 {
				reliefs = append(reliefs, &relief{draft: d, from: p, resource: r, marks: marksOf(r, limits.Hot), urgent: r.isRate() && p.Level(r) >= saturated})
			}
		}
	}
	slices.SortStableFunc(reliefs, func(a, b *relief) int {
		return cmp.Compare(b.from.pressure(b.resource, limits.Hot), a.from.pressure(a.resource, limits.Hot))
	})
	for _, r := range reliefs {
		r.carryOut()
	}
	for _, r := range reliefs {
		r.explain()
	}
	if len(reliefs) == 0 {
		d.plan.note("no group is busier than %.0f%%", 100*limits.Hot)
	}
	for _, p := range d.groups {
		if p.Unknown {
			d.plan.note("group %d has a new leader, so its load is not known yet, and it is given nothing", p.ID)
		} else if p.Shedding && len(reliefs) > 0 {
			d.plan.note("group %d is given nothing until its services have left", p.ID)
		}
	}
	return d.finish()
}

// A relief lowers one group's level of one resource.
type relief struct {
	*draft
	from     *place
	resource Resource
	marks
	urgent   bool // it was overloaded before this plan, so that no guess of the plan's own becomes the ground for another
	target   float64
	ceilings ceilings
	why      string // it has stopped short
}

// A saturated group may fill others to a little above the grid's mean, though never so far that they are saturated too.
const (
	emergencySlack = 0.05
	emergencyFill  = 0.9
)

func (r *relief) level() float64 { return r.from.Level(r.resource) }

func (r *relief) overloaded() bool { return r.urgent && r.level() >= saturated }

func (r *relief) carryOut() {
	if r.level() <= r.hot { // the moves for another resource were enough
		return
	}
	r.target, r.ceilings = r.cooled, filledMarks(r.left.Hot)
	urgent, first := r.overloaded(), len(r.steps)
	if r.resource.isRate() {
		mean := r.meanLevel()
		if urgent {
			r.ceilings[r.resource] = max(r.filled, min(mean+emergencySlack, emergencyFill))
		}
		r.target = min(max(r.cooled, mean), r.ceilings[r.resource])
	}
	parcels := r.parcels((*Service).free)
	r.shedEnough(parcels)
	if !urgent && r.resource != Code { // in an overload the small moves are the first relief, even if a large one makes them needless later
		r.prune(first)
	}
	r.shareOut(parcels)
	if r.overloaded() {
		misplaced := r.parcels(func(s *Service) bool { return s.Misplaced && !s.Pinned })
		r.shed(misplaced, 0)
		r.shareOut(misplaced)
	}
}

// meanLevel is what all groups would have if the load were shared out among those that can take it.
func (r *relief) meanLevel() float64 {
	var use, capacity float64
	for _, p := range r.groups {
		if !p.welcomes(r.from) && p != r.from {
			continue
		}
		use += p.Level(r.resource) * p.capacity(r.resource)
		if !p.Closed {
			capacity += p.capacity(r.resource)
		}
	}
	return use / cmp.Or(capacity, r.from.capacity(r.resource))
}

const (
	// minRelief is the least load for which a service is worth disturbing, unless most of its group's have less.
	minRelief = 1e-4
	// Services with less load than sliver are disturbed only if together they make a difference. They do if they take away
	// sliverShare of what has to go, or sliverMargin and so leave the group in a better state.
	sliver       = 0.005
	sliverShare  = 0.25
	sliverMargin = 0.03
)

// shedEnough tries shedding without the slivers and with them. A hundred moves that change nothing would only add to a hot group's work.
func (r *relief) shedEnough(parcels []parcel) {
	if !r.resource.isRate() {
		r.shed(parcels, 0)
		return
	}
	first, before := len(r.steps), r.level()
	r.shed(parcels, sliver)
	without := r.level()
	if without <= r.target {
		return
	}
	r.undo(first)
	r.shed(parcels, min(minRelief, before/4/float64(max(r.from.Count, 1))))
	with := r.level()
	crosses := func(mark float64) bool { return with <= mark && without > mark && without-with >= sliverMargin }
	if without-with < sliverShare*(before-r.target) && !crosses(saturated) && !crosses(r.hot) && !crosses(r.filled) {
		r.undo(first)
		r.shed(parcels, sliver)
	}
}

// shed moves parcels that take the least share or more, until their group is at its target or the others are at their ceilings.
func (r *relief) shed(parcels []parcel, least float64) {
	// When room runs out, what is left of it isn't worth a crowd of moves of next to nothing.
	crumb := 0.0
	for i := range parcels {
		p := &parcels[i]
		if r.level() <= r.target {
			r.why = "the grid as a whole is that busy: add a group"
			return
		} else if p.share < max(least, crumb) {
			continue
		}
		switch to := r.destinationOf(p); {
		case to != nil:
			r.send(p, to)
		case r.resource.isRate() && crumb == 0 && p.share <= r.ceilings[r.resource]/4 && p.Staged == nil && r.lacksOnlyRate(p):
			crumb = p.share / 10
		}
	}
}

// lacksOnlyRate reports whether a parcel would fit somewhere, but for the resource that is being relieved.
func (r *relief) lacksOnlyRate(p *parcel) bool {
	return r.welcoming(r.from, p.Service, r.ceilings.with(r.resource, r.ceilings[r.resource]+p.share)) != nil
}

func (r *relief) destinationOf(p *parcel) *place {
	if p.torn {
		r.why = "more moves would drop copies that an operator has staged"
		return nil
	}
	if r.overloaded() && p.Staged != nil && p.Staged.Ready { // its callers would suffer through any other copy
		fuller := r.ceilings.with(r.resource, max(r.ceilings[r.resource], emergencyFill))
		if to := r.welcoming(r.from, p.Service, fuller); to != nil && to.ID == p.Staged.To {
			return to
		}
	}
	to := r.welcoming(r.from, p.Service, r.ceilings)
	if to == nil {
		r.why = "no other group has room for more of its load"
	}
	return to
}

func (r *relief) send(p *parcel, to *place) {
	if !r.affords(len(p.services), p.bytesTo(to.ID)) {
		r.why = "more moves would be beyond the limits"
		return
	}
	for _, s := range p.services {
		r.move(s, r.from, to)
	}
}

// prune drops the moves since the first that the later ones have made needless, the least worthy first.
func (r *relief) prune(first int) {
	for i := len(r.steps) - 1; i >= first; i-- {
		if st := r.steps[i]; r.level()+r.from.takes(st.service, r.resource) <= r.target {
			r.count(st, -1)
			r.steps[i].service = nil
		}
	}
	r.steps = r.steps[:first+len(slices.DeleteFunc(r.steps[first:], func(st step) bool { return st.service == nil }))]
}

// coolBelow is the level under which a group is given a service that may be too large for it.
const coolBelow = 0.3

// shareOut goes on where the marks have left a group overloaded. It makes any move that clearly lowers the worse of its two ends,
// also to a sick group, as long as the destination keeps up.
//
// What is offered to an overloaded group is a guess, which clients inflate by repeating refused calls. So a cool group is also given a
// service that fits only by its share of what the source gets done.
func (r *relief) shareOut(parcels []parcel) {
	offered, roomy := max(r.level(), 1), r.ceilings.with(r.resource, math.Inf(1))
	for i := 0; i < len(parcels) && r.overloaded(); i++ {
		p := &parcels[i]
		if p.share < emergencySlack || r.moved[p.Service] {
			continue
		}
		keepsUp := func(to *place, more float64) bool { return to.Level(r.resource)+more <= emergencyFill }
		suitable := func(to *place, mayKeepUp bool) bool {
			better := to.Level(r.resource)+to.takes(p.Service, r.resource) <= r.level()-emergencySlack
			return mayKeepUp && better && to.protects(r.from) && !to.understated() && !p.losesCopy(to.ID) && to.fits(p.Service, &roomy)
		}
		to := r.destination(r.from, p.Service, func(to *place) bool { return suitable(to, keepsUp(to, to.takes(p.Service, r.resource))) })
		for _, most := range [...]float64{emergencySlack, coolBelow} { // an idle group has no callers to disturb
			if to == nil {
				to = r.destination(r.from, p.Service, func(to *place) bool {
					return suitable(to, !to.sick && to.Level(r.resource) <= most && keepsUp(to, to.takes(p.Service, r.resource)/offered))
				})
			}
		}
		if to != nil {
			r.send(p, to)
		}
	}
}

// explain says why a group stays pressed, if it does.
func (r *relief) explain() {
	if r.level() <= r.hot {
		return
	}
	why, id := cmp.Or(r.why, "its other load is pinned, has just moved, or is spread too thin"), r.from.ID
	var sick, smaller []uint32
	for _, p := range r.groups {
		switch {
		case p.Closed:
		case !p.protects(r.from):
			smaller = append(smaller, p.ID)
		case !p.understated() && !p.welcomes(r.from):
			sick = append(sick, p.ID)
		}
	}
	if len(smaller) > 0 {
		why += fmt.Sprintf(" (groups %v have fewer replicas, so only meridian move gives them its services)", smaller)
	}
	if r.from.Hides {
		why = "it has other tenants' services, which only an operator's plan can move"
	} else if len(sick) > 0 {
		why += fmt.Sprintf(" (groups %v lack replicas or are slow: see meridian status)", sick)
	}
	switch m := &r.from.Modules; r.resource {
	case CPU:
		r.plan.note("group %d stays at %.0f%%: %s", id, 100*r.level(), why)
	case Log:
		r.plan.note("group %d stays at %.0f%% of what its log can take: %s", id, 100*r.level(), why)
	case Code:
		r.plan.note("the modules of group %d stay %d MiB over its budget: %s. Raise the budget, or add a group", id, (m.Bytes-m.Budget+1<<20-1)>>20, why)
	default:
		r.plan.note("group %d stays short of %v: %s", id, r.resource, why)
	}
}
