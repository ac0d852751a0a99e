package gateway

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/token"
)

// The roles that docs/tenants.md promises, written out apart from the table that enforces them. All else is refused.
var promisedToTenants = map[token.Role]string{
	token.Any:    "Where",
	token.Call:   "Call Query /v1/call/s/add /v1/query/s/get /v1/pipeline",
	token.View:   "ListServices ListMoves Status Top Waits SlowCalls Explain ListTenants Usage ListEgress /metrics",
	token.Deploy: "Deploy Upgrade Delete Export Import Logs Inspect Abandon SetAudience SetTenant SetSecret DeleteSecret IssueToken RevokeToken ListTokens AddUserKey RemoveUserKey",
}

func TestATenantIsRefusedEveryEndpointThatIsNotPromisedToIt(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	for path := range endpoints(t) {
		needed := token.Operate
		for role, names := range promisedToTenants {
			if slices.Contains(strings.Fields(names), strings.TrimPrefix(path, "/meridian.v1.Grid/")) {
				needed = role
			}
		}
		for _, role := range []token.Role{token.Call, token.View, token.Deploy} {
			response, _ := gateway.do(http.MethodPost, path, g.token(token.Claims{Role: role, Tenant: "acme"}), "{", "Content-Type", "application/json")
			if got := response.StatusCode; got == http.StatusUnauthorized || (got == http.StatusForbidden) == role.Allows(needed) {
				t.Errorf("%s needs %s, and with %s: %d", path, needed, role, got)
			}
		}
	}
}

func TestMoreTokensBuyATenantNoMoreOfAGateway(t *testing.T) {
	g := newTestGrid(t)
	gateway := g.open(0, Config{})
	fill := func(tenant string) (calls int) {
		b, err := gateway.bearers.check("Bearer "+g.token(token.Claims{Role: token.Call, Tenant: tenant}), time.Now())
		for ; err == nil && gateway.reserve(b, roomFor(1<<20)) == nil; calls++ {
		}
		return calls
	}
	if first, second, other := fill("acme"), fill("acme"), fill("zeta"); first < 300 || second > 0 || other < 200 {
		t.Errorf("a tenant's tokens have got room for %d and %d calls, and another's for %d", first, second, other)
	}
}

func TestAGatewayLearnsATenantsOrigins(t *testing.T) {
	t.Parallel()
	g := newTestGrid(t)
	known := &g.open(0, Config{}).tenants
	for _, origin := range []string{"https://old.example", "https://new.example"} {
		g.change(func() { g.tenants = append(g.tenants, &apiv1.Tenant{Name: "acme", Origins: []string{origin}}) })
		eventually(t, origin+" is allowed", func() bool { return known.allowsOrigin("acme", origin) })
	}
	if known.allowsOrigin("acme", "https://old.example") || known.allowsOrigin("zeta", "https://new.example") {
		t.Error("an origin is allowed that its tenant doesn't list")
	}
}

// P814.
func TestOriginsOutliveTheRegistryAndTheGateway(t *testing.T) {
	g, dir := newTestGrid(t), t.TempDir()
	g.tenants = []*apiv1.Tenant{{Name: "acme", Origins: []string{"https://shop.example"}}}
	gateway := g.open(0, Config{Dir: dir})
	eventually(t, "the origin is allowed", func() bool { return gateway.tenants.allowsOrigin("acme", "https://shop.example") })
	g.change(func() { g.noAnswers = true })
	gateway.stop()
	if !g.open(0, Config{Dir: dir}).tenants.allowsOrigin("acme", "https://shop.example") {
		t.Error("the gateway has forgotten the origin")
	}
}
