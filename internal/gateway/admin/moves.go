package admin

import (
	"context"
	"time"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/gateway/landscape"
	"meridian/internal/platform/process"
	"meridian/internal/statemachine/registry/request"
)

// Order starts moves, or forecasts them.
func (s *Server) Order(ctx context.Context, r *connect.Request[apiv1.OrderRequest]) (*connect.Response[apiv1.OrderResponse], error) {
	return respond(s.order(ctx, &request.Order{Request: r.Msg}))
}

// MoveBack undoes an order.
func (s *Server) MoveBack(ctx context.Context, r *connect.Request[apiv1.MoveBackRequest]) (*connect.Response[apiv1.OrderResponse], error) {
	if r.Msg.Order == 0 {
		return nil, invalid("name the order to move back")
	}
	return respond(s.order(ctx, &request.Order{BackOf: r.Msg.Order, Request: &apiv1.OrderRequest{Key: r.Msg.Key, DryRun: r.Msg.DryRun, Preview: r.Msg.Preview}}))
}

// sizesTimeout is short because an order must not wait for the overloaded group that it is to relieve. The
// registry learns a size that is missing when the move begins.
const sizesTimeout = 150 * time.Millisecond

func (s *Server) order(ctx context.Context, o *request.Order) (*apiv1.OrderResponse, error) {
	if o.Request.DryRun {
		return s.dryRun(ctx, o)
	}
	if o.BackOf == 0 {
		hurried, cancel := context.WithTimeout(ctx, sizesTimeout)
		loads, _ := s.loadsOf(hurried, addressesIn(o.Request))
		cancel()
		for _, load := range loads {
			urgent := balance.Reading{Busy: landscape.LoadOf(load), Waiting: load.GetWaiting(), Refusing: len(load.GetRefused()) > 0}.Overloaded()
			for _, service := range load.GetTop() {
				o.Sizes = append(o.Sizes, &request.Size{Service: service.Service, Bytes: service.Bytes, Load: service.Busy, Urgent: urgent})
			}
		}
	}
	response := new(apiv1.OrderResponse)
	err := s.submit(ctx, &request.Command{Kind: &request.Command_Order{Order: o}}, response, commandTimeout)
	routes := make([]balance.Move, len(response.Moves))
	for i, m := range response.Moves {
		routes[i].From, routes[i].To = m.Source, m.Destination
	}
	response.Warnings = s.shrinkage(routes)
	return response, err
}

func addressesIn(o *apiv1.OrderRequest) (addresses []string) {
	for _, m := range o.Moves {
		addresses = append(addresses, m.Address)
	}
	for _, swap := range o.Swaps {
		addresses = append(addresses, swap.A, swap.B)
	}
	return addresses
}

func (s *Server) dryRun(ctx context.Context, o *request.Order) (*apiv1.OrderResponse, error) {
	response := new(apiv1.OrderResponse)
	if _, err := s.query(ctx, &request.Query{Kind: &request.Query_DryRun{DryRun: o}}, response, queryTimeout); err != nil {
		return nil, err
	}
	sources := make(map[uint32]bool)
	for _, m := range response.Moves {
		sources[m.Source] = true
	}
	land, err := s.reader(ctx).Read(func(group uint32) bool { return sources[group] }, nil)
	if err != nil {
		return nil, err
	}
	services := make(map[string]balance.Service)
	for _, g := range land.Grid {
		for _, service := range g.Services {
			services[service.Address] = service
		}
	}
	moves := make([]balance.Move, len(response.Moves))
	for i, m := range response.Moves {
		moves[i] = balance.Move{Service: services[m.Address], From: m.Source, To: m.Destination}
		m.Bytes = moves[i].Bytes
	}
	registrys := response.Forecast.GetWarnings()
	response.Forecast = s.forecast(land, moves, o.Request.BytesPerSecond)
	response.Forecast.Warnings = append(response.Forecast.Warnings, registrys...)
	return response, nil
}

// A wait for changes asks the registry again and again. A query costs it no log entry, so watchers never
// stand in line ahead of a commit, which a frozen service waits for.
const (
	maxWait       = 30 * time.Second
	pollMoving    = 3 * time.Millisecond
	pollWhenStill = 20 * time.Millisecond
)

// ListMoves describes moves.
func (s *Server) ListMoves(ctx context.Context, r *connect.Request[apiv1.ListMovesRequest]) (*connect.Response[apiv1.ListMovesResponse], error) {
	q := &request.Query{Kind: &request.Query_Moves{Moves: r.Msg}}
	until := time.Now().Add(min(r.Msg.Wait.AsDuration(), maxWait))
	if r.Msg.ChangedSince != nil {
		ctx = watching(ctx)
	}
	for {
		q.MinIndex = r.Msg.GetChangedSince()
		list := new(apiv1.ListMovesResponse)
		response, err := s.query(ctx, q, list, queryTimeout)
		if err != nil || len(list.Moves) > 0 || r.Msg.ChangedSince == nil || !time.Now().Before(until) {
			c := s.censor(ctx)
			for _, m := range list.Moves {
				c.explanation(m.LongestWait)
			}
			return respond(list, err)
		}
		r.Msg.ChangedSince = &list.Sequence
		pause := pollWhenStill
		if response.Moving {
			pause = pollMoving
		}
		if !process.Sleep(ctx, pause) {
			return nil, ctx.Err()
		}
	}
}

// Cancel aborts moves.
func (s *Server) Cancel(ctx context.Context, r *connect.Request[apiv1.CancelRequest]) (*connect.Response[apiv1.CancelResponse], error) {
	return command[apiv1.CancelResponse](ctx, s, &request.Command{Kind: &request.Command_Cancel{Cancel: r.Msg}})
}

// Steer pauses, resumes or paces moves.
func (s *Server) Steer(ctx context.Context, r *connect.Request[apiv1.SteerRequest]) (*connect.Response[apiv1.SteerResponse], error) {
	return command[apiv1.SteerResponse](ctx, s, &request.Command{Kind: &request.Command_Steer{Steer: r.Msg}})
}
