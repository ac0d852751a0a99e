package control

import (
	"slices"
	"time"
)

// Admits reports whether a tenant's tokens and services may call the service. A nil Access admits those that have no tenant.
func (a *Access) Admits(tenant []byte) bool {
	return a.GetTenant() == string(tenant) || a.opensTo(tenant)
}

func (a *Access) opensTo(tenant []byte) bool {
	return a.GetOpenToAll() || slices.Contains(a.GetOpenTo(), string(tenant))
}

// NeverOpened reports whether the service has always been private.
func (a *Access) NeverOpened() bool {
	return !a.GetOpenToAll() && len(a.GetOpenTo()) == 0 && !a.GetWasOpen()
}

// Price returns how long a tenant's quota takes to pay for so much CPU time. With no quota that is no time.
func (q *Quota) Price(cpu time.Duration) time.Duration {
	if q.GetMillicores() <= 0 {
		return 0
	}
	return min(max(cpu, 0), time.Hour) * 1000 / time.Duration(q.Millicores)
}
