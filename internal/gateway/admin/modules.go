package admin

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/balance"
	"meridian/internal/protocol/control"
	"meridian/internal/statemachine/registry/request"
)

// SetModuleBudget sets the memory that groups have for modules.
func (s *Server) SetModuleBudget(ctx context.Context, r *connect.Request[apiv1.SetModuleBudgetRequest]) (*connect.Response[apiv1.SetModuleBudgetResponse], error) {
	return command[apiv1.SetModuleBudgetResponse](ctx, s, &request.Command{Kind: &request.Command_SetModuleBudget{SetModuleBudget: r.Msg}})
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
