package host

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/keyspace"
	"meridian/internal/statemachine/host/scheduler"
	"meridian/internal/storage/store"
)

// Every row says whose its service is, and who else may call it. A client's call is checked when it reaches the owner, before it
// takes any room there. A service's call is checked when its handler makes it, so one that has been sent is never turned away later.

// A tenant is what a group keeps of one. The services that have none share the one with no name.
type tenant struct {
	scheduler.Tenant[*service]
	name     string
	reports  bool   // it is in tenants.reporting
	identity []byte // what handlers are told of a caller that is one of its services
	private  access // that of all its services which have never been open
	rows     int
	living   int // of its services: see Host.living
	quota    quota
	kept     int64 // in all of its shares, when the round began
	stored   tenantState
	// touched says that its state may have changed since the last cut, if only there and back. A peer's checkpoint may have seen that,
	// so the record is written again, and a delta has it.
	touched bool
}

// An access is a row's control.Access, with its tenant looked up.
type access struct {
	*control.Access
	tenant *tenant
}

// A tenantState is the part of a tenant that a checkpoint holds.
type tenantState struct {
	quota
	lead int64
}

// tenants are all that a group has heard of.
type tenants struct {
	sorted []*tenant // by name
	living int       // those with a living service here

	// reporting saves a look at every tenant in every entry, and is not saved. So it must decide nothing: it has, by name,
	// at least all whose use is worth reporting to a grid of reportingFor groups.
	reporting    []*tenant
	reportingFor int
}

func compareName(t *tenant, name string) int { return cmp.Compare(t.name, name) }

// named makes the tenant if it is new.
func (ts *tenants) named(name string) *tenant {
	i, found := slices.BinarySearchFunc(ts.sorted, name, compareName)
	if !found {
		t := &tenant{name: name, identity: []byte(name + ":")}
		if t.private.tenant = t; name != "" {
			t.private.Access = &control.Access{Tenant: name}
		}
		t.Init()
		ts.sorted = slices.Insert(ts.sorted, i, t)
		for rank, t := range ts.sorted {
			t.Rank = rank
		}
	}
	return ts.sorted[i]
}

// setAccess takes nil for a service that has no tenant, and is open to none.
func (ts *tenants) setAccess(r *row, a *control.Access) {
	if r.access != nil {
		r.access.tenant.rows--
	}
	t := ts.named(a.GetTenant())
	if t.rows, r.access = t.rows+1, &t.private; !a.NeverOpened() {
		r.access = &access{a, t}
	}
}

func (a *access) admitsService(of *tenant) bool {
	return a.tenant == of || a.GetOpenToAll() || a.Admits([]byte(of.name))
}

// join puts a service in its tenant's share of its shard. An arriving one may have no row before it is taken over.
func (s *service) join(r *row) {
	s.tenant, s.account.Siblings = r.access.tenant, &r.access.tenant.living
	if s.partition = r.Partition; s.partition {
		s.account.Divide()
	}
	s.share = &s.tenant.Shares[s.space.Part()]
	s.mail.CountIn(&s.shard.mail, &s.share.Messages)
	s.retries.CountIn(&s.share.Kept)
}

// admitsClient refuses a client's call that may not enter a service's mailbox. The fields are those after the message's header.
func (h *Host) admitsClient(r *row, message, fields []byte) bool {
	if !r.access.admitsCaller(grid.CallerOf(fields)) && !r.service.hasRun(message) {
		h.env.Note("call to a private service")
		h.desk().refuse(message, grid.Private)
		return false
	}
	return r.access.tenant.quota.paidAt <= h.env.Now || h.withinCPU(r.service, message)
}

// The table's space has three kinds of key: a service's id for its row, that and one more byte for its access, and the id 0
// and a colon before a tenant's name.
const (
	rowKeyBytes     = 4
	tenantKeyPrefix = "\x00\x00\x00\x00:"
)

// changeAccess follows setRow.
func (h *Host) changeAccess(id grid.ServiceID, a *control.Access) {
	r := &h.rows[id]
	if a == nil && r.access.Access == nil || proto.Equal(a, r.access.Access) {
		return
	}
	h.tenants.setAccess(r, a)
	h.saveInTable(append(binary.BigEndian.AppendUint32(nil, uint32(id)), 'a'), a)
}

// saveInTable leaves no pair for an empty message, so the store is the same whenever a replica has saved.
func (h *Host) saveInTable(key []byte, m proto.Message) {
	if value := control.Append(nil, m); len(value) > 0 {
		h.env.Store.Set(keyspace.Table, key, value)
	} else {
		h.env.Store.Unset(keyspace.Table, key)
	}
}

func (h *Host) saveTenants() {
	for _, t := range h.tenants.sorted {
		if s := (tenantState{t.quota, h.scheduler.Lead(&t.Tenant)}); s != t.stored || t.touched {
			t.stored, t.touched = s, false
			h.saveInTable([]byte(tenantKeyPrefix+t.name), &control.TenantRecord{
				Quota: s.told, Bytes: s.bytes, ReportedBytes: s.reportedBytes, UnreportedFuel: s.unreportedFuel,
				ReportAt: int64(s.reportAt), PaidAt: int64(s.paidAt), Lead: s.lead,
			})
		}
	}
}

// loadTenancy takes a pair of the table's space that is not a row.
func (h *Host) loadTenancy(key, value []byte) {
	a, record := new(control.Access), new(control.TenantRecord)
	switch id := grid.ServiceID(binary.BigEndian.Uint32(key)); {
	case id == 0 && proto.Unmarshal(value, record) == nil:
		t := h.tenants.named(string(key[len(tenantKeyPrefix):]))
		t.quota = quota{record.Quota, record.Bytes, record.ReportedBytes, record.UnreportedFuel, grid.Time(record.ReportAt), grid.Time(record.PaidAt)}
		t.Served, t.stored = record.Lead, tenantState{t.quota, record.Lead}
		h.tenants.mayReport(t)
	case h.knows(id) && proto.Unmarshal(value, a) == nil:
		h.tenants.setAccess(&h.rows[id], a)
	default:
		h.env.Fail(fmt.Errorf("%w: the table's record %x", store.ErrDamaged, key))
	}
}
