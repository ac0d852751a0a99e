package admin

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

// SetModuleBudget sets the memory that groups have for modules.
func (s *Server) SetModuleBudget(ctx context.Context, r *connect.Request[apiv1.SetModuleBudgetRequest]) (*connect.Response[apiv1.SetModuleBudgetResponse], error) {
	return command[apiv1.SetModuleBudgetResponse](ctx, s, &request.Command{Kind: &request.Command_SetModuleBudget{SetModuleBudget: r.Msg}})
}
