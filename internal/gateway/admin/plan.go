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
	"meridian/internal/gateway/landscape"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// maxPlanMoves is as many as one order may have.
const maxPlanMoves = 50_000

// usualPace is only for forecasts. The real rate follows the machines, and the callers' waits.
var usualPace = balance.Pace{MoveBytesPerSecond: 128 << 20, GroupBytesPerSecond: 128 << 20, Slots: 512, Overhead: 500 * time.Millisecond}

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

func groupIn(land *landscape.Landscape, id uint32) (*balance.Group, error) {
	if g := land.Grid.Find(id); g != nil {
		return g, nil
	}
	if slices.Contains(land.Silent, id) {
		return nil, unavailable("group %d has not told its load: see meridian status", id)
	}
	return nil, errorf(connect.CodeNotFound, "there is no group %d", id)
}

// shrinkage needs no word from the groups, so it also holds for one that is silent, and for an order that waits for nobody.
func (s *Server) shrinkage(moves []balance.Move) []string {
	return balance.Shrinkage(moves, func(id uint32) int {
		for _, g := range *s.groups.Load() {
			if g.Group == id && g.Replicas != 0 {
				return int(g.Replicas)
			}
		}
		return s.cfg.Sizes(grid.GroupID(id))
	})
}

func (s *Server) forecast(land *landscape.Landscape, moves []balance.Move, bytesPerSecond int64) *apiv1.Forecast {
	pace := usualPace
	pace.MoveBytesPerSecond = cmp.Or(bytesPerSecond, pace.MoveBytesPerSecond)
	f := &apiv1.Forecast{Time: durationpb.New(balance.Duration(moves, pace)), Warnings: append(s.shrinkage(moves), land.Grid.Warnings(moves)...)}
	for _, m := range moves {
		f.Bytes += m.ToCopy()
	}
	for _, group := range land.Silent {
		if slices.ContainsFunc(moves, func(m balance.Move) bool { return m.From == group }) {
			f.Warnings = append(f.Warnings, fmt.Sprintf("group %d doesn't answer: its services' sizes and loads are unknown, and they can't move until it is back", group))
		} else if slices.ContainsFunc(moves, func(m balance.Move) bool { return m.To == group }) {
			f.Warnings = append(f.Warnings, fmt.Sprintf("group %d doesn't answer: nothing can move there until it is back", group))
		}
	}
	for i, after := range land.Grid.After(moves) {
		before := land.Grid[i]
		f.Groups = append(f.Groups, &apiv1.GroupForecast{
			Group:      before.ID,
			BusyBefore: before.Busy, BusyAfter: after.Busy,
			LogBefore: before.Level(balance.Log), LogAfter: after.Level(balance.Log),
			ServicesBefore: uint32(max(before.Count, 0)), ServicesAfter: uint32(max(after.Count, 0)),
			BytesBefore: before.Bytes, BytesAfter: after.Bytes,
		})
	}
	return f
}

func (s *Server) describePlan(land *landscape.Landscape, p balance.Plan) *apiv1.PlanResponse {
	if len(p.Moves) > maxPlanMoves {
		p.Moves, p.Notes = p.Moves[:maxPlanMoves], append(p.Notes, "this is as much as one order takes: plan again afterwards")
	}
	for _, group := range land.Silent {
		p.Notes = append(p.Notes, fmt.Sprintf("group %d has not told its load, and is left out", group))
	}
	return &apiv1.PlanResponse{Moves: landscape.Placements(p), Forecast: s.forecast(land, p.Moves, 0), Notes: p.Notes}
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
func (s *Server) around(ctx context.Context, id uint32) (*landscape.Landscape, *balance.Group, error) {
	land, err := s.reader(ctx).Read(func(group uint32) bool { return group == id }, nil)
	if err != nil {
		return nil, nil, err
	}
	group, err := groupIn(land, id)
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
	among := land.Grid
	if goal.To != nil {
		to, err := groupIn(land, goal.GetTo())
		if err != nil {
			return nil, err
		}
		among = balance.Grid{*to}
	}
	return s.describePlan(land, among.Busiest(from, int(goal.Count))), nil
}

func isEmpty(g balance.Group) bool { return g.Count == 0 && !g.Closed }

var measuresToEven = map[apiv1.PlanRequest_Even]balance.Measure{
	apiv1.PlanRequest_EVEN_LOAD: balance.ByLoad, apiv1.PlanRequest_EVEN_SERVICES: balance.ByServices, apiv1.PlanRequest_EVEN_BYTES: balance.ByBytes,
}

// knownLandscape lists all services. It gives new leaders time to measure their loads, once, unless those are few enough to do without.
func (s *Server) knownLandscape(ctx context.Context) (*landscape.Landscape, error) {
	const few = 8 // one in so many
	all := func(uint32) bool { return true }
	land, err := s.reader(ctx).ReadAfterMoves(all, nil)
	if err != nil {
		return nil, err
	}
	unknown := 0
	for _, g := range land.Grid {
		if g.Unknown {
			unknown++
		}
	}
	if few*unknown <= len(land.Grid) || !process.Sleep(ctx, landscape.KnownAfter) {
		return land, nil
	}
	return s.reader(ctx).ReadAfterMoves(all, nil)
}

// unfitGroups returns the groups that should get no new or revived service, and those that should only if no other has room.
func (s *Server) unfitGroups(ctx context.Context) (down, avoid []uint32) {
	groups, _ := s.knownGroups(ctx)
	var led balance.Grid
	for i, load := range s.source(ctx).Loads(landscape.Glances(groups, electionTime)) {
		if load.GetLeading() == nil { // the registry learns that only of a group that it has told something
			down = append(down, groups[i].Group)
		} else {
			led = append(led, landscape.GroupOf(groups[i], load))
		}
	}
	full, avoid := led.Shun(balance.DefaultHot)
	if slices.ContainsFunc(led, func(g balance.Group) bool { return !g.Closed && !slices.Contains(full, g.ID) }) {
		down = append(down, full...)
	}
	return down, avoid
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
	by, even := measuresToEven[goal.GetEven()]
	if !even && goal.GetEven() != apiv1.PlanRequest_EVEN_UNSPECIFIED {
		return nil, invalid("groups can be evened by load, services or bytes")
	}
	land, err := s.knownLandscape(ctx)
	if err != nil {
		return nil, err
	}
	var moves balance.Plan
	if even {
		moves = land.Grid.Even(by, limits)
	} else {
		moves = land.Grid.Rebalance(limits)
		if i := slices.IndexFunc(land.Grid, isEmpty); i >= 0 && len(moves.Moves) == 0 && len(land.Listed) >= len(land.Grid) {
			moves.Notes = append(moves.Notes, fmt.Sprintf("group %d is empty: --even services, bytes or load fills it", land.Grid[i].ID))
		}
	}
	plan := s.describePlan(land, moves)
	plan.KeepOthers = true // it has judged the place of every service
	return plan, nil
}

func (s *Server) planDrain(ctx context.Context, id uint32) (*apiv1.PlanResponse, error) {
	land, from, err := s.around(ctx, id)
	if err != nil {
		return nil, err
	}
	return s.describePlan(land, land.Grid.Drain(from)), nil
}
