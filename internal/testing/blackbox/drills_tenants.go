package blackbox

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/api/v1/apiv1connect"
	"meridian/internal/testing/blackbox/testservice"
)

// A tenant is a side run whose clients have a tenant's token.
type tenant struct {
	side
	title string // its name
}

// tenants gives a tenant the usual clients and operators, while replicas fail. Its services must stay private, its
// quotas must hold and cost no call, and its usage must count each call once.
func tenants(t *target) {
	name := fmt.Sprint("tenant", t.asked.Add(1))
	s := tenant{t.newSide(name + ":"), name}
	defer s.close()
	var secrets []string
	for _, name := range []string{name, "other-" + name} {
		t.insistOn("tenant", "create", name)
		secret, _ := t.insistOn("token", "create", "ann", "--tenant", name, "--role", "call")
		secrets = append(secrets, secret)
	}
	if s.http = httpClient(secrets[0]); !s.deployWitnesses(6) {
		return
	}
	s.play()
	s.openAndClose(context.WithValue(s.alive, tokenKey{}, secrets[1]))
	s.exceedBytes()
	s.exceedCPU()
	s.stop()
	if !s.readStates() || !t.holds(s.readMoves() == nil, Recovery, "the moves can't be read") {
		return
	}
	s.record.Moves = slices.DeleteFunc(s.record.Moves, func(m *apiv1.Move) bool { return !s.owns(m) })
	s.tell(Judge(s.record))
	s.countCalls()
}

// usage waits until every group has answered.
func (s tenant) usage() (usage *apiv1.TenantUsage) {
	s.holds(s.await(waitLimit, func() bool {
		resp, _ := invoke(s.alive, s.run, apiv1connect.GridClient.Usage, &apiv1.UsageRequest{Tenant: s.title, Services: true})
		if len(resp.GetTenants()) == 1 && !resp.Tenants[0].Incomplete {
			usage = resp.Tenants[0]
		}
		return usage != nil
	}), Progress, "the tenant's usage stays incomplete")
	return usage
}

// openAndClose lets another tenant call a service, and then no longer. The totals of usage must never fall meanwhile.
func (s tenant) openAndClose(stranger context.Context) {
	answer := func(address string) (a Attempt) {
		s.await(waitLimit, func() bool { a = s.try(stranger, s.rng.IntN(len(s.gateways)), address, "peek", ""); return a.isLast() })
		return a
	}
	last := s.usage()
	s.parent.amid(minorFaults, func() bool {
		opened := pick(s.rng, s.addresses)
		s.insistOn("open", opened, "--to", "other-"+s.title)
		s.holds(s.await(s.limit(tokenLimit), func() bool { return answer(opened).Result == Reply }), Access, "%s is open, and can't be called", opened)
		s.insistOn("close", opened)
		for _, address := range append([]string{opened}, s.addresses...) {
			a := answer(address)
			s.holds(a.Code == unknownAddress, Access, "%s is private, and another tenant got %+v", address, a)
		}
		now := s.usage()
		s.holds(now.GetCalls() >= last.GetCalls(), Limits, "the usage fell from %v to %v", last, now)
		last = now
		return true
	})
}

// exceedBytes fills a quota. No move or fault may then let a client store more, and reads must go on.
func (s tenant) exceedBytes() {
	const payload = 256 << 10 // far more than the ballast's churn can free
	quota, began := s.usage().GetBytes()+8*payload, s.now()
	s.insistOn("tenant", "set", s.title, "--bytes", quota)
	hoard := func() (*Call, bool) {
		c := s.confirm(pick(s.rng, s.addresses), "hoard", fmt.Sprint(payload))
		return c, c.outcome() != nil && c.outcome().Result == Reject
	}
	s.holds(s.await(s.limit(healingLimit), func() bool { _, rejected := hoard(); return rejected }), Limits, "a quota of bytes rejects nothing")
	used := s.usage().GetBytes()
	s.logf("%s:   the tenant has %d bytes, and a quota of %d", s.name, used, quota)
	s.holds(used > quota-2*payload, NoReject, "a call was rejected with %d bytes, and a quota of %d", used, quota)
	s.holds(used <= quota+int64(s.limit(time.Second)/(100*time.Millisecond))*payload, Limits, "the tenant has %d bytes, and a quota of %d", used, quota)

	s.insistOn("tenant", "set", s.title, "--bytes", used-payload)
	sleep(s.alive, s.limit(time.Second))
	s.parent.amid(minorFaults, func() bool {
		before := s.usage().GetBytes()
		c, rejected := hoard()
		s.confirm(pick(s.rng, s.addresses), "peek", "")
		return s.holds(rejected || before < used-payload, Limits, "with %d bytes and a quota of %d, more were stored: %v", before, used-payload, c) && sleep(s.alive, 5*probeGap)
	})
	s.insistOn("tenant", "set", s.title, "--bytes", 0)
	s.write(func(rec *Record) {
		rec.Quotas = append(rec.Quotas, Period{began - clockError, s.now() + s.limit(failoverLimit)})
	})
}

// exceedCPU asks for far more than a quota, with no fault.
func (s tenant) exceedCPU() {
	const quota = 0.05
	s.insistOn("tenant", "set", s.title, "--cpu", quota)
	defer s.insistOn("tenant", "set", s.title, "--cpu", 0)
	for _, address := range s.addresses {
		defer s.startLoad(load{service: address, window: 2, gap: 5 * probeGap, script: always("toil", toil)})()
	}
	named := func() (yes bool) {
		s.write(func(rec *Record) {
			yes = slices.ContainsFunc(rec.Calls, func(c *Call) bool {
				return c.Attempts[0].Code == overloaded && strings.Contains(c.Attempts[0].Body, "quota")
			})
		})
		return yes
	}
	s.holds(s.await(s.limit(healingLimit), named), Limits, "no refusal names the quota of CPU")
	began, before := s.now(), s.usage().GetCpuSeconds()
	sleep(s.alive, 3*spell)
	used := s.usage().GetCpuSeconds() - before
	allowed := quota * (s.now() - began + s.limit(failoverLimit)).Seconds()
	s.logf("%s:   the tenant used %.2f s of CPU in %v", s.name, used, s.now()-began)
	s.holds(used <= allowed, Limits, "the tenant used %.2f s of CPU, and its quota allows %.2f", used, allowed)
}

// countCalls makes calls that are resent, to services that move while replicas fail. The usage must rise by their number.
func (s tenant) countCalls() {
	before, first := s.usage().GetCalls(), len(s.record.Calls)
	for _, address := range s.addresses {
		s.startLoad(load{service: address, window: 4, gap: 5 * probeGap, script: always("carry", fmt.Sprint(testservice.BlockSize))})
	}
	s.parent.amid(minorFaults, func() bool {
		s.order(s.rng, fmt.Sprint("count-", s.asked.Add(1)))
		return sleep(s.alive, 200*time.Millisecond)
	})
	s.stop()
	counted, made := s.usage().GetCalls()-before, len(s.record.Calls)-first
	s.holds(counted == uint64(made), Limits, "%d calls were made, and the usage counts %d", made, counted)
}
