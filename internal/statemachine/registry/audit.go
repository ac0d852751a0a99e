package registry

import (
	"fmt"
	"slices"

	apiv1 "meridian/api/v1"
	"meridian/internal/statemachine/registry/record"
	"meridian/internal/statemachine/registry/request"
)

const (
	defaultAuditLimit = 100
	maxAuditLimit     = 10_000
)

// audit records a change, who asked for it, and the order that it started, if any.
func (r *Registry) audit(c *request.Command, order uint64, action, format string, args ...any) {
	if last := r.state.LastAudit; last > 0 && len(r.state.AuditRecords) == 0 { // a trail from before there were accounts
		r.state.AuditRecords = []*record.Queue{{Last: last, Records: min(last, r.limits.MaxAuditRecords.Get())}}
	}
	r.state.LastAudit++
	number := r.state.LastAudit
	trail := record.Ring{Store: r.records, Space: record.AuditKeys, Queues: &r.state.AuditRecords, MaxRecords: &r.limits.MaxAuditRecords, StaleAfter: &r.limits.StaleAfter}
	trail.Add(c.Account(), auditTopic(c, action), record.Key(record.AuditKeys, number), &apiv1.AuditRecord{
		Number: number, At: r.now(), Subject: c.Subject, Tenant: c.Tenant, Token: c.Token, Order: order,
		Action: action, Detail: fmt.Sprintf("%.1000s", fmt.Sprintf(format, args...)),
	}, r.state.Clock)
}

// auditTopic keeps a thief of a tenant's token from burying an export or a deletion under other requests. Operators'
// records just go oldest first.
func auditTopic(c *request.Command, action string) string {
	if c.Account() == "" || action == "" {
		return "any"
	}
	return action
}

// listAudit reads ever longer stretches of numbers, since the store scans only forward and most of a stretch may be forgotten.
func (r *Registry) listAudit(q *apiv1.AuditRequest) *apiv1.AuditResponse {
	end, limit := r.state.LastAudit+1, defaultAuditLimit
	if q.Before != 0 {
		end = min(end, q.Before)
	}
	if q.Limit != 0 {
		limit = min(int(q.Limit), maxAuditLimit)
	}
	var newest []*apiv1.AuditRecord
	for stretch := uint64(limit); end > 0 && len(newest) < limit; stretch *= 2 {
		from, found := end-min(end, stretch), len(newest)
		for stored := range record.Each[apiv1.AuditRecord](r.records, record.Key(record.AuditKeys), record.Key(record.AuditKeys, from)) {
			if stored.Number >= end {
				break
			}
			newest = append(newest, stored)
		}
		slices.Reverse(newest[found:])
		end = from
	}
	return &apiv1.AuditResponse{Records: newest[:min(len(newest), limit)]}
}
