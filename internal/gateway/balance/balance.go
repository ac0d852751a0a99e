// Package balance chooses what to move. It is pure: a Grid of loads goes in, and a Plan comes out.
//
// Loads are shares of a group's time, so 1 is full, and groups are taken to be equally strong. A service is
// taken to bring its load with it.
package balance

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Service is as much as a plan needs to know of one.
type Service struct {
	Address string
	Busy    float64
	Bytes   int64
	Memory  int64 // that its records take
	Module  Module
	Staged  *Staged
	Pinned  bool // only a drain moves it
	Fixed   bool // no plan moves it: it is moving already, or has to rest
}

// Staged describes a service's staged move.
type Staged struct {
	To    uint32
	Ready bool // nothing is left to copy
	Own   bool // the autopilot has staged it. Otherwise a rebalancing moves the service nowhere else
}

// losesCopy reports whether a move to a group would drop a copy that an operator has staged.
func (s Service) losesCopy(group uint32) bool {
	return s.Staged != nil && !s.Staged.Own && s.Staged.To != group
}

func (s Service) readyOn(group uint32) bool {
	return s.Staged != nil && s.Staged.Ready && s.Staged.To == group
}

// bytesTo is what has to be copied to move the service to a group.
func (s Service) bytesTo(group uint32) int64 {
	if s.readyOn(group) {
		return 0
	}
	return s.Bytes
}

// A Group's Services may be only some of those that its totals count.
type Group struct {
	ID       uint32
	Busy     float64 // above 1 if work is piling up
	Count    int
	Bytes    int64
	Disk     Space
	Memory   Space // for its services' records
	Closed   bool  // it takes no services
	Avoided  bool  // it takes only services that fit nowhere else
	Hides    bool  // it has services of other tenants, which the asker may not see
	Modules  Modules
	Services []Service

	Unstageable int64 // of the disk, what a group must have free to be either end of a staged move
}

// A Grid is the groups whose load is known. No function here changes one.
type Grid []Group

// A Move is one service's part in a plan.
type Move struct {
	Service
	From, To uint32
}

// A Plan is moves, and notes on what they can't achieve.
type Plan struct {
	Moves []Move
	Notes []string
}

func (p *Plan) note(format string, args ...any) {
	p.Notes = append(p.Notes, fmt.Sprintf(format, args...))
}

// Find returns nil for a group whose load is not known.
func (g Grid) Find(id uint32) *Group {
	if i := slices.IndexFunc(g, func(group Group) bool { return group.ID == id }); i >= 0 {
		return &g[i]
	}
	return nil
}

// After returns the grid with the totals that it would have after the moves.
func (g Grid) After(moves []Move) Grid {
	after := g.clone()
	for _, m := range moves {
		after.shift(m)
	}
	return after
}

func (g Grid) shift(m Move) {
	if from := g.Find(m.From); from != nil {
		from.Busy, from.Count, from.Bytes = max(from.Busy-m.Busy, 0), from.Count-1, from.Bytes-m.Bytes
		from.Disk.Used, from.Memory.Used = from.Disk.Used-m.Bytes, from.Memory.Used-m.Memory
		from.Modules.remove(m.Module)
	}
	if to := g.Find(m.To); to != nil {
		to.Busy, to.Count, to.Bytes = to.Busy+m.Busy, to.Count+1, to.Bytes+m.Bytes
		to.Disk.Used, to.Memory.Used = to.Disk.Used+m.bytesTo(to.ID), to.Memory.Used+m.Memory
		to.Modules.add(m.Module)
	}
}

// pressure is mostly load. Services and bytes count a little, so that idle services are spread too.
func (g *Group) pressure() float64 {
	return g.Busy + float64(g.Count)/10_000 + float64(g.Bytes)/(32<<30)
}

func (g *Group) goesBefore(other *Group) bool {
	if g.Avoided != other.Avoided {
		return other.Avoided
	}
	return g.pressure() < other.pressure()
}

// destination returns a group that has space for a service, or nil. It prefers one that would be no busier than ceiling:
// the one that the service is staged on, or else the coolest.
func (g Grid) destination(from uint32, s Service, ceiling float64) *Group {
	roomy := func(to *Group) bool { return to.holds(s) && to.Disk.fits(s.bytesTo(to.ID)) && to.Memory.fits(s.Memory) }
	fit := func(to *Group) bool { return roomy(to) && to.Busy+s.Busy <= ceiling }
	staged := func(to *Group) bool { return s.Staged != nil && s.Staged.To == to.ID && fit(to) }
	return cmp.Or(g.coolest(from, s.Module, staged), g.coolest(from, s.Module, fit), g.coolest(from, s.Module, roomy))
}

// coolest returns the open group, other than from, that has room for a module, is suitable, and is least pressed; or nil.
func (g Grid) coolest(from uint32, m Module, suitable func(*Group) bool) (best *Group) {
	for i := range g {
		if group := &g[i]; !group.Closed && group.ID != from && suitable(group) && group.Modules.fit(m) && (best == nil || group.goesBefore(best)) {
			best = group
		}
	}
	return best
}

// busiestFirst returns the services for which keep is true.
func (g *Group) busiestFirst(keep func(Service) bool) []Service {
	services := slices.DeleteFunc(slices.Clone(g.Services), func(s Service) bool { return !keep(s) })
	slices.SortStableFunc(services, func(a, b Service) int {
		return cmp.Or(cmp.Compare(b.Busy, a.Busy), cmp.Compare(b.Bytes, a.Bytes))
	})
	return services
}

func free(s Service) bool { return !s.Pinned && !s.Fixed }

// spread gives each service in turn to the group that is then coolest.
func (g Grid) spread(from uint32, services []Service) (p Plan) {
	g = g.clone()
	homeless := 0
	for _, s := range services {
		to := g.destination(from, s, DefaultHot)
		if to == nil { // an operator has asked for it, and is warned
			to = cmp.Or(g.coolest(from, s.Module, func(to *Group) bool { return to.holds(s) }), g.coolest(from, s.Module, func(*Group) bool { return true }))
		}
		if to == nil {
			homeless++
			continue
		}
		p.Moves = append(p.Moves, Move{s, from, to.ID})
		g.shift(p.Moves[len(p.Moves)-1])
	}
	if open := slices.ContainsFunc(g, func(to Group) bool { return !to.Closed && to.ID != from }); homeless > 0 && open {
		p.note("no other group has room for the modules of %d services: raise the budget, or add a group", homeless)
	} else if homeless > 0 {
		p.note("no other group can take services: add one")
	}
	return p
}

// Busiest spreads the n busiest services of a group over the open groups.
func (g Grid) Busiest(from *Group, n int) Plan {
	services := from.busiestFirst(free)
	p := g.spread(from.ID, services[:min(n, len(services))])
	if len(services) < n {
		p.note("group %d has only %d services that are neither pinned nor moving", from.ID, len(services))
	}
	return p
}

// Drain spreads all services of a group over the open groups.
func (g Grid) Drain(from *Group) Plan {
	p := g.spread(from.ID, from.busiestFirst(func(s Service) bool { return !s.Fixed }))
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

// Warnings names each way in which the moves would overload a destination.
func (g Grid) Warnings(moves []Move) []string {
	var p Plan
	for i, after := range g.After(moves) {
		before := &g[i]
		if after.Busy >= saturated && after.Busy > before.Busy+minRelief {
			p.note("group %d would be overloaded, at %.0f%%", after.ID, 100*after.Busy)
		}
		if after.Disk.Short() && after.Disk.Used > before.Disk.Used {
			p.note("group %d would be short of disk space", after.ID)
		}
		if after.Memory.Short() && after.Memory.Used > before.Memory.Used {
			p.note("group %d would be short of memory", after.ID)
		}
	}
	return p.Notes
}

// ToCopy returns the bytes that a move has yet to copy.
func (m Move) ToCopy() int64 { return m.bytesTo(m.To) }

// A Pace is how fast moves go, for Duration.
type Pace struct {
	MoveBytesPerSecond  int64 // of one move
	GroupBytesPerSecond int64 // into or out of one group, unless a single move may go faster
	Slots               int   // moves at a time, at one group
	Overhead            time.Duration
}

// Duration estimates how long moves take: as long as the slowest move, or the group with most to do.
func Duration(moves []Move, pace Pace) (longest time.Duration) {
	type end struct {
		group    uint32
		arriving bool
	}
	bytes, count := make(map[end]int64), make(map[uint32]int)
	copying := func(bytes, rate int64) time.Duration {
		return time.Duration(float64(bytes) / float64(rate) * float64(time.Second))
	}
	for _, m := range moves {
		longest = max(longest, pace.Overhead+copying(m.ToCopy(), pace.MoveBytesPerSecond))
		for _, e := range []end{{m.From, false}, {m.To, true}} {
			bytes[e] += m.ToCopy()
			count[e.group]++
			waves := time.Duration((count[e.group] + pace.Slots - 1) / pace.Slots)
			longest = max(longest, waves*pace.Overhead+copying(bytes[e], max(pace.GroupBytesPerSecond, pace.MoveBytesPerSecond)))
		}
	}
	return longest
}
