package admin

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// maxPlanMoves is as many as one order may have.
const maxPlanMoves = 50_000

// usualPace is only for forecasts. The real rate follows the machines, and the callers' waits.
var usualPace = balance.Pace{MoveBytesPerSecond: 128 << 20, GroupBytesPerSecond: 128 << 20, Slots: 512, Overhead: 500 * time.Millisecond}

// A landscape is the grid as plans see it: the groups' loads, joined with what the registry knows.
type landscape struct {
	survey *request.Survey
	grid   balance.Grid      // as it will be when the moves under way are done
	ids    map[string]uint32 // of the services that are listed in it
	silent []uint32          // groups that are left out of it
}

func (s *Server) survey(ctx context.Context, services bool, timeout time.Duration) (*request.Survey, error) {
	survey := new(request.Survey)
	q := &request.SurveyQuery{Services: services, Now: s.cfg.Router.Now().UnixNano()}
	if _, err := s.query(ctx, &request.Query{Kind: &request.Query_Survey{Survey: q}}, survey, timeout); err != nil {
		return nil, err
	}
	for _, g := range survey.Groups {
		if g.Retired {
			s.shun(g.Group, g.Signature)
		} else {
			s.cfg.Router.Meet(grid.GroupID(g.Group))
		}
	}
	// A new registry has yet to be told of the first groups, and without them a grid would look healthy too soon.
	var unlisted []*apiv1.Group
	for _, id := range s.cfg.Groups {
		if !slices.ContainsFunc(survey.Groups, func(g *apiv1.Group) bool { return g.Group == uint32(id) }) {
			unlisted = append(unlisted, &apiv1.Group{Group: uint32(id)})
		}
	}
	survey.Groups = slices.DeleteFunc(survey.Groups, (*apiv1.Group).GetRetired)
	s.groups.Store(new(slices.Concat(survey.Groups, unlisted)))
	return survey, nil
}

// landscape lists the services of the groups that are of interest, and of those that are giving some away.
func (s *Server) landscape(ctx context.Context, ofInterest func(group uint32) bool) (*landscape, error) {
	return s.landscapeSince(ctx, nil, ofInterest)
}

// landscapeSince takes the load of each group that has an earlier reading over just the time since then.
func (s *Server) landscapeSince(ctx context.Context, earlier map[uint32]*control.Load, ofInterest func(group uint32) bool) (*landscape, error) {
	survey, err := s.survey(ctx, true, queryTimeout)
	if err != nil {
		return nil, err
	}
	moving, giving := make(map[uint32]*request.Moving), make(map[uint32]bool)
	for _, m := range survey.Moving {
		moving[m.Service], giving[m.Source] = m, true
	}
	loads := inParallel(survey.Groups, func(g *apiv1.Group) *control.Load {
		if ofInterest(g.Group) {
			return since(earlier[g.Group], s.loadOfAll(ctx, g.Group, queryTimeout))
		}
		return s.load(ctx, g.Group, &control.LoadQuestion{All: giving[g.Group]}, glanceTimeout)
	})
	land, refused := &landscape{survey: survey, ids: make(map[string]uint32)}, s.turnedAway(ctx, loads)
	var underWay []balance.Move
	for i, g := range survey.Groups {
		if loads[i] == nil {
			land.silent = append(land.silent, g.Group)
			continue
		}
		countOffered(loads[i], refused[g.Group])
		group := groupOf(g, loads[i])
		for _, load := range loads[i].Top {
			service := balance.Service{Address: load.Address, Busy: load.Busy, Bytes: load.Bytes, Memory: load.RecordBytes, Module: moduleOf(loads[i].Modules, load.Module)}
			_, service.Pinned = slices.BinarySearch(survey.Pinned, load.Service)
			if m := moving[load.Service]; m.GetStaged() != nil {
				service.Staged = &balance.Staged{To: m.Destination, Ready: m.Staged.Ready, Own: m.Staged.ByAutopilot}
			} else if service.Fixed = m != nil; service.Fixed && m.Source == g.Group {
				underWay = append(underWay, balance.Move{Service: service, From: m.Source, To: m.Destination})
			}
			group.Services, land.ids[load.Address] = append(group.Services, service), load.Service
		}
		group.Hides = scopeOf(ctx) != nil && len(group.Services) < group.Count
		land.grid = append(land.grid, group)
	}
	land.grid = land.grid.After(underWay)
	return land, nil
}

// groupOf leaves out the services.
func groupOf(g *apiv1.Group, load *control.Load) balance.Group {
	group := balance.Group{
		ID: g.Group, Busy: load.Busy, Count: int(load.Services), Bytes: load.Bytes, Closed: g.Draining, Modules: modulesOf(load.Modules),
		Memory: balance.Space{Used: load.RecordMemory.GetUsed(), Size: load.RecordMemory.GetSize()},
	}
	if load.SpareDiskBytes != nil {
		group.Disk = balance.Space{Used: load.Bytes, Size: load.Bytes + max(load.GetSpareDiskBytes(), 1)}
		group.Unstageable = load.UnstageableDiskBytes
	}
	return group
}

func (land *landscape) group(id uint32) (*balance.Group, error) {
	if g := land.grid.Find(id); g != nil {
		return g, nil
	}
	if slices.Contains(land.silent, id) {
		return nil, unavailable("group %d has not told its load: see meridian status", id)
	}
	return nil, errorf(connect.CodeNotFound, "there is no group %d", id)
}

func (land *landscape) forecast(moves []balance.Move, bytesPerSecond int64) *apiv1.Forecast {
	pace := usualPace
	pace.MoveBytesPerSecond = cmp.Or(bytesPerSecond, pace.MoveBytesPerSecond)
	f := &apiv1.Forecast{Time: durationpb.New(balance.Duration(moves, pace)), Warnings: land.grid.Warnings(moves)}
	for _, m := range moves {
		f.Bytes += m.ToCopy()
	}
	for _, group := range land.silent {
		if slices.ContainsFunc(moves, func(m balance.Move) bool { return m.From == group }) {
			f.Warnings = append(f.Warnings, fmt.Sprintf("group %d doesn't answer: its services' sizes and loads are unknown, and they can't move until it is back", group))
		} else if slices.ContainsFunc(moves, func(m balance.Move) bool { return m.To == group }) {
			f.Warnings = append(f.Warnings, fmt.Sprintf("group %d doesn't answer: nothing can move there until it is back", group))
		}
	}
	for i, after := range land.grid.After(moves) {
		before := land.grid[i]
		f.Groups = append(f.Groups, &apiv1.GroupForecast{
			Group:      before.ID,
			BusyBefore: before.Busy, BusyAfter: after.Busy,
			ServicesBefore: uint32(max(before.Count, 0)), ServicesAfter: uint32(max(after.Count, 0)),
			BytesBefore: before.Bytes, BytesAfter: after.Bytes,
		})
	}
	return f
}

func (land *landscape) describe(p balance.Plan) *apiv1.PlanResponse {
	if len(p.Moves) > maxPlanMoves {
		p.Moves, p.Notes = p.Moves[:maxPlanMoves], append(p.Notes, "this is as much as one order takes: plan again afterwards")
	}
	for _, group := range land.silent {
		p.Notes = append(p.Notes, fmt.Sprintf("group %d has not told its load, and is left out", group))
	}
	return &apiv1.PlanResponse{Moves: placements(p), Forecast: land.forecast(p.Moves, 0), Notes: p.Notes}
}

func placements(p balance.Plan) []*apiv1.Placement {
	moves := make([]*apiv1.Placement, len(p.Moves))
	for i, m := range p.Moves {
		moves[i] = &apiv1.Placement{Address: m.Address, Group: m.To}
	}
	return moves
}

// Plan proposes moves.
func (s *Server) Plan(ctx context.Context, r *connect.Request[apiv1.PlanRequest]) (*connect.Response[apiv1.PlanResponse], error) {
	switch goal := r.Msg.Goal.(type) {
	case *apiv1.PlanRequest_Busiest_:
		return respond(s.planBusiest(ctx, goal.Busiest))
	case *apiv1.PlanRequest_Rebalance_:
		return respond(s.planRebalance(ctx, goal.Rebalance))
	case *apiv1.PlanRequest_Drain:
		return respond(s.planDrain(ctx, goal.Drain))
	}
	return nil, invalid("give a goal: busiest, rebalance or drain")
}

// around returns the landscape with the services of one group, and that group.
func (s *Server) around(ctx context.Context, id uint32) (*landscape, *balance.Group, error) {
	land, err := s.landscape(ctx, func(group uint32) bool { return group == id })
	if err != nil {
		return nil, nil, err
	}
	group, err := land.group(id)
	return land, group, err
}

func (s *Server) planBusiest(ctx context.Context, goal *apiv1.PlanRequest_Busiest) (*apiv1.PlanResponse, error) {
	if goal.GetCount() == 0 || goal.To != nil && goal.GetTo() == goal.Group {
		return nil, invalid("move at least one service, and to another group")
	}
	land, from, err := s.around(ctx, goal.Group)
	if err != nil {
		return nil, err
	}
	among := land.grid
	if goal.To != nil {
		to, err := land.group(goal.GetTo())
		if err != nil {
			return nil, err
		}
		among = balance.Grid{*to}
	}
	return land.describe(among.Busiest(from, int(goal.Count))), nil
}

func (s *Server) planRebalance(ctx context.Context, goal *apiv1.PlanRequest_Rebalance) (*apiv1.PlanResponse, error) {
	limits := balance.Limits{
		Hot:   cmp.Or(goal.GetHot(), balance.DefaultHot),
		Moves: int(cmp.Or(goal.GetMaxMoves(), maxPlanMoves)),
		Bytes: cmp.Or(goal.GetMaxBytes(), math.MaxInt64),
	}
	if !(limits.Hot > 0 && limits.Hot <= 1) || limits.Bytes < 0 {
		return nil, invalid("hot is above 0 and at most 1, and no limit is negative")
	}
	land, err := s.landscapeAfterMoves(ctx, nil, nil, func(uint32) bool { return true })
	if err != nil {
		return nil, err
	}
	plan := land.describe(land.grid.Rebalance(limits))
	plan.KeepOthers = true // it has judged the place of every service
	return plan, nil
}

func (s *Server) planDrain(ctx context.Context, id uint32) (*apiv1.PlanResponse, error) {
	land, from, err := s.around(ctx, id)
	if err != nil {
		return nil, err
	}
	return land.describe(land.grid.Drain(from)), nil
}
