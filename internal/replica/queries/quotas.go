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
type quotas struct {
	cfg        *Config
	lane       world.Lane
	unreported map[string]int64 // fuel, by tenant
}

// wait returns for how long a service's queries are refused, if they are.
func (qs *quotas) wait(s *readonly.Subject, steady grid.Time) time.Duration {
	if s.Quota.GetMillicores() == 0 {
		return 0
	}
	pending := s.Quota.Price(timeOf(qs.unreported[s.Quota.Tenant] * int64(qs.cfg.Replicas)))
	return max(0, max(0, s.PaidAt.Sub(steady))+pending-qs.cfg.Limits.Host.CPUBurst.Get()/2)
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
