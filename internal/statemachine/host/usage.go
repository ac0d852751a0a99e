package host

import (
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/storage/store"
)

// A usage is what a tenant's service has used since it was deployed. It is a record in the service's space. So it moves
// with the service and outlives its deletion, and a call counts once just as it runs once.
type usage struct {
	calls  uint64
	fuel   int64
	stored store.Sum
}

var usageKey = []byte{record.TagUsage}

// countUsage counts a handler that has ended for good.
func (s *service) countUsage(call bool, fuel int64) {
	if s.tenant.name == "" {
		return
	}
	if call {
		s.usage.calls++
	}
	s.usage.fuel += fuel
	if s.phase() != awaitingBackup { // loading a backup is not the tenant's work
		s.share.Used += fuel
	}
}

func (s *service) saveUsage() {
	if u := &s.usage; u.calls != 0 || u.fuel != 0 {
		s.shard.scratch.Value = wire.Uint(wire.Uint(s.shard.scratch.Value[:0], u.calls), u.fuel)
		u.stored = s.records.Write(usageKey, s.shard.scratch.Value, u.stored)
	}
}

// describeUsage answers for one tenant, or with no name for all.
func (h *Host) describeUsage(name string) (all []*control.TenantUsage) {
	byTenant := map[*tenant]*control.TenantUsage{}
	for _, t := range h.tenants.sorted {
		if t.name != "" && t.rows > 0 && (name == "" || t.name == name) {
			byTenant[t] = &control.TenantUsage{Tenant: t.name, Rows: uint32(t.rows)}
			all = append(all, byTenant[t])
		}
	}
	for s := range h.services {
		if sum, r := byTenant[s.tenant], &h.rows[s.id]; sum != nil {
			u := &control.ServiceUsage{Address: r.Address, Epoch: uint32(r.Epoch), Calls: s.usage.calls, CpuNanos: int64(timeOf(s.usage.fuel)), Deleted: s.deleted}
			if sum.Services = append(sum.Services, u); !s.deleted {
				u.Bytes = s.heldBytes()
			}
		}
	}
	return all
}
