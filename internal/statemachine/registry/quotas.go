package registry

import (
	"cmp"
	"math"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

// The registry enforces the quotas of services and modules itself. The groups enforce those of bytes and CPU, and the
// registry only adds up what they report: host/quota.go has that protocol.

// checkQuotasFor says why a tenant may not have more services with a module. The service, if any, is to give up its own module for it.
func (r *Registry) checkQuotasFor(tenant string, more int, module []byte, upgraded *record.Service) error {
	if tenant == "" {
		return nil
	}
	t, err := r.liveTenant(tenant)
	if err != nil {
		return err
	}
	services, before := r.holdingsOf(tenant, nil)
	_, after := r.holdingsOf(tenant, upgraded)
	after[string(module)] = true
	for _, p := range r.migrationsOf(tenant) {
		after[string(p.Module)] = true
	}
	if most := int(t.View.Quotas.GetServices()); most > 0 && more > 0 && services+more > most {
		return request.Refuse(request.Response_FULL, "%s: it would have %d, and may have %d", grid.OverQuotaOf(tenant, "services"), services+more, most)
	}
	if most := int(t.View.Quotas.GetModules()); most > 0 && len(after) > max(most, len(before)) {
		return request.Refuse(request.Response_FULL, "%s: its services would run %d, and may run %d", grid.OverQuotaOf(tenant, "modules"), len(after), most)
	}
	return nil
}

func (r *Registry) noteQuotaUse(group uint32, use *control.QuotaUse) {
	t, ok := r.tenants.Get(use.Tenant)
	if !ok || r.group(group).GetRetired() {
		return
	} else if _, reported := t.Bytes[group]; !reported && !r.mayHaveServed(group, use.Tenant) {
		return
	}
	t.PaidAt = max(t.PaidAt, int64(r.env.Now)) + int64(r.quotaOf(t, group).Price(time.Duration(use.CpuNanos)))
	nearCPU := 2*grid.Time(t.PaidAt).Sub(r.env.Now) > r.env.Limits.Host.CPUBurst.Get()
	if t.Bytes[group] != use.Bytes || nearCPU {
		r.announceSoon(t)
	}
	if t.Bytes == nil {
		t.Bytes = map[uint32]int64{}
	}
	t.Bytes[group] = use.Bytes
	r.saveTenant(t)
}

// forgetQuotaUse is for a group that is retired. The others then count their bytes anew.
func (r *Registry) forgetQuotaUse(group uint32) {
	for _, t := range r.tenants.Scan {
		if t.Bytes[group] != 0 {
			delete(t.Bytes, group)
			r.announceSoon(t)
			r.saveTenant(t)
		}
	}
}

// announceSoon leaves it to the caller to save the tenant.
func (r *Registry) announceSoon(t *record.Tenant) {
	t.AnnounceAt = cmp.Or(t.AnnounceAt, int64(r.env.Now.Add(r.limits.AnnounceAfter.Use())))
	r.announcing.Set(t.View.Name, t)
}

// announceQuotas ends an entry, and returns when it wants the next.
func (r *Registry) announceQuotas() grid.Time {
	wake := grid.Never
	for _, t := range r.announcing.Values() {
		if at := grid.Time(t.AnnounceAt); at > r.env.Now {
			wake = min(wake, at)
			continue
		}
		t.AnnounceAt = 0
		r.announcing.Delete(t.View.Name)
		r.announce(t)
		r.saveTenant(t)
	}
	return wake
}

// announce tells every group a tenant's quotas. One that has long been away gets them with the rows that it has missed.
func (r *Registry) announce(t *record.Tenant) {
	r.sendRows()
	for _, g := range r.state.Groups {
		switch {
		case g.Retired:
		case r.backedUp(g.Id):
			g.MissedFrom = cmp.Or(g.MissedFrom, r.state.Version+1)
		default:
			r.tellQuota(g.Id, t)
		}
	}
}

// sendQuotas tells a group of all tenants that have, or have had, a quota which it enforces.
func (r *Registry) sendQuotas(group uint32) {
	for _, t := range r.tenants.Scan {
		if q := t.View.Quotas; q.Bytes != nil || q.Cpu != nil {
			r.tellQuota(group, t)
		}
	}
}

func (r *Registry) tellQuota(group uint32, t *record.Tenant) {
	r.tell(group, &control.Message{Kind: &control.Message_Quota{Quota: r.quotaOf(t, group)}})
}

func (r *Registry) quotaOf(t *record.Tenant, group uint32) *control.Quota {
	q := &control.Quota{
		Tenant: t.View.Name, Bytes: t.View.Quotas.GetBytes(), Millicores: int64(math.Round(1000 * t.View.Quotas.GetCpu())),
		CpuDebtNanos: max(0, t.PaidAt-int64(r.env.Now)),
	}
	for other, bytes := range t.Bytes {
		if other != group {
			q.BytesElsewhere += bytes
		}
	}
	return q
}
