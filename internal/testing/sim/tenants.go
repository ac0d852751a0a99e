package sim

import (
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

const (
	meteredTenant = "acme" // has quotas
	ampleBytes    = 1 << 30
	quotaLowered  = "quota of bytes lowered"
)

var loweredQuotas = []int64{1, 10 << 10, 100 << 10}

// foundTenants has the services of a run dealt out to two tenants, and to none. Their quotas are such that the groups report
// on them, and that a burst of calls may be refused for CPU.
func (s *simulation) foundTenants() {
	s.createTenant(meteredTenant, &apiv1.Quotas{Bytes: new(int64(ampleBytes)), Cpu: new(0.2)})
	s.createTenant("zeta", nil)
	s.operator.prefixes = []string{"", meteredTenant + ":", "zeta:"}
}

func (s *simulation) createTenant(name string, quotas *apiv1.Quotas) {
	create := &request.Command_CreateTenant{CreateTenant: &apiv1.CreateTenantRequest{Name: name, Quotas: quotas}}
	s.command(&request.Command{Key: s.operator.key(), Kind: create}, nil, s.must("a tenant"))
	s.await(waitLimit, s.operator.pending)
}

// squeezeQuota gives the metered tenant few bytes, for a while.
func (s *simulation) squeezeQuota() {
	s.count(quotaLowered)
	s.setByteQuota(pick(s.Rand, loweredQuotas...), func() {
		s.later(s.Between(time.Millisecond, 3*time.Second), func() { s.setByteQuota(ampleBytes, func() {}) })
	})
}

func (s *simulation) setByteQuota(bytes int64, done func()) {
	set := &request.Command_SetTenant{SetTenant: &apiv1.SetTenantRequest{Name: meteredTenant, Quotas: &apiv1.Quotas{Bytes: &bytes}}}
	s.command(&request.Command{Kind: set}, nil, func(err error) {
		if s.must("a quota")(err); err != nil {
			s.later(s.shared.Registry.TickEvery.Get(), func() { s.setByteQuota(bytes, done) })
		} else {
			done()
		}
	})
}

// A quotaHistory says which calls can have met a lowered quota of bytes. Its clock is the number of entries that groups have
// committed under such a quota, and a restored grid continues it.
type quotaHistory struct {
	now       int
	lastUnder map[int64]int  // for each lowered quota, when a group last had it
	sent      map[callID]int // clients' calls
	written   map[lineID]int // the lines of diaries, which include services' calls
}

func newQuotaHistory() *quotaHistory {
	return &quotaHistory{lastUnder: map[int64]int{}, sent: map[callID]int{}, written: map[lineID]int{}}
}

// noteEntry takes the quotas that a group had before and after a committed entry.
func (q *quotaHistory) noteEntry(before, after int64) {
	next := q.now + 1
	for _, bytes := range [...]int64{before, after} {
		if slices.Contains(loweredQuotas, bytes) {
			q.now, q.lastUnder[bytes] = next, next
		}
	}
}

// noteLinesUpTo takes the last line that a handler has written.
func (q *quotaHistory) noteLinesUpTo(id lineID) {
	for ; id.line > 0; id.line-- {
		if _, known := q.written[id]; known {
			return
		}
		q.written[id] = q.now
	}
}

// loweredQuotaIn returns the lowered quota that a service's error names, or 0 if there is none or it isn't that service's tenant's.
func loweredQuotaIn(address, reason string) int64 {
	for _, bytes := range loweredQuotas {
		words := fmt.Sprintf("%s: its services may store %d", grid.OverQuotaOf(meteredTenant, "bytes"), bytes)
		if grid.Prefix(address) == meteredTenant && strings.HasSuffix(reason, words) {
			return bytes
		}
	}
	return 0
}

// excuses reports whether a call was rejected for a lowered quota that some group had after the call was sent.
func (q *quotaHistory) excuses(o *outcome) bool {
	sent := q.sent[o.callID]
	if o.line != 0 {
		sent = q.written[lineID{o.caller, o.line}]
	}
	return sent < q.lastUnder[loweredQuotaIn(o.callee.address, string(o.body))]
}

// newAddress returns that of the next service.
func (o *operator) newAddress() string {
	o.created++
	if len(o.prefixes) == 0 {
		return fmt.Sprint("s", o.created)
	}
	return fmt.Sprint(o.prefixes[o.created%len(o.prefixes)], "s", o.created)
}

// enrol adds new services to s.services. Any of those may call any other, so among several tenants each is opened first.
func (s *simulation) enrol(services []*service) {
	if len(s.operator.prefixes) < 2 {
		s.services = append(s.services, services...)
		return
	}
	for _, c := range services {
		s.setAudience(c, &apiv1.Audience{All: true}, func() { s.services = append(s.services, c) })
	}
}

func (s *simulation) setAudience(c *service, audience *apiv1.Audience, done func()) {
	set := &request.Command_SetAudience{SetAudience: &apiv1.SetAudienceRequest{Address: c.address, Audience: audience}}
	s.command(&request.Command{Kind: set}, nil, func(err error) {
		if s.must("an audience")(err); err != nil {
			s.later(s.shared.Registry.TickEvery.Get(), func() { s.setAudience(c, audience, done) })
		} else {
			done()
		}
	})
}

// caller is a client of the service's own tenant.
func (c *service) caller() grid.Caller {
	if tenant := grid.Prefix(c.address); tenant != "" {
		return grid.NewCaller(tenant, "client", false)
	}
	return nil
}

// miscountedUsage is for a grid at rest. Whatever has moved, each tenant must be charged just the bytes that its services hold,
// and each of those must have counted the calls in its diary.
func (s *simulation) miscountedUsage() string {
	for _, prefix := range s.operator.prefixes {
		tenant, calls, excess := grid.Prefix(prefix), map[string]uint64{}, int64(0)
		if tenant == "" {
			continue
		}
		for _, g := range s.groups {
			leader := g.leader()
			if leader == nil || leader.replica.Holdings().Host == nil {
				return fmt.Sprintf("group %v has no leader", g.id)
			}
			h := leader.replica.Holdings().Host
			excess += h.ChargedBytes(tenant)
			for _, part := range h.Answer(&control.Question{Kind: &control.Question_Usage{Usage: &control.UsageQuestion{Tenant: tenant}}}).Usage {
				for _, u := range part.Services {
					calls[u.Address], excess = calls[u.Address]+u.Calls, excess-u.Bytes
				}
			}
		}
		if excess != 0 {
			return fmt.Sprintf("%s is charged %d bytes more than it holds", tenant, excess)
		}
		for _, c := range s.services {
			if grid.Prefix(c.address) == tenant && !c.doomed && calls[c.address] < c.callsRun() {
				return fmt.Sprintf("%s has counted %d calls, and run %d", c.address, calls[c.address], c.callsRun())
			}
		}
	}
	return ""
}

func (c *service) callsRun() (calls uint64) {
	for _, line := range c.diary {
		if line.Deed == testservice.Ran {
			calls++
		}
	}
	return calls
}
