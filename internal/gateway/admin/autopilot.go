package admin

import (
	"context"
	"slices"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/identity/token"
	"meridian/internal/platform/process"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
)

const (
	lookEvery = time.Second
	// maxAutopilotMoves keeps one misjudged overload from spending the whole budget.
	maxAutopilotMoves = 250
)

// GetAutopilot describes the autopilot.
func (s *Server) GetAutopilot(ctx context.Context, _ *connect.Request[apiv1.GetAutopilotRequest]) (*connect.Response[apiv1.Autopilot], error) {
	survey, err := s.survey(ctx, false, queryTimeout)
	return respond(survey.GetAutopilot(), err)
}

// SetAutopilot changes its settings.
func (s *Server) SetAutopilot(ctx context.Context, r *connect.Request[apiv1.SetAutopilotRequest]) (*connect.Response[apiv1.Autopilot], error) {
	return command[apiv1.Autopilot](ctx, s, &request.Command{Kind: &request.Command_SetAutopilot{SetAutopilot: r.Msg}})
}

// fly is this gateway's autopilot, until ctx ends. Every gateway has one, so none has to be elected: the
// registry takes the first order, and refuses the others.
func (s *Server) fly(ctx context.Context) {
	ctx = WithCaller(ctx, token.Claims{Subject: "autopilot"})
	var watch balance.Watch
	for process.Sleep(ctx, lookEvery) {
		survey, err := s.survey(ctx, false, lookEvery)
		if err != nil || !survey.AutopilotMayOrder {
			watch = balance.Watch{}
			continue
		}
		if overloaded := watch.Look(s.glance(ctx, survey.Groups), survey.Autopilot.Hot); len(overloaded) > 0 {
			watch = balance.Watch{}
			if err := s.relieve(ctx, overloaded, survey.Autopilot.LastOrder); err != nil {
				s.cfg.Log.Info("the autopilot gave no order", "overloaded", overloaded, "reason", err)
			}
		}
	}
}

// glance returns how busy the groups are, without their services.
func (s *Server) glance(ctx context.Context, groups []*apiv1.Group) balance.Grid {
	return inParallel(groups, func(g *apiv1.Group) balance.Group {
		load := s.load(ctx, g.Group, new(control.LoadQuestion), queryTimeout)
		return balance.Group{ID: g.Group, Busy: load.GetBusy(), Waiting: load.GetWaiting(), Modules: modulesOf(load.GetModules())}
	})
}

func (s *Server) relieve(ctx context.Context, overloaded []uint32, lastOrder uint64) error {
	land, err := s.landscape(ctx, func(group uint32) bool { return slices.Contains(overloaded, group) })
	if err != nil {
		return err
	}
	for _, g := range land.grid {
		for i := range g.Services {
			_, resting := slices.BinarySearch(land.survey.Resting, land.ids[g.Services[i].Address])
			g.Services[i].Fixed = g.Services[i].Fixed || resting || !slices.Contains(overloaded, g.ID)
		}
	}
	pilot := land.survey.Autopilot
	plan := land.grid.Rebalance(balance.Limits{
		Hot:   pilot.Hot,
		Moves: min(int(pilot.MovesPerHour)-int(pilot.MovesSpent), maxAutopilotMoves),
		Bytes: pilot.BytesPerHour - pilot.BytesSpent,
	})
	if len(plan.Moves) == 0 {
		s.cfg.Log.Warn("the autopilot can't cool a group", "overloaded", overloaded, "notes", plan.Notes)
		return nil
	}
	order := &request.Order{Request: &apiv1.OrderRequest{Moves: placements(plan)}, AutopilotAfter: &lastOrder}
	for _, m := range plan.Moves {
		order.Sizes = append(order.Sizes, &request.Size{Service: land.ids[m.Address], Bytes: m.Bytes, Load: m.Busy})
	}
	response := new(apiv1.OrderResponse)
	if err := s.submit(ctx, &request.Command{Kind: &request.Command_Order{Order: order}}, response, commandTimeout); err != nil {
		return err
	}
	s.cfg.Log.Info("the autopilot gave an order", "order", response.Order, "overloaded", overloaded, "moves", len(response.Moves), "notes", plan.Notes)
	return nil
}
