package gateway

import (
	"context"
	"slices"
	"sync/atomic"

	"connectrpc.com/connect"

	apiv1 "meridian/api/v1"
)

// tenants is the gateway's copy of the registry's tenants. It is empty until the registry has answered.
type tenants struct {
	version uint64 // only keepHouse uses it
	byName  atomic.Pointer[map[string]*apiv1.Tenant]
}

// allowsOrigin reports whether a tenant allows web pages of an origin.
func (ts *tenants) allowsOrigin(tenant, origin string) bool {
	byName := ts.byName.Load()
	return byName != nil && slices.ContainsFunc((*byName)[tenant].GetOrigins(), func(allowed string) bool { return allowed == origin || allowed == "*" })
}

// learnTenants fetches the tenants if they have changed. The registry gives their version with each list of revoked tokens.
func (g *Gateway) learnTenants(version uint64) {
	if version <= g.tenants.version {
		return
	}
	ctx, cancel := context.WithTimeout(g.ctx, revocationPoll)
	defer cancel()
	list, err := g.admin.ListTenants(ctx, connect.NewRequest(new(apiv1.ListTenantsRequest)))
	if err != nil {
		return // the next poll tries again
	}
	byName := map[string]*apiv1.Tenant{}
	for _, t := range list.Msg.Tenants {
		byName[t.Name] = t
	}
	g.tenants.version = version
	g.tenants.byName.Store(&byName)
}
