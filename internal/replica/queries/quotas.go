package queries

import (
	"maps"
	"slices"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/readonly"
)

// quotas counts queries toward their tenants' quotas of CPU. A replica reports their fuel to its leader, who logs it. Until then
// it takes each of its peers to have used as much. Queries are refused at half of the debt at which calls are, so they go first.
//
// Calls alone can keep the debt above that for good, and their events must still be heard. So reads of topics have a reserve: a part of
// the quota, which they may use whatever the debt. They are charged for it as usual.
type quotas struct {
	cfg           *Config
	lane          world.Lane
	unreported    map[string]int64     // fuel, by tenant
	reservePaidAt map[string]grid.Time // by tenant, in steady time
}

// reserveShare is the part of a quota that is the reserve: one in this many. Each replica has an equal part of that.
const reserveShare = 4

// wait returns for how long a service's queries are refused, if they are.
func (qs *quotas) wait(s *readonly.Subject, steady grid.Time) time.Duration {
	if s.Quota.GetMillicores() == 0 {
		return 0
	}
	pending := s.Quota.Price(timeOf(qs.unreported[s.Quota.Tenant] * int64(qs.cfg.Replicas)))
	return max(0, max(0, s.PaidAt.Sub(steady))+pending-qs.cfg.Limits.Host.CPUBurst.Get()/2)
}

// waitForReserve returns for how long a tenant's reserve is used up, if it is.
func (qs *quotas) waitForReserve(s *readonly.Subject, steady grid.Time) time.Duration {
	return max(0, max(steady, qs.reservePaidAt[s.Quota.Tenant]).Sub(steady)-qs.cfg.Limits.Host.CPUBurst.Get()/2)
}

func (qs *quotas) useReserve(s *readonly.Subject, steady grid.Time, fuel int64) {
	paidAt, known := qs.reservePaidAt[s.Quota.Tenant]
	if !known {
		maps.DeleteFunc(qs.reservePaidAt, func(_ string, at grid.Time) bool { return at <= steady })
	}
	qs.reservePaidAt[s.Quota.Tenant] = max(paidAt, steady).Add(s.Quota.Price(timeOf(fuel * int64(qs.cfg.Replicas) * reserveShare)))
}

func (qs *quotas) charge(s *readonly.Subject, fuel int64) {
	if s.Quota.GetMillicores() == 0 {
		return
	}
	if qs.unreported == nil {
		qs.unreported = map[string]int64{}
		qs.lane.After(qs.cfg.Limits.Host.QuotaReport.Get()/2, qs.report)
	}
	qs.unreported[s.Quota.Tenant] += fuel
}

func (qs *quotas) report() {
	for _, tenant := range slices.Sorted(maps.Keys(qs.unreported)) {
		qs.cfg.Used(tenant, qs.unreported[tenant])
	}
	qs.unreported = nil
}
