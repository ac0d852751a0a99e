package admin

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// MeterMethods changes or lists the names whose methods have metrics.
func (s *Server) MeterMethods(ctx context.Context, r *connect.Request[apiv1.MeterMethodsRequest]) (*connect.Response[apiv1.MeterMethodsResponse], error) {
	if len(r.Msg.Add)+len(r.Msg.Remove) > 0 {
		return command[apiv1.MeterMethodsResponse](ctx, s, &request.Command{Kind: &request.Command_MeterMethods{MeterMethods: r.Msg}})
	}
	list := new(request.Revocations)
	_, err := s.query(ctx, &request.Query{Kind: &request.Query_Revocations{Revocations: true}}, list, queryTimeout)
	return respond(&apiv1.MeterMethodsResponse{Names: list.Metered}, err)
}

// Hides returns a function that reports whether the caller may not know of a service or a class.
func (s *Server) Hides(ctx context.Context) func(name string) bool {
	c := s.censor(ctx)
	return func(name string) bool { return c.hides(name) || c.hides(name+string(grid.InstanceMark)) }
}
