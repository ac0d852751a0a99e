package registry

import (
	"cmp"
	"fmt"
	"iter"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// A tenant owns the addresses that begin with its name and a colon. A service's tenant is fixed when it is deployed, and a
// tenant's name is never used again. So whatever names a tenant, be it a token, a row or an audience, means the same one for ever.

const (
	maxOrigins = 64
	// The range of a quota of CPU, in cores.
	minCores, maxCores = 0.001, 1e6
)

// tenantAt returns the name of the tenant that owns an address, or "".
func (r *Registry) tenantAt(address string) string {
	t, _ := r.tenants.Get(grid.Prefix(address))
	return t.GetView().GetName()
}

// liveTenant returns a tenant, unless it has been deleted.
func (r *Registry) liveTenant(name string) (*record.Tenant, error) {
	t, ok := r.tenants.Get(name)
	if !ok || t.Deleted {
		return nil, noTenant(name)
	}
	return t, nil
}

func noTenant(name string) error { return notFound("there is no tenant %.64q", name) }

func (r *Registry) saveTenant(t *record.Tenant) {
	r.records.Put(record.NamedKey(record.TenantKeys, t.View.Name), t)
}

// liveUnder yields the services whose addresses begin with a name and a colon, but for the deleted ones.
func (r *Registry) liveUnder(name string) iter.Seq[*record.Service] {
	return func(yield func(*record.Service) bool) {
		r.addresses.Ascend(name+":", func(address string, s *record.Service) bool {
			return grid.Prefix(address) == name && (s.Deleted || yield(s))
		})
	}
}

func (r *Registry) createTenant(c *request.Command, q *apiv1.CreateTenantRequest) (*apiv1.Tenant, error) {
	if err := grid.CheckTenant(q.Name); err != nil {
		return nil, err
	}
	switch old, taken := r.tenants.Get(q.Name); {
	case taken && old.Deleted:
		return nil, request.Refuse(request.Response_EXISTS, "the tenant %q was deleted, and a name is never used again: choose another", q.Name)
	case taken:
		return nil, request.Refuse(request.Response_EXISTS, "there is a tenant %q already", q.Name)
	case r.limits.MaxTenants.Reached(r.tenants.Len()):
		return nil, request.Refuse(request.Response_FULL, "a grid has room for %d tenants", r.limits.MaxTenants.Get())
	}
	for s := range r.liveUnder(q.Name) {
		return nil, conflict("the prefix %q is in use by the service %q: choose another name, or delete the services that have it", q.Name+":", s.Address)
	}
	t := &record.Tenant{View: &apiv1.Tenant{Name: q.Name, Created: r.now(), Quotas: new(apiv1.Quotas)}}
	return r.configureTenant(c, "create-tenant", t, q.Quotas, q.Origins)
}

func (r *Registry) setTenant(c *request.Command, q *apiv1.SetTenantRequest) (*apiv1.Tenant, error) {
	t, err := r.tenantToChange(c, q.Name)
	if err != nil {
		return nil, err
	} else if !c.Operator && proto.Size(q.Quotas) > 0 {
		return nil, forbidden("only an operator may set quotas")
	}
	return r.configureTenant(c, "set-tenant", t, q.Quotas, q.Origins)
}

// tenantToChange returns a tenant, if the command may change it and has not been overtaken.
func (r *Registry) tenantToChange(c *request.Command, name string) (*record.Tenant, error) {
	t, err := r.liveTenant(name)
	if err != nil || !scopeOf(c).has(name) {
		return nil, noTenant(name)
	}
	set := t.SetAsOf
	if !c.Operator { // or a tenant could keep an operator from lowering its quotas
		set = max(set, t.OwnAsOf)
	}
	return t, checkAsOf(c, set, "the tenant %q", name)
}

// saveChangedTenant also shuts out the commands that were asked for before this one.
func (r *Registry) saveChangedTenant(c *request.Command, t *record.Tenant) {
	if c.Operator {
		t.SetAsOf = max(t.SetAsOf, c.AsOf)
	} else {
		t.OwnAsOf = max(t.OwnAsOf, c.AsOf)
	}
	r.saveTenant(t)
}

// configureTenant gives a tenant the settings that are not left out, and saves it.
func (r *Registry) configureTenant(c *request.Command, action string, t *record.Tenant, quotas *apiv1.Quotas, origins *apiv1.Origins) (*apiv1.Tenant, error) {
	allowed, err := canonicalOrigins(origins.GetOrigins())
	if err := cmp.Or(err, checkQuotas(quotas)); err != nil {
		return nil, err
	}
	v := t.View
	if origins != nil {
		v.Origins = allowed
	}
	if proto.Size(quotas) > 0 {
		cores := v.Quotas.GetCpu()
		if proto.Merge(v.Quotas, quotas); v.Quotas.GetCpu() != cores {
			t.PaidAt = 0
		}
		r.announce(t)
	}
	r.state.TenantsVersion++
	r.tenants.Set(v.Name, t)
	r.saveChangedTenant(c, t)
	r.audit(c, 0, action, "%s: services %d, bytes %d, modules %d, cpu %g, requests %d, origins %v",
		v.Name, v.Quotas.GetServices(), v.Quotas.GetBytes(), v.Quotas.GetModules(), v.Quotas.GetCpu(), v.Quotas.GetRequests(), v.Origins)
	return r.describeTenant(t), nil
}

func checkQuotas(q *apiv1.Quotas) error {
	if q.GetBytes() < 0 {
		return invalid("a quota of bytes can't be negative")
	}
	if cores := q.GetCpu(); cores != 0 && !(minCores <= cores && cores <= maxCores) {
		return invalid("a quota of cpu is from %g to %.0f cores, or 0 for no limit", minCores, maxCores)
	}
	return nil
}

// canonicalOrigins returns origins as a browser writes them in its header, in order.
func canonicalOrigins(given []string) (origins []string, err error) {
	if len(given) > maxOrigins {
		return nil, invalid("a tenant has at most %d origins", maxOrigins)
	}
	defaultPorts := map[string]string{"http": ":80", "https": ":443"}
	for _, text := range given {
		origin := strings.TrimSuffix(strings.ToLower(strings.TrimSpace(text)), "/")
		if origin != "*" {
			u, err := url.Parse(origin)
			if err != nil || defaultPorts[u.Scheme] == "" || u.Hostname() == "" || origin != u.Scheme+"://"+u.Host ||
				strings.ContainsFunc(origin, func(c rune) bool { return c == '*' || c > '~' }) {
				return nil, invalid("%.128q is not an origin: give one such as https://shop.example, with no path, or * for any", text)
			}
			origin = strings.TrimSuffix(origin, defaultPorts[u.Scheme])
		}
		origins = append(origins, origin)
	}
	slices.Sort(origins)
	return slices.Compact(origins), nil
}

func (r *Registry) deleteTenant(c *request.Command, name string) error {
	t, err := r.liveTenant(name)
	if err != nil {
		return err
	}
	for s := range r.liveUnder(name) {
		return conflict("the tenant %q still has services, such as %q: delete them first", name, s.Address)
	}
	if t.Deleted = true; len(t.View.UserKeys) > 0 {
		r.setUserKeys(t, nil)
	}
	r.state.TenantsVersion++
	r.saveTenant(t)
	id := grid.TenantRevocation(name)
	r.records.PutBytes(record.NamedKey(record.RevokedKeys, id), []byte(id))
	r.forgetTokens(func(t *apiv1.Token) bool { return t.Tenant == name })
	r.forgetEgress(name)
	r.audit(c, 0, "delete-tenant", "%s", name)
	return nil
}

func (r *Registry) listTenants(q *apiv1.ListTenantsRequest, in scope) (*apiv1.ListTenantsResponse, error) {
	response := new(apiv1.ListTenantsResponse)
	for name, t := range r.tenants.Scan {
		if !t.Deleted && in.has(name) && cmp.Or(q.Name, name) == name {
			response.Tenants = append(response.Tenants, r.describeTenant(t))
		}
	}
	if q.Name != "" && len(response.Tenants) == 0 {
		return nil, noTenant(q.Name)
	}
	return response, nil
}

func (r *Registry) describeTenant(t *record.Tenant) *apiv1.Tenant {
	v := proto.CloneOf(t.View)
	services, modules := r.holdingsOf(v.Name, nil)
	v.Services, v.Modules = uint32(services), uint32(len(modules))
	return v
}

// holdingsOf counts a tenant's services, and returns the hashes of their modules. It leaves out one service, if any is given.
func (r *Registry) holdingsOf(tenant string, but *record.Service) (services int, modules map[string]bool) {
	modules = map[string]bool{}
	for s := range r.liveUnder(tenant) {
		if s == but {
			continue
		}
		if services++; !modules[string(s.Module)] {
			modules[string(s.Module)] = true
		}
	}
	return services, modules
}

// holderOf names the one whose share a command's services count against.
func holderOf(c *request.Command) string {
	if c.Tenant != "" {
		return fmt.Sprintf("the tenant %q", c.Tenant)
	}
	return fmt.Sprintf("%q", c.Subject)
}
