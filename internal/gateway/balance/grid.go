// Package balance decides where services and leaders go. It is pure: a Grid goes in, and a Plan comes out.
//
// A group has a capacity and a use for each Resource, and a Health. All goals share one rule for choosing a destination (draft.go):
//
//	Rebalance       lowers the worst pressures, for the fewest bytes
//	Even            fills the groups that have less than the others
//	Drain, Busiest  spread given services over the other groups
//	Prepare         stages what a surge would have to move
//	Shun            says which groups new or revived services should avoid
//
// journal/one-planner.md has the options that were tried.
package balance

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// A Service is as much as a plan needs to know of one. It is taken to bring its load with it.
type Service struct {
	Address string
	Busy    float64 // the share of the time of a group with usual machines
	Log     int64   // bytes a second that its calls put in the log
	Bytes   int64
	Memory  int64 // that its records take
	Module  Module
	Staged  *Staged
	Pinned  bool // only a drain moves it
	Fixed   bool // no plan moves it: it is moving already, or has to rest
	// Misplaced overrides Fixed if nothing else ends its group's overload. The autopilot has put it there, by a wrong forecast.
	Misplaced bool
}

func (s *Service) free() bool { return !s.Pinned && !s.Fixed }

// Staged describes a service's staged move.
type Staged struct {
	To    uint32
	Ready bool // nothing is left to copy
	Own   bool // the autopilot has staged it. Otherwise a rebalancing moves the service nowhere else
}

// losesCopy reports whether a move to a group would drop a copy that an operator has staged.
func (s *Service) losesCopy(group uint32) bool {
	return s.Staged != nil && !s.Staged.Own && s.Staged.To != group
}

func (s *Service) readyOn(group uint32) bool {
	return s.Staged != nil && s.Staged.Ready && s.Staged.To == group
}

// bytesTo is what has to be copied to move the service to a group.
func (s *Service) bytesTo(group uint32) int64 {
	if s.readyOn(group) {
		return 0
	}
	return s.Bytes
}

// A Group's Services may be only some of those that its totals count.
type Group struct {
	ID       uint32
	Replicas int
	Busy     float64 // the share of its time; above 1 if work is piling up
	Slowness float64 // how many times as long as usual machines it takes for the same work; 0 counts as 1
	Log      Space   // in bytes a second
	Disk     Space
	Memory   Space // for its services' records
	Modules  Modules
	Count    int
	Bytes    int64
	Health   Health
	Unknown  bool // its load may be any amount higher than Busy and Log say
	Shedding bool // it still has load that is on its way out, and that they leave out
	Closed   bool // it takes no services
	Avoided  bool // it takes only services that fit nowhere else
	Hides    bool // it has services of other tenants, which the asker may not see
	Services []Service

	Unstageable int64 // of the disk, what a group must have free to be either end of a staged move
}

// understated reports whether a group may have more load just now than it seems.
func (g *Group) understated() bool { return g.Unknown || g.Shedding }

func (g *Group) slowness() float64 { return cmp.Or(g.Slowness, 1) }

// Health is what a service would suffer from on a group, however little load that has.
type Health struct {
	Missing int           // replicas
	Commit  time.Duration // that an entry takes
}

// slowerBy is how much longer than twice another's a group's commits must take to count as slow. Less is the noise of a shared disk.
const slowerBy = 100 * time.Millisecond

// Health is relative, so a grid that has lost a whole zone, or has only slow disks, can still be balanced.
func (h Health) worseThan(other Health) bool { return h.Missing > other.Missing || h.slowerThan(other) }

func (h Health) slowerThan(other Health) bool { return h.Commit > 2*other.Commit+slowerBy }

// A Grid is the groups that have answered. No function here changes one.
type Grid []Group

// Find returns nil for a group that has not answered.
func (g Grid) Find(id uint32) *Group {
	if i := slices.IndexFunc(g, func(group Group) bool { return group.ID == id }); i >= 0 {
		return &g[i]
	}
	return nil
}

// usualHealth is that against which a group counts as sick: the fewest missing replicas, and the median time of a commit.
func (g Grid) usualHealth() (usual Health) {
	if len(g) == 0 {
		return usual
	}
	usual.Missing = g[0].Health.Missing
	commits := make([]time.Duration, len(g))
	for i := range g {
		usual.Missing, commits[i] = min(usual.Missing, g[i].Health.Missing), g[i].Health.Commit
	}
	slices.Sort(commits)
	usual.Commit = commits[(len(g)-1)/2]
	return usual
}

// A Move is one service's part in a plan.
type Move struct {
	Service
	From, To uint32
}

// ToCopy returns the bytes that a move has yet to copy.
func (m Move) ToCopy() int64 { return m.bytesTo(m.To) }

// A Plan is moves, and notes on what they can't achieve.
type Plan struct {
	Moves []Move
	Notes []string
}

func (p *Plan) note(format string, args ...any) {
	p.Notes = append(p.Notes, fmt.Sprintf(format, args...))
}
