package host

import (
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/storage/store"
)

const reasonQuotaWait = "the call is about to expire, and its tenant is over its quota of cpu"

// outwaitedQuota reports whether a client's call is to be rejected. The calls behind it would expire while it was paid for, and
// their clients could not tell whether those had run.
func (s *service) outwaitedQuota(stamp grid.Time) bool {
	return s.overCPU() && s.shard.env.Wall().Sub(stamp) > grid.OutcomeTTL-3*s.tenant.quota.told.Price(timeOf(sandbox.MaxFuel))-3*time.Second
}

// endsUnrun reports whether a client's call would get no handler if its turn came now.
func (s *service) endsUnrun(c *grid.ClientCall) bool {
	return s.shard.hasPassed(c.Deadline) || s.outwaitedQuota(c.FirstSent) || string(c.Method) == grid.MethodAbandon
}

// sitsOutForQuota is waitsForQuota, unless the next client's call runs no handler.
func (s *service) sitsOutForQuota() bool { return s.waitsForQuota() && !s.nextClientEndsUnrun() }

func (s *service) nextClientEndsUnrun() bool {
	var c grid.ClientCall
	return s.mail.Clients.Len() > 0 && c.Decode(s.mail.Clients.At(0)) == nil && s.endsUnrun(&c)
}

// waitsForQuota reports whether the work that a tenant has had accepted, such as timers, is by itself more than its quota of CPU.
func (s *service) waitsForQuota() bool {
	debt := s.tenant.quota.paidAt.Sub(s.shard.env.Now)
	if s.looksUp && s.rerunIsDue() { // it needn't wait for its own undone run to be paid, nor for those that other shards began beside it
		debt -= s.tenant.quota.told.Price(store.Parts * timeOf(sandbox.MaxFuel))
	}
	return debt > 0 && s.shard.limits.CPUBurst.Exceeded(debt/2) && !s.deleted && !s.beingRevived()
}

// quotaWaitEnds returns when waitsForQuota ends, unless the tenant is charged more. Clients' calls are looked at sooner.
func (s *service) quotaWaitEnds() grid.Time {
	if s.beingRevived() {
		return 0
	}
	end := s.tenant.quota.paidAt.Add(-2 * s.shard.limits.CPUBurst.Get())
	if s.mail.Clients.Len() > 0 {
		return min(end, nextSecond(s.shard.env.Now))
	}
	return end
}

func nextSecond(t grid.Time) grid.Time {
	return (t/grid.Time(time.Second) + 1) * grid.Time(time.Second)
}

// hastenUnrun looks once a second for calls that need no handler, behind others that wait for a quota. It returns when it wants the next entry.
func (h *Host) hastenUnrun() grid.Time {
	wake := grid.Never
	if h.env.Now < nextSecond(h.env.Before) {
		return wake
	}
	for _, w := range h.shards {
		for s := range w.turns.Listed.All {
			if s.mail.Clients.Len() > 1 && s.overCPU() && s.hastenUnrun() {
				wake = h.env.Now
			}
		}
	}
	return wake
}

// hastenUnrun puts those calls first, and reports whether it has moved any. None passes one of its own session.
func (s *service) hastenUnrun() (moved bool) {
	q, passed := &s.mail.Clients, map[grid.SessionID]bool{}
	var first, rest [][]byte
	before := s.lookup
	for i := range q.Len() {
		var c grid.ClientCall
		if c.Decode(q.At(i)) != nil || passed[c.Session] || !s.endsUnrun(&c) {
			rest, passed[c.Session] = append(rest, q.At(i)), true
			continue
		}
		first, moved = append(first, q.At(i)), len(rest) > 0
		s.shard.host.keepMigrationBehind(s, i)
		if i >= before.ahead {
			s.lookup.putAhead(i < before.ahead+before.first[fromClients])
		}
	}
	q.Reorder(append(first, rest...))
	return moved
}
