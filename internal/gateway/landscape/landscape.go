// Package landscape measures a grid for the planner. It joins what the groups report with what the registry and the gateway know.
//
// It reaches those only through a Source, so the simulation runs it too.
package landscape

import (
	"cmp"
	"slices"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/gateway/router"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// A Source is a gateway's view of its grid. Its methods wait for their answers.
type Source interface {
	Now() time.Time // by the grid's wall clock
	Elapsed() time.Duration
	// Sleep reports false if it was cut short for good.
	Sleep(time.Duration) bool
	// Survey leaves out the retired groups.
	Survey(services bool) (*request.Survey, error)
	Moves(*apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error)
	// Loads asks all at once. The load of a group that doesn't answer in time is nil.
	Loads([]Ask) []*control.Load
	Held() Held
}

// An Ask is a question about one group's load.
type Ask struct {
	Group    uint32
	Services bool // list them all
	Timeout  time.Duration
}

// Timeouts for answers that a plan can do without, and for those that it can't.
const (
	Glance   = 700 * time.Millisecond
	patience = 5 * time.Second
)

// Glances asks groups only for their totals.
func Glances(groups []*apiv1.Group, timeout time.Duration) []Ask {
	asks := make([]Ask, len(groups))
	for i, g := range groups {
		asks[i] = Ask{Group: g.Group, Timeout: timeout}
	}
	return asks
}

// Held is what one gateway keeps from the groups. The others are taken to do the same.
type Held struct {
	Backlogs   []router.Backlog
	Overloaded map[grid.GroupID]float64 // see Router.Overloaded
	Gateways   int
}

// A Reader reads landscapes.
type Reader struct {
	Source
	Scoped bool  // the groups list only one tenant's services
	Seen   Looks // optional: readings that spare it a wait
}

// A Landscape is the grid as plans see it.
type Landscape struct {
	Survey *request.Survey
	Grid   balance.Grid      // as it will be when the moves under way are done
	Listed map[string]Listed // by address
	Silent []uint32          // groups that are left out of Grid
	// Mistaken are the groups that have just turned out slower than the autopilot took them to be.
	Mistaken []*request.Slowness

	fallen map[uint32]Rates // by how much a group's latest rates are below its averages
}

// Listed is what an order needs of a service, beyond what a plan does.
type Listed struct {
	ID    uint32
	Price float64 // see request.Size
}

// Read lists the services of the groups that are of interest, and of those that are giving some away.
// The load of a group that has a baseline, which is an earlier reading of all its services, is that of just the time since then.
func (r Reader) Read(ofInterest func(group uint32) bool, baselines map[uint32]*control.Load) (*Landscape, error) {
	survey, err := r.Survey(true)
	if err != nil {
		return nil, err
	}
	moving, giving := make(map[uint32]*request.Moving), make(map[uint32]bool)
	for _, m := range survey.Moving {
		moving[m.Service], giving[m.Source] = m, true
	}
	asks := Glances(survey.Groups, Glance)
	for i := range asks {
		a := &asks[i]
		if a.Services = giving[a.Group]; ofInterest(a.Group) {
			a.Services, a.Timeout = true, patience
		}
	}
	loads := r.Loads(asks)
	held, listed := r.Held(), 0
	refusing := held.TurnedAway(loads)
	for i, load := range loads {
		if load != nil && ofInterest(asks[i].Group) {
			held.countWaiting(load)
			since(baselines[asks[i].Group], load, len(refusing[asks[i].Group]) > 0)
		}
		listed += len(load.GetTop())
	}
	land, refused := &Landscape{Survey: survey, Listed: make(map[string]Listed, listed), fallen: map[uint32]Rates{}}, held.TurnedAway(loads)
	var underWay []balance.Move
	for i, g := range survey.Groups {
		if loads[i] == nil {
			land.Silent = append(land.Silent, g.Group)
			continue
		}
		if !ofInterest(g.Group) && len(refused[g.Group]) == 0 {
			land.fallen[g.Group] = r.Seen.fall(r.Elapsed(), g.Group, loads[i])
		}
		countOffered(loads[i], refused[g.Group])
		underWay = append(underWay, land.add(g, loads[i], moving, r.Scoped)...)
	}
	doubtIdleLogs(land.Grid)
	after := land.Grid.After(underWay)
	for i := range after {
		after[i].Shedding = land.Grid[i].Load() > after[i].Load()+noLoad
	}
	land.Grid = after
	return land, nil
}

// Hopeful returns the grid as it is if the groups that have just had less to do stay so. Their averages need seconds to show that a hot
// spot has left. But a lull looks the same, so this is only for an overload that would otherwise go on.
func (land *Landscape) Hopeful() balance.Grid {
	g := slices.Clone(land.Grid)
	for i := range g {
		fallen := land.fallen[g[i].ID]
		g[i].Busy, g[i].Log.Used = max(0, g[i].Busy-fallen.Busy), max(0, g[i].Log.Used-fallen.Log)
	}
	return g
}

// Baselines reads all services of some groups, for a later Read. That of a group that doesn't answer is nil.
func (r Reader) Baselines(groups []uint32) []*control.Load {
	if len(groups) == 0 {
		return nil
	}
	asks := make([]Ask, len(groups))
	for i, id := range groups {
		asks[i] = Ask{id, true, 2 * Glance}
	}
	loads := r.Loads(asks)
	held := r.Held()
	for _, load := range loads {
		held.countWaiting(load)
	}
	return loads
}

// add enters a group with its listed services, and returns the moves that are taking some of those away.
func (land *Landscape) add(g *apiv1.Group, load *control.Load, moving map[uint32]*request.Moving, scoped bool) (underWay []balance.Move) {
	group := GroupOf(g, load)
	slowness, mistaken := land.judgeSpeed(g.Group, load)
	group.Slowness, group.Services = slowness, make([]balance.Service, len(load.Top))
	for i, l := range load.Top {
		s := &group.Services[i]
		*s = balance.Service{
			Address: l.Address, Busy: l.Busy / slowness, Log: l.LogBytesPerSecond, Bytes: l.Bytes, Memory: l.RecordBytes, Module: moduleOf(load.Modules, l.Module),
		}
		_, s.Pinned = slices.BinarySearch(land.Survey.Pinned, l.Service)
		if m := moving[l.Service]; m.GetStaged() != nil {
			s.Staged = &balance.Staged{To: m.Destination, Ready: m.Staged.Ready, Own: m.Staged.ByAutopilot}
		} else if s.Fixed = m != nil; s.Fixed && m.Source == g.Group {
			underWay = append(underWay, balance.Move{Service: *s, From: m.Source, To: m.Destination})
		}
		s.Misplaced = mistaken && !s.Fixed && land.trialPrice(l.Service) > 0
		land.Listed[l.Address] = Listed{l.Service, l.Price / slowness}
	}
	group.Hides = scoped && len(group.Services) < group.Count
	land.Grid = append(land.Grid, group)
	return underWay
}

// KnownAfter is how long a leader must have measured before its averages are believed. Calls also need a moment to find it.
const KnownAfter = 3 * time.Second

// GroupOf leaves out the services.
func GroupOf(g *apiv1.Group, load *control.Load) balance.Group {
	leading := load.Leading
	group := balance.Group{
		ID: g.Group, Replicas: int(g.Replicas), Busy: load.Busy, Count: int(load.Services), Bytes: load.Bytes, Closed: g.Draining, Modules: modulesOf(load.Modules),
		Log:     balance.Space{Used: load.LogBytesPerSecond, Size: leading.GetLogCapacity()},
		Memory:  balance.Space{Used: load.RecordMemory.GetUsed(), Size: load.RecordMemory.GetSize()},
		Health:  balance.Health{Missing: int(leading.GetMissing()), Commit: time.Duration(leading.GetCommitNanos())},
		Unknown: load.Services > 0 && time.Duration(leading.GetMeasuredNanos()) < KnownAfter,
	}
	if load.SpareDiskBytes != nil {
		group.Disk = balance.Space{Used: load.Bytes, Size: load.Bytes + max(load.GetSpareDiskBytes(), 1)}
		group.Unstageable = load.UnstageableDiskBytes
	}
	return group
}

// provenShare of its capacity, one in so many, is what a log must carry for that to be believed.
const provenShare = 4

// doubtIdleLogs takes a log that carries little to be no better than the best that carries much. Small entries commit sooner than full
// ones would, and a group with no entries has no measure at all.
func doubtIdleLogs(g balance.Grid) {
	var proven int64
	for i := range g {
		if log := g[i].Log; provenShare*log.Used >= log.Size {
			proven = max(proven, log.Size)
		}
	}
	for i := range g {
		if log := &g[i].Log; proven > 0 {
			believed := max(proven, provenShare*log.Used)
			log.Size = min(cmp.Or(log.Size, believed), believed)
		}
	}
}

func modulesOf(load *control.ModuleLoad) balance.Modules {
	m := balance.Modules{Users: map[uint64]int{}, Bytes: load.GetBytes(), Budget: load.GetBudget()}
	for i, id := range load.GetIds() {
		m.Users[id] = int(load.Users[i])
	}
	return m
}

func moduleOf(load *control.ModuleLoad, id uint64) balance.Module {
	if i, found := slices.BinarySearch(load.GetIds(), id); found {
		return balance.Module{ID: id, Bytes: load.Sizes[i]}
	}
	return balance.Module{ID: id}
}

// Placements returns a plan's moves, for an order.
func Placements(p balance.Plan) []*apiv1.Placement {
	moves := make([]*apiv1.Placement, len(p.Moves))
	for i, m := range p.Moves {
		moves[i] = &apiv1.Placement{Address: m.Address, Group: m.To}
	}
	return moves
}
