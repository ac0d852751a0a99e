package registry

import (
	"slices"
	"strings"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/storage/diskspace"
)

// No answer may show whether another tenant has a service at an address. So a change there is refused for the prefix alone,
// and a read finds nothing, in the words for an address that was never used.

const maxAudience = 64

// A scope is the tenants whose affairs a command or a query may see.
type scope struct {
	all    bool
	tenant string // "" stands for the tokens and services that have none
}

func scopeOf(c *request.Command) scope { return scope{c.Operator, c.Tenant} }

func (s scope) has(tenant string) bool { return s.all || s.tenant == tenant }

// owns reports whether a service is that of a command's tenant or, if neither has one, of its subject. Within a tenant the
// subject doesn't count, since whoever may deploy there can make a token for any.
func owns(c *request.Command, s *record.Service) bool {
	return s.Tenant == c.Tenant && (c.Tenant != "" || s.Creator == c.Subject)
}

// checkPrefix keeps a tenant to its own addresses. Another's address is foreign to a token with no tenant, which must be treated
// as if it were unused, or the refusal would show that the tenant exists.
func (r *Registry) checkPrefix(c *request.Command, address string) (foreign bool, err error) {
	foreign = !scopeOf(c).has(r.tenantAt(address))
	if foreign && c.Tenant != "" {
		err = forbidden("%.*q is not an address of the tenant %q: those begin with %q", grid.MaxAddressBytes, address, c.Tenant, c.Tenant+":")
	}
	return foreign, err
}

// vetPrefixes is a deploy's last check. So whoever asks whether a name is a tenant's gets a service, and a line in the audit trail, if it isn't.
func (r *Registry) vetPrefixes(c *request.Command, services []*apiv1.NewService) error {
	for _, s := range services {
		if foreign, _ := r.checkPrefix(c, s.Address); foreign {
			return forbidden("addresses that begin with %q belong to a tenant, and this token has none", grid.Prefix(s.Address)+":")
		}
	}
	return nil
}

// mayChange keeps a service, if there is one, for its owner and for operators.
func (r *Registry) mayChange(c *request.Command, address string) error {
	if foreign, err := r.checkPrefix(c, address); err != nil {
		return err
	} else if foreign {
		_, err = ifLive(nil, address)
		return err
	}
	if s, ok := r.addresses.Get(r.placeOf(address)); ok && !owns(c, s) && !c.Operator {
		return forbidden("%q was not deployed by %q: only the subject that deployed it, or an operator, may do this", address, c.Subject)
	}
	return nil
}

// whereFor answers whoever may call the service.
func (r *Registry) whereFor(c *request.Command, q *apiv1.WhereRequest) (*apiv1.WhereResponse, error) {
	s, ok := r.addresses.Get(r.placeOf(q.Address))
	if !ok && scopeOf(c).has(r.tenantAt(q.Address)) && r.class(strings.Split(q.Address, string(grid.InstanceMark))[0]) != nil {
		return nil, r.whyNoService(q.Address)
	}
	if !ok || scopeOf(c).has(s.Tenant) {
		return r.where(q, s)
	}
	if !accessOf(s).Admits([]byte(c.Tenant)) {
		return r.where(q, nil)
	}
	response, err := r.where(q, s)
	if err == nil {
		response.Service = &apiv1.Service{Address: s.Address, Id: s.Id, Group: response.Group, Epoch: response.Epoch}
		response.DetailsForgotten = false
	}
	return response, err
}

func accessOf(s *record.Service) *control.Access {
	closed := s.Audience == nil && (s.WasOpen || s.AudienceAsOf != 0) // an earlier build has left only the latter
	if s.Tenant == "" && s.Audience == nil && !closed {
		return nil
	}
	return &control.Access{Tenant: s.Tenant, OpenToAll: s.Audience.GetAll(), OpenTo: s.Audience.GetTenants(), WasOpen: closed}
}

// setAudience doesn't wait for a move of the service to end: that may take hours, and the service may have to be closed now.
func (r *Registry) setAudience(c *request.Command, q *apiv1.SetAudienceRequest) (*apiv1.SetAudienceResponse, []uint32, error) {
	if err := r.mayChange(c, q.Address); err != nil {
		return nil, nil, err
	}
	s, err := r.live(q.Address)
	if err != nil {
		return nil, nil, err
	}
	audience, err := r.canonicalAudience(c, q.Audience)
	if err == nil && audience == nil {
		err = checkAsOf(c, yieldsTo(c, s, s.AudienceAsOf), "%q", s.Address)
	} else if err == nil {
		err = checkAsOf(c, s.AudienceAsOf, "%q", s.Address)
	}
	if closes := audience == nil && s.Audience != nil; err == nil && !closes {
		err = r.vetDisks(diskspace.ClientCall, 0)
	}
	if err != nil {
		return nil, nil, err
	}
	r.audit(c, 0, "set-audience", "%s is %s", s.Address, audience.Words())
	r.state.Version++
	s.WasOpen = s.WasOpen || s.Audience != nil
	s.Audience, s.AudienceAsOf = audience, max(s.AudienceAsOf, c.AsOf)
	noteOperator(c, s)
	r.publish(s, s.Owner)
	return &apiv1.SetAudienceResponse{Version: r.state.Version}, []uint32{s.Owner}, nil
}

// canonicalAudience returns nil for one that has nobody. Only an operator is told of a tenant that doesn't exist.
func (r *Registry) canonicalAudience(c *request.Command, a *apiv1.Audience) (*apiv1.Audience, error) {
	switch n := len(a.GetTenants()); {
	case n == 0 && !a.GetAll():
		return nil, nil
	case n > 0 && a.All:
		return nil, invalid("open a service to all, or to named tenants, but not both")
	case n > maxAudience:
		return nil, invalid("a service is open to at most %d tenants: open it to all, and have it check its callers", maxAudience)
	}
	for _, name := range a.Tenants {
		if err := grid.CheckTenant(name); err != nil {
			return nil, err
		}
		if _, err := r.liveTenant(name); err != nil && c.Operator {
			return nil, err
		}
	}
	return &apiv1.Audience{All: a.All, Tenants: slices.Compact(slices.Sorted(slices.Values(a.Tenants)))}, nil
}

func forbidden(format string, args ...any) error {
	return request.Refuse(request.Response_FORBIDDEN, format, args...)
}
