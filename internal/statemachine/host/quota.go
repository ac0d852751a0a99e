package host

import (
	"fmt"
	"slices"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/host/sessions"
	"meridian/internal/statemachine/machine"
	"meridian/internal/storage/store"
)

// A tenant's quotas of bytes and CPU hold for all groups together, but no call may wait for the registry. So each group goes by its
// own use, and by what it was last told of the others'. It reports a change that may matter (control.QuotaUse), and the registry
// tells all groups the sum (control.Quota). A tenant can thus pass a quota by what it uses elsewhere while that news travels.
//
// A group is charged the bytes that were added or freed there, and not those that it holds. So a move changes no figure, and
// there is no moment at which it counts twice or not at all. When a group is retired its figure goes, and the others count what they
// hold. They do so at the same place in the registry's order, and so on the same side of every move.
//
// Only new work is refused. A client's call that would add bytes is rejected, and one that finds no CPU is refused. What continues
// accepted work gets some more bytes. Beyond those, timers and outcomes are kept (retries.go), and services' calls rejected.
// All that has been accepted runs, at the pace of the quota of CPU.

// A quota is a group's account of one tenant.
type quota struct {
	told           *control.Quota // or nil
	bytes          int64          // that are charged to this group
	reportedBytes  int64
	unreportedFuel int64
	reportAt       grid.Time // no report goes before this
	paidAt         grid.Time // when its quota will have paid for the CPU that it has used
}

func (q *quota) bytesLeft() int64 { return q.told.Bytes - q.told.BytesElsewhere - q.bytes }

// Shards can't see each other's writes while they run side by side, nor a handler those that others have queued. So a tenant
// is tight if one round could add all that is left. Its writes are then not queued, and its shards run one after another.

// tightFor takes a round's budget. Each shard may overrun that by one handler.
func (h *Host) tightFor(t *tenant, budget int64) bool {
	return t.quota.told.GetBytes() > 0 && t.quota.bytesLeft() < budget/budgets.WriteByteWork+store.Parts*int64(h.limits.MaxEffectBytes.Get())
}

// bytesLeft is what a service's handler knows to be left of its tenant's quota.
func (s *service) bytesLeft() int64 {
	t := s.tenant
	left := t.quota.bytesLeft()
	if !t.Tight {
		return left - s.share.Grown
	}
	for i := range t.Shares {
		left -= t.Shares[i].Grown
	}
	return left
}

// worthReporting is true before the changes that so many groups keep to themselves could add up to what is left of the bytes.
// So a tenant that is far from its quotas causes few reports.
func (q *quota) worthReporting(groups int, interval time.Duration) bool {
	size := func(n int64) int64 { return max(n, -n) }
	return q.told.Price(timeOf(q.unreportedFuel)) >= interval ||
		q.told.GetBytes() > 0 && size(q.bytes-q.reportedBytes) > size(q.bytesLeft())/int64(4*max(1, groups))
}

func (h *Host) onQuota(m *control.Quota) {
	t := h.tenants.named(m.Tenant)
	q, before := &t.quota, t.quota.told
	t.touched = true
	if q.told = m; m.Millicores != before.GetMillicores() {
		q.paidAt, q.unreportedFuel = 0, 0
	}
	if m.CpuDebtNanos > 0 {
		q.paidAt = max(q.paidAt, h.env.Now.Add(time.Duration(m.CpuDebtNanos)))
	}
	if h.tenants.mayReport(t); m.Bytes != before.GetBytes() && before.GetBytes() > 0 {
		for s := range h.services {
			if s.tenant == t {
				s.hasten()
			}
		}
	}
}

// chargeQuota is called between rounds.
func (h *Host) chargeQuota(t *tenant, fuel, bytes int64) {
	q := &t.quota
	if q.bytes += bytes; q.told.GetMillicores() > 0 {
		q.unreportedFuel += fuel
		q.paidAt = max(q.paidAt, h.env.Now).Add(q.told.Price(timeOf(fuel)))
	}
	if fuel != 0 || bytes != 0 {
		t.touched = true
		h.env.AddToHash(machine.Mix(uint64(q.bytes), uint64(q.paidAt)))
	}
	h.tenants.mayReport(t)
}

func (ts *tenants) mayReport(t *tenant) {
	if !t.reports && t.quota.told != nil {
		i, _ := slices.BinarySearchFunc(ts.reporting, t.Rank, func(other *tenant, rank int) int { return other.Rank - rank })
		ts.reporting, t.reports = slices.Insert(ts.reporting, i, t), true
	}
}

// chargeBytes counts what a service holds in (+1) or out (-1) of its tenant's bytes.
func (h *Host) chargeBytes(s *service, sign int64) {
	if s.tenant.name != "" {
		h.chargeQuota(s.tenant, 0, sign*s.data.Bytes)
	}
}

// recountBytes follows the retirement of any group.
func (h *Host) recountBytes() {
	for _, t := range h.tenants.sorted {
		h.chargeQuota(t, 0, -t.quota.bytes)
	}
	for s := range h.services {
		if !s.deleted {
			h.chargeBytes(s, +1)
		}
	}
}

// reportQuotas ends an entry, and returns when it wants the next.
func (h *Host) reportQuotas() grid.Time {
	if owners := h.routes.Owners(); owners != h.tenants.reportingFor {
		h.tenants.reportingFor = owners
		for _, t := range h.tenants.sorted {
			h.tenants.mayReport(t)
		}
	}
	wake, now := grid.Never, h.env.Now
	h.tenants.reporting = slices.DeleteFunc(h.tenants.reporting, func(t *tenant) (done bool) {
		defer func() { t.reports = !done }()
		q, interval := &t.quota, h.limits.QuotaReport.Use()
		switch {
		case !q.worthReporting(h.routes.Owners(), interval):
			return true
		case now < q.reportAt:
		case h.desk().stalled(grid.Registry): // it would charge the CPU of its whole outage at once
			q.unreportedFuel, q.reportAt = 0, now.Add(interval)
			if !q.worthReporting(h.routes.Owners(), interval) {
				return true
			}
		default:
			use := &control.QuotaUse{Tenant: t.name, Bytes: q.bytes, CpuNanos: int64(timeOf(q.unreportedFuel))}
			h.tellRegistry(&control.Message{Kind: &control.Message_QuotaUse{QuotaUse: use}})
			q.reportedBytes, q.unreportedFuel, q.reportAt = q.bytes, 0, now.Add(interval)
			return true
		}
		wake = min(wake, q.reportAt)
		return false
	})
	return wake
}

// checkBytes judges a handler that has ended and added bytes, so one may write before it deletes.
func (t *handler) checkBytes() error {
	s, q := t.service, &t.service.tenant.quota
	grown := t.staged().Grown.Bytes
	if q.told.GetBytes() == 0 || s.phase() == awaitingBackup { // a revival brings back what was stored, and can't be called off
		return nil
	}
	over := grown - s.bytesLeft()
	if accepted := t.source != fromClients || t.message.Kind == sandbox.KindMigration; over <= 0 || accepted && !s.beyondGrace(over) {
		return nil
	}
	s.shard.env.Note("over the quota of bytes")
	return fmt.Errorf("%s: its services may store %d", grid.OverQuotaOf(s.tenant.name, "bytes"), q.told.Bytes)
}

// beyondGrace reports whether accepted work may not go so far over the tenant's quota of bytes.
func (s *service) beyondGrace(over int64) bool {
	return over > s.tenant.quota.told.Bytes/8 && s.shard.limits.QuotaGrace.Exceeded(over)
}

func (t *tenant) countKept() {
	t.kept = 0
	for i := range t.Shares {
		t.kept += t.Shares[i].Kept
	}
}

// keepsTooMuch reports whether a service with outcomes that await a retry may ask for no more. Those have come, and can't be refused.
// They hold back no handler's writes, for it takes those to end them.
func (s *service) keepsTooMuch(kept int64) bool {
	q := &s.tenant.quota
	return q.told.GetBytes() > 0 && s.beyondGrace(kept-s.bytesLeft())
}

// heldBytes is what a service stores, with the outcomes that await a retry.
func (s *service) heldBytes() int64 { return s.data.Bytes + s.retries.BodyBytes() }

// withinCPU refuses a client's call if its tenant is over its quota. What runs no handler is let in: a resend, an acknowledgement,
// a call that is to be rejected, or an order to abandon replies. A refusal would leave the client of that in doubt.
func (h *Host) withinCPU(s *service, message []byte) bool {
	debt := s.tenant.quota.paidAt.Sub(h.env.Now)
	var c grid.ClientCall
	if !h.limits.CPUBurst.Exceeded(debt) || c.Decode(message) != nil || c.Received == c.Number || s.endsUnrun(&c) {
		return true
	}
	if c.Number <= s.sessions.Ran(sessions.IDOf(&c)) {
		return true
	} else if c.Caller.Operator() && (s.beingRevived() || grid.StepsRevival(c.Method)) { // all backups wait for a revival
		return true
	}
	h.env.Note("over the quota of CPU")
	h.desk().tell(c.Gateway, &grid.Answer{
		Service: s.id, Session: c.Session, Number: c.Number, Status: grid.OverQuota, Attempt: c.Attempt, Route: h.rows[s.id].Route,
		Wait: debt - h.limits.CPUBurst.Get(),
	})
	return false
}

// overCPU reports whether a service's calls may wait for its tenant's quota, which is no fault of the group.
func (s *service) overCPU() bool {
	return s.tenant.quota.paidAt.Sub(s.shard.env.Now) > s.shard.limits.CPUBurst.Get()
}

// ByteQuota returns a tenant's quota of bytes as this group knows it, or 0. The simulation checks rejects against it.
func (h *Host) ByteQuota(name string) int64 {
	if i, found := slices.BinarySearchFunc(h.tenants.sorted, name, compareName); found {
		return h.tenants.sorted[i].quota.told.GetBytes()
	}
	return 0
}

// ChargedBytes returns how many of a tenant's bytes are charged to this group. The simulation checks their sum.
func (h *Host) ChargedBytes(name string) int64 {
	if i, found := slices.BinarySearchFunc(h.tenants.sorted, name, compareName); found {
		return h.tenants.sorted[i].quota.bytes
	}
	return 0
}
