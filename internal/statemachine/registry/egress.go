package registry

import (
	"cmp"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// The registry keeps where each tenant's services may send requests, and their secrets. Gateways ask for those, and no group hears of
// them. A gateway has checked the hosts and sealed the secrets, with a key that the registry doesn't have.

func (r *Registry) egressOf(tenant string) *request.EgressRules {
	rules := &request.EgressRules{Tenant: tenant}
	r.records.Get(record.NamedKey(record.EgressKeys, tenant), rules)
	return rules
}

// editEgress changes a tenant's rules, unless edit fails.
func (r *Registry) editEgress(c *request.Command, tenant string, edit func(*request.EgressRules) error) (*request.EgressRulesList, error) {
	if _, err := r.liveTenant(tenant); tenant != "" && (err != nil || !scopeOf(c).has(tenant)) {
		return nil, noTenant(tenant)
	} else if !c.Operator && (tenant == "" || c.GetSetEgress() != nil) {
		return nil, forbidden("only an operator may do that")
	}
	rules := r.egressOf(tenant)
	asOf := &rules.SecretsAsOf
	if c.GetSetEgress() != nil { // apart, or a tenant could keep an operator from denying a host
		asOf = &rules.HostsAsOf
	}
	if err := checkAsOf(c, *asOf, "these rules"); err != nil {
		return nil, err
	}
	if c.AsOf > *asOf { // even if the edit fails, for the command that adds what it would remove may be on its way
		*asOf = c.AsOf
		r.records.Put(record.NamedKey(record.EgressKeys, tenant), rules)
	}
	if err := edit(rules); err != nil {
		return nil, err
	}
	r.records.Put(record.NamedKey(record.EgressKeys, tenant), rules)
	r.noteEgressChange()
	return &request.EgressRulesList{Tenants: []*request.EgressRules{withoutValues(rules)}, Held: r.state.EgressHeld}, nil
}

func (r *Registry) setEgress(c *request.Command, q *apiv1.SetEgressRequest) (*request.EgressRulesList, error) {
	return r.editEgress(c, q.Tenant, func(rules *request.EgressRules) error {
		for _, host := range q.Deny {
			if !slices.Contains(rules.Hosts, host) {
				return notFound("%.300q is not among the allowed hosts: see meridian egress list", host)
			}
		}
		hosts := slices.DeleteFunc(append(rules.Hosts, q.Allow...), func(host string) bool { return slices.Contains(q.Deny, host) })
		rules.Hosts = slices.Compact(slices.Sorted(slices.Values(hosts)))
		if most := &r.env.Limits.Egress.MaxHosts; most.Exceeded(len(rules.Hosts)) {
			return request.Refuse(request.Response_FULL, "a tenant may be allowed %d hosts", most.Get())
		}
		if len(q.Allow) > 0 {
			r.audit(c, 0, "allow-egress", "%v for %s", q.Allow, whoseServices(q.Tenant))
		}
		if len(q.Deny) > 0 {
			r.audit(c, 0, "deny-egress", "%v for %s", q.Deny, whoseServices(q.Tenant))
		}
		return nil
	})
}

// setSecret deletes one that has no value.
func (r *Registry) setSecret(c *request.Command, q *request.SetSecret) (*request.EgressRulesList, error) {
	secret, limits := q.GetSecret(), &r.env.Limits.Egress
	return r.editEgress(c, q.Tenant, func(rules *request.EgressRules) error {
		i, found := slices.BinarySearchFunc(rules.Secrets, secret.GetName(), func(s *request.SealedSecret, name string) int { return cmp.Compare(s.Name, name) })
		if found {
			rules.Secrets = slices.Delete(rules.Secrets, i, i+1)
		}
		switch deletes := len(secret.GetSealed()) == 0; {
		case deletes && !found:
			return notFound("there is no secret %.*q: see meridian egress list", grid.MaxAddressBytes, secret.GetName())
		case deletes:
			r.audit(c, 0, "delete-secret", "%s of %s", secret.Name, whoseServices(q.Tenant))
			return nil
		case limits.MaxSecrets.Reached(len(rules.Secrets)):
			return request.Refuse(request.Response_FULL, "a tenant may have %d secrets", limits.MaxSecrets.Get())
		}
		rules.Secrets = slices.Insert(rules.Secrets, i, secret)
		r.audit(c, 0, "set-secret", "%s of %s, for %v", secret.Name, whoseServices(q.Tenant), secret.Hosts)
		return nil
	})
}

func whoseServices(tenant string) string {
	if tenant == "" {
		return "the services with no tenant"
	}
	return "the tenant " + tenant
}

func (r *Registry) resumeEgress(c *request.Command) *request.EgressRulesList {
	if r.state.EgressHeld {
		r.state.EgressHeld = false
		r.noteEgressChange()
		r.audit(c, 0, "resume-egress", "the restored grid sends requests")
	}
	return new(request.EgressRulesList)
}

// holdEgress is for a restored grid, which may be a drill beside the real one.
func (r *Registry) holdEgress() {
	r.state.EgressHeld = true
	r.noteEgressChange()
}

// forgetEgress is for a tenant that is deleted.
func (r *Registry) forgetEgress(tenant string) {
	r.records.Delete(record.NamedKey(record.EgressKeys, tenant))
	r.noteEgressChange()
}

// noteEgressChange also keeps the status up to date. That speaks of a hold only if some host is allowed.
func (r *Registry) noteEgressChange() {
	if r.state.EgressVersion++; r.state.Backups != nil {
		r.state.Backups.EgressHeld = r.state.EgressHeld &&
			slices.ContainsFunc(r.listEgress("", scope{all: true}).Tenants, func(rules *request.EgressRules) bool { return len(rules.Hosts) > 0 })
	}
}

func (r *Registry) listEgress(only string, in scope) *request.EgressRulesList {
	list, prefix := &request.EgressRulesList{Held: r.state.EgressHeld}, record.NamedKey(record.EgressKeys, cmp.Or(only, in.tenant))
	for rules := range record.Each[request.EgressRules](r.records, prefix, nil) {
		if in.has(rules.Tenant) && cmp.Or(only, rules.Tenant) == rules.Tenant && len(rules.Hosts)+len(rules.Secrets) > 0 {
			list.Tenants = append(list.Tenants, withoutValues(rules))
		}
	}
	return list
}

func withoutValues(rules *request.EgressRules) *request.EgressRules {
	for _, s := range rules.Secrets {
		s.Sealed = nil
	}
	return rules
}

// egressPolicy answers a gateway that has requests of a tenant's.
func (r *Registry) egressPolicy(q *request.EgressQuery) *request.EgressPolicy {
	p := &request.EgressPolicy{Version: 1 + r.state.EgressVersion + r.state.TenantsVersion}
	if p.Version != q.Known {
		t, _ := r.tenants.Get(q.Tenant)
		p.Rules, p.Held, p.Quota = r.egressOf(q.Tenant), r.state.EgressHeld, t.GetView().GetQuotas().GetRequests()
	}
	return p
}
