package host

import (
	"bytes"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/statemachine/host/executor"
	"meridian/internal/statemachine/host/record"
	"meridian/internal/statemachine/machine"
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

// inheritsUsage carries out a client's call if that gives a deleted service, whose records were lost with its group, the usage that
// a backup has of it. It reports whether the call was one. It may be repeated, and lowers no count.
func (w *shard) inheritsUsage(t *handler) bool {
	s := t.service
	if !s.standIn || string(t.message.Method) != grid.MethodRevive {
		return false
	}
	value, isUsage := bytes.CutPrefix(t.message.Body, usagePageMark)
	if !isUsage {
		return false
	}
	r := wire.Read(value)
	s.usage.calls, s.usage.fuel, s.unsaved = max(s.usage.calls, r.Uint()), max(s.usage.fuel, int64(r.Uint())), true
	w.stateHash = machine.Mix(w.stateHash, xxh3.Hash(value))
	w.verdict = executor.Decided
	w.conclude(s, &t.asker, grid.Replied, nil)
	return true
}

// usagePageMark begins the body of such a call. Every other page for grid.MethodRevive begins with the mark of PageFor.
var usagePageMark = []byte("usage ")

// A SavedUsage is a service's usage in a backup.
type SavedUsage struct {
	Calls uint64
	CPU   time.Duration
	Page  []byte // for grid.MethodRevive
}

// ReadUsage takes a pair of a service's space. It returns a negative order if the usage can only follow that, a positive one if it can only come before, and otherwise the usage.
func ReadUsage(key, value []byte) (u SavedUsage, order int) {
	if order = bytes.Compare(key, usageKey); order != 0 {
		return u, order
	}
	r := wire.Read(value)
	return SavedUsage{r.Uint(), timeOf(int64(r.Uint())), slices.Concat(usagePageMark, value)}, 0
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
