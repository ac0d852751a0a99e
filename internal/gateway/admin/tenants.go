package admin

import (
	"context"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/request"
)

// CreateTenant gives a prefix of addresses to a new tenant.
func (s *Server) CreateTenant(ctx context.Context, r *connect.Request[apiv1.CreateTenantRequest]) (*connect.Response[apiv1.Tenant], error) {
	return command[apiv1.Tenant](ctx, s, &request.Command{Kind: &request.Command_CreateTenant{CreateTenant: r.Msg}})
}

// SetTenant changes a tenant's quotas or origins.
func (s *Server) SetTenant(ctx context.Context, r *connect.Request[apiv1.SetTenantRequest]) (*connect.Response[apiv1.Tenant], error) {
	return command[apiv1.Tenant](ctx, s, &request.Command{Kind: &request.Command_SetTenant{SetTenant: r.Msg}})
}

// DeleteTenant ends a tenant.
func (s *Server) DeleteTenant(ctx context.Context, r *connect.Request[apiv1.DeleteTenantRequest]) (*connect.Response[apiv1.DeleteTenantResponse], error) {
	return command[apiv1.DeleteTenantResponse](ctx, s, &request.Command{Kind: &request.Command_DeleteTenant{DeleteTenant: r.Msg}})
}

// ListTenants describes the tenants that the caller may see.
func (s *Server) ListTenants(ctx context.Context, r *connect.Request[apiv1.ListTenantsRequest]) (*connect.Response[apiv1.ListTenantsResponse], error) {
	return query[apiv1.ListTenantsResponse](ctx, s, &request.Query{Kind: &request.Query_Tenants{Tenants: r.Msg}})
}

// SetAudience opens a service to other tenants, or closes it.
func (s *Server) SetAudience(ctx context.Context, r *connect.Request[apiv1.SetAudienceRequest]) (*connect.Response[apiv1.SetAudienceResponse], error) {
	response := new(apiv1.SetAudienceResponse)
	return respond(response, s.submit(ctx, &request.Command{Kind: &request.Command_SetAudience{SetAudience: r.Msg}}, response, deployTimeout))
}
