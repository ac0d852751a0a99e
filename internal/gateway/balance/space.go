package balance

import (
	"cmp"
	"slices"
)

// A Space is a group's disk, or its memory, in bytes. The zero value has room for anything.
type Space struct{ Used, Size int64 }

// A space that is short is freed down to what a rebalancing may fill one to, so one plan is no cause for another.
const (
	shortAbove = 0.9
	filledUpTo = 0.8
)

// Short reports whether the space is nearly full.
func (s Space) Short() bool { return s.Size > 0 && float64(s.Used) > shortAbove*float64(s.Size) }

func (s Space) above(bytes int64) bool {
	return s.Size > 0 && float64(s.Used+bytes) > filledUpTo*float64(s.Size)
}

func (s Space) fits(bytes int64) bool { return bytes == 0 || !s.above(bytes) }

// holds reports whether a service's move would find any room on the group's disks. Even one that stores nothing has records.
func (g *Group) holds(s Service) bool {
	return g.Disk.Size == 0 || s.readyOn(g.ID) || g.Disk.Used+max(s.Bytes, 1) < g.Disk.Size
}

// Short reports whether a group lacks disk space, or memory for its records or its modules.
func (g *Group) Short() bool { return g.Disk.Short() || g.Memory.Short() || g.Modules.Crowded() }

// free moves the services that take most of a space that is short.
func (r *rebalancing) free(from *Group, space *Space, name string, takes func(Service) int64) {
	if !space.Short() {
		return
	}
	services := from.busiestFirst(func(s Service) bool { return free(s) && !r.moved[s.Address] && takes(s) > 0 })
	slices.SortStableFunc(services, func(a, b Service) int { return cmp.Compare(takes(b), takes(a)) })
	ceiling := r.left.Hot * filledTo
	for _, s := range services {
		to := r.destination(from.ID, s, ceiling)
		if space.above(0) && to != nil && to.Busy+s.Busy <= ceiling && r.left.Moves > 0 && s.bytesTo(to.ID) <= r.left.Bytes {
			r.move(Move{s, from.ID, to.ID})
		}
	}
	if space.Short() {
		r.plan.note("group %d stays short of %s: no other group has room, or more moves would be beyond the limits", from.ID, name)
	}
}
