package balance

import (
	"cmp"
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

const (
	// moveCostBytes is what any move costs beside its bytes, in the same coin: its messages and its freeze.
	moveCostBytes = 1 << 20
	// minRelief is the least load for which a service is worth disturbing.
	minRelief = 1e-4
)

// Rebalance cools the hot groups, hottest first, with the services that take away most load for their bytes.
func (g Grid) Rebalance(limits Limits) Plan {
	r := rebalancing{grid: slices.Clone(g), left: limits}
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
	target := max(limits.Hot*cooledTo, total/float64(max(open, 1)))
	for _, group := range hot {
		r.cool(group, min(target, limits.Hot*filledTo))
	}
	if len(hot) == 0 {
		r.plan.note("no group is busier than %.0f%%", 100*limits.Hot)
	}
	return r.plan
}

type rebalancing struct {
	grid Grid
	left Limits
	plan Plan
}

func (r *rebalancing) cool(from *Group, target float64) {
	services := from.busiestFirst(func(s Service) bool { return free(s) && s.Busy >= minRelief })
	// Load beyond what has to go is no relief, so it doesn't make a large service a bargain.
	excess := from.Busy - target
	worth := func(s Service) float64 { return min(s.Busy, excess) / float64(s.Bytes+moveCostBytes) }
	slices.SortStableFunc(services, func(a, b Service) int { return cmp.Compare(worth(b), worth(a)) })

	why := "its other load is pinned, has just moved, or is spread too thin"
	for _, s := range services {
		switch to := r.grid.coolest(from.ID); {
		case from.Busy <= target:
			return
		case r.left.Moves <= 0 || s.Bytes > r.left.Bytes:
			why = "more moves would be beyond the limits"
		case to == nil || to.Busy+s.Busy > r.left.Hot*filledTo:
			why = "no other group has room for more of its load"
		default:
			m := Move{s, from.ID, to.ID}
			r.plan.Moves = append(r.plan.Moves, m)
			r.grid.shift(m)
			r.left.Moves--
			r.left.Bytes -= s.Bytes
		}
	}
	if from.Busy > r.left.Hot {
		r.plan.note("group %d stays at %.0f%%: %s", from.ID, 100*from.Busy, why)
	}
}

// A Watch tells an overload from a burst, for the autopilot. Its zero value has seen nothing.
type Watch struct {
	streaks map[uint32]int
}

// Patience is how many looks in a row must find a group hot.
const Patience = 3

// Look takes the latest loads, and returns the groups that have stayed hot.
func (w *Watch) Look(g Grid, hot float64) (overloaded []uint32) {
	streaks := make(map[uint32]int)
	for _, group := range g {
		if group.Busy > hot {
			streaks[group.ID] = w.streaks[group.ID] + 1
		}
		if streaks[group.ID] >= Patience {
			overloaded = append(overloaded, group.ID)
		}
	}
	w.streaks = streaks
	return overloaded
}
