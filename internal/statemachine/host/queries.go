package host

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/readonly"
	"meridian/internal/storage/store"
)

// Subject describes a service for its queries, between entries. A migration changes the module and the data in one step, so they always agree.
func (h *Host) Subject(id grid.ServiceID) readonly.Subject {
	if !h.knows(id) {
		return readonly.Subject{}
	}
	r := &h.rows[id]
	s := r.service
	if s == nil {
		return readonly.Subject{Route: r.Route}
	}
	_, calendar := s.times()
	subject := readonly.Subject{
		Route: r.Route, Here: true, Frozen: s.frozen(), Address: r.Address, Partition: s.partition, Access: r.access.Access,
		Module: s.module, Space: s.space, Calendar: calendar, Largest: s.largest, Uncached: s.uncached(), Secret: h.secret,
		Quota: s.tenant.quota.told, PaidAt: s.tenant.quota.paidAt, Deleted: s.deleted, Index: h.env.Index, Origin: s.origin(),
	}
	switch phase := s.phase(); {
	case s.deleted:
		subject.Refusal = errDeleted
	case phase == awaitingImport:
		subject.Refusal = errImporting
	case phase != running:
		subject.Refusal = errWaiting
	}
	return subject
}

// uncached reports whether the service stores more than a cache holds.
func (s *service) uncached() bool {
	return s.shard.limits.CachedBytes.Exceeded(s.data.Bytes + s.data.Keys*store.CachedKeyBytes)
}

// chargeQueries counts the work that replicas have done for queries toward their tenants' quotas.
func (h *Host) chargeQueries(uses []*control.QueryUse) {
	for _, use := range uses {
		h.chargeQuota(h.tenants.named(use.Tenant), use.Fuel, 0)
	}
}
