package balance

import (
	"cmp"
	"maps"
	"slices"
)

// Limits bound a rebalancing.
type Limits struct {
	Hot   float64 // a group busier than this is hot
	Moves int
	Bytes int64
}

// DefaultHot leaves a group room for bursts, and for the work of giving services away.
const DefaultHot = 0.75

// A hot group is cooled to well below hot, and no group is filled up to it. So what a plan has done is no
// cause for another, even if the loads were somewhat off, and that is what keeps services from going back
// and forth. These are shares of Limits.Hot.
const (
	cooledTo = 2.0 / 3
	filledTo = 0.9
)

// A saturated group's queues grow without end, which is worse than any heat. If the grid as a whole is warm, it
// may therefore fill others to a little above the mean, though never so far that they could do the same.
const (
	saturated      = 0.95
	emergencySlack = 0.05
	emergencyFill  = 0.9
)

const (
	// moveCostBytes is what any move costs beside its bytes, in the same coin: its messages and its freeze.
	moveCostBytes = 1 << 20
	// minRelief is the least load for which a service is worth disturbing.
	minRelief = 1e-4
	// Services with less load than sliver are disturbed only if together they make a difference. They do if they take away
	// sliverShare of what has to go, or sliverMargin and so leave the group in a better state.
	sliver       = 0.005
	sliverShare  = 0.25
	sliverMargin = 0.03
)

// Rebalance first brings groups within their budgets for modules, disk and memory. Then it cools the hot groups, hottest first,
// with the services that take away most load for the bytes that are left to copy.
func (g Grid) Rebalance(limits Limits) Plan {
	r := rebalancing{grid: g.clone(), left: limits, moved: map[string]bool{}}
	for i := range r.grid {
		if r.grid[i].Modules.Crowded() {
			r.thin(&r.grid[i])
		}
		r.free(&r.grid[i], &r.grid[i].Disk, "disk space", func(s Service) int64 { return s.Bytes })
		r.free(&r.grid[i], &r.grid[i].Memory, "memory", func(s Service) int64 { return s.Memory })
	}
	var hot []*Group
	total, open := 0.0, 0
	for i := range r.grid {
		group := &r.grid[i]
		total += group.Busy
		if !group.Closed {
			open++
		}
		if group.Busy > limits.Hot {
			hot = append(hot, group)
		}
	}
	slices.SortStableFunc(hot, func(a, b *Group) int { return cmp.Compare(b.Busy, a.Busy) })
	mean := total / float64(max(open, 1))
	for _, group := range hot {
		ceiling := limits.Hot * filledTo
		if group.Busy >= saturated {
			ceiling = max(ceiling, min(mean+emergencySlack, emergencyFill))
		}
		target := min(max(limits.Hot*cooledTo, mean), ceiling)
		r.cool(group, target, ceiling, r.leastWorthMoving(group, target, ceiling))
	}
	if len(hot) == 0 && len(r.plan.Moves) == 0 {
		r.plan.note("no group is busier than %.0f%%", 100*limits.Hot)
	}
	return r.plan
}

type rebalancing struct {
	grid  Grid
	left  Limits
	plan  Plan
	moved map[string]bool // by address
}

func (r *rebalancing) move(m Move) {
	r.plan.Moves, r.moved[m.Address] = append(r.plan.Moves, m), true
	r.grid.shift(m)
	r.left.Moves--
	r.left.Bytes -= m.ToCopy()
}

// destination is Grid.destination, but drops no copy that an operator has staged.
func (r *rebalancing) destination(from uint32, s Service, ceiling float64) *Group {
	to := r.grid.destination(from, s, ceiling)
	if to != nil && s.losesCopy(to.ID) {
		return nil
	}
	return to
}

// leastWorthMoving tries cooling a group with its slivers and without. A hundred moves that change nothing would only add to its work.
func (r *rebalancing) leastWorthMoving(from *Group, target, ceiling float64) float64 {
	after := func(least float64) float64 {
		trial := rebalancing{grid: r.grid.clone(), left: r.left, moved: maps.Clone(r.moved)}
		group := trial.grid.Find(from.ID)
		trial.cool(group, target, ceiling, least)
		return group.Busy
	}
	with, without := after(minRelief), after(sliver)
	better := func(bound float64) bool { return with <= bound && without > bound && without-with >= sliverMargin }
	if without-with >= sliverShare*(from.Busy-target) || better(saturated) || better(r.left.Hot) || better(r.left.Hot*filledTo) {
		return minRelief
	}
	return sliver
}

// cool moves services with the least load or more, until their group is at target or the others are at ceiling.
func (r *rebalancing) cool(from *Group, target, ceiling, least float64) {
	services := from.busiestFirst(func(s Service) bool { return free(s) && !r.moved[s.Address] && s.Busy >= least })
	// Load beyond what has to go is no relief, so it doesn't make a large service a bargain.
	excess := from.Busy - target
	worth := func(s Service) float64 {
		if s.Staged != nil {
			s.Bytes = s.bytesTo(s.Staged.To)
		}
		return min(s.Busy, excess) / float64(s.Bytes+moveCostBytes)
	}
	slices.SortStableFunc(services, func(a, b Service) int { return cmp.Compare(worth(b), worth(a)) })

	why := "its other load is pinned, has just moved, or is spread too thin"
	// When room runs out, what is left of it isn't worth a crowd of moves of next to nothing.
	crumb, before := 0.0, from.Busy
	for _, s := range services {
		to, most := r.destination(from.ID, s, ceiling), ceiling
		if from.Busy >= saturated && s.Staged != nil && s.Staged.Ready { // its callers would suffer through any other copy
			if ready := r.destination(from.ID, s, emergencyFill); ready != nil && ready.ID == s.Staged.To {
				to, most = ready, max(ceiling, emergencyFill)
			}
		}
		switch {
		case from.Busy <= target:
			why = "the grid as a whole is that busy: add a group"
		case s.Busy < crumb:
		case r.left.Moves <= 0 || to != nil && s.bytesTo(to.ID) > r.left.Bytes:
			why = "more moves would be beyond the limits"
		case to == nil || to.Busy+s.Busy > most:
			why = "no other group has room for more of its load"
			if to != nil && crumb == 0 && s.Busy <= ceiling/4 {
				crumb = s.Busy / 10
			}
		default:
			r.move(Move{s, from.ID, to.ID})
		}
	}
	if from.Busy == before {
		r.split(from, services, ceiling)
	}
	if from.Hides {
		why = "it has other tenants' services, which only an operator's plan can move"
	}
	if from.Busy > r.left.Hot {
		r.plan.note("group %d stays at %.0f%%: %s", from.ID, 100*from.Busy, why)
	}
}

// idleBelow is the load under which a group has hardly any callers to disturb.
const idleBelow = 0.05

// split gives idle groups one service each of a saturated group whose services all seem too large to move. They may seem so
// only because their clients repeat the calls that are refused. So it goes by their shares of what that group gets done.
func (r *rebalancing) split(from *Group, services []Service, ceiling float64) {
	for _, s := range services {
		to := r.destination(from.ID, s, s.Busy+idleBelow)
		if from.Busy >= saturated && to != nil && to.Busy <= idleBelow && s.Busy <= ceiling*from.Busy && r.left.Moves > 0 && s.bytesTo(to.ID) <= r.left.Bytes {
			r.move(Move{s, from.ID, to.ID})
		}
	}
}
