package egress

import (
	"slices"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
)

// A tenant is what a Sender keeps of one. The services that have none share the one with no name.
type tenant struct {
	name    string
	active  bool // it is in Sender.active
	starved bool // it is in Sender.starved
	usedAt  time.Duration

	rules       *rules        // nil until the registry has given them
	checkedAt   time.Duration // when that was last asked, or found silent
	silentSince time.Duration // it has given no answer since this question, or never
	asking      bool
	unvetted    []*job // those that came after that question

	hosts   map[string]*host
	waiting []*host // those with queued jobs, in the order of their turns
	bytes   int
	flights int

	responseBytes int
	windowBytes   int
	large         []*job // whose reports wait for the window
}

// A host is one that a tenant has requests for.
type host struct {
	queue   []*job // and some that have since ended
	bytes   int
	flights int
}

func (h *host) chargedBytes() int {
	if h == nil {
		return 0
	}
	return h.bytes
}

// tenant returns one that has just made a request. The ticks then keep its rules fresh.
func (s *Sender) tenant(name string) *tenant {
	t := s.tenants[name]
	if t == nil {
		t = &tenant{name: name, hosts: map[string]*host{}, silentSince: never}
		s.tenants[name] = t
	}
	if t.usedAt = s.now; !t.active {
		t.active, s.active = true, append(s.active, t)
	}
	return t
}

func (t *tenant) host(name string) *host {
	h := t.hosts[name]
	if h == nil {
		h = new(host)
		t.hosts[name] = h
	}
	return h
}

// tendTenant is a tenant's part of a tick, and reports whether it has become idle. Its rules are then kept, in case the registry is down when it wakes.
func (s *Sender) tendTenant(t *tenant) (idle bool) {
	for name, h := range t.hosts {
		if h.bytes == 0 {
			delete(t.hosts, name)
		}
	}
	if t.bytes == 0 && !t.asking && s.limits.RulesIdle.Reached(s.now-t.usedAt) {
		if t.active = false; t.rules == nil || len(t.rules.hosts) == 0 {
			delete(s.tenants, t.name)
		}
		return true
	}
	if len(t.unvetted) > 0 || s.limits.RulesAge.Reached(2*(s.now-t.checkedAt)) {
		s.askForRules(t)
	}
	return false
}

// vet queues a new job at once if recent rules let it through. Otherwise it waits for the registry: an operator may just have allowed its host.
func (s *Sender) vet(j *job) {
	t := j.tenant
	j.address = j.origin.address
	if s.enter(j, vetting); t.rules != nil && !s.limits.RulesAge.Exceeded(s.now-t.checkedAt) && t.rules.judge(&j.Attempt) == (ruling{}) {
		s.queue(j)
		return
	}
	t.unvetted = append(t.unvetted, j)
	s.askForRules(t)
}

func (s *Sender) askForRules(t *tenant) {
	if t.asking {
		return
	}
	query, jobs, askedAt := &request.EgressQuery{Tenant: t.name}, t.unvetted, s.now
	if t.asking, t.unvetted = true, nil; t.rules != nil {
		query.Known = t.rules.version
	}
	q := (&request.Query{Kind: &request.Query_EgressPolicy{EgressPolicy: query}}).Question()
	q.Confirmed = len(jobs) > 0 || t.rules == nil // only these cost the registry an entry
	s.cfg.Router.Ask(grid.Registry, q, s.limits.RulesAge.Get(), func(report *control.Report, _ error) {
		s.do(func() { s.takeRules(t, report, askedAt, jobs) })
	})
}

// takeRules takes the registry's answer, or nil, for the jobs that came before the question.
func (s *Sender) takeRules(t *tenant, report *control.Report, askedAt time.Duration, jobs []*job) {
	policy := new(request.EgressPolicy)
	_, err := request.Decode(report.GetRegistry(), policy)
	answered := err == nil && policy.Version != 0
	if t.asking = false; answered {
		t.checkedAt, t.silentSince = askedAt, never
	} else if t.silentSince = min(t.silentSince, askedAt); s.limits.RulesAge.Reached(s.now - t.silentSince) {
		t.checkedAt = s.now
	}
	if answered && policy.Rules != nil && (t.rules == nil || policy.Version > t.rules.version) {
		t.rules = newRules(policy, s.cfg.Sealer)
	}
	jobs = slices.DeleteFunc(jobs, func(j *job) bool { return j.state != vetting })
	if t.rules == nil || t.checkedAt < askedAt { // the next tick asks again
		t.unvetted = append(jobs, t.unvetted...)
		return
	}
	for _, j := range jobs {
		if s.obeyRules(j) {
			s.queue(j)
		}
	}
	jobs, t.unvetted, t.asking = t.unvetted, nil, true // so that one question speaks for all that have come meanwhile
	for _, j := range jobs {
		if j.state == vetting {
			s.vet(j)
		}
	}
	if t.asking = false; answered && len(t.unvetted) > 0 {
		s.askForRules(t)
	}
}

const never = time.Duration(1<<63 - 1)

func (s *Sender) queue(j *job) {
	t, h := j.tenant, j.host
	s.enter(j, queued)
	if h.queue = append(h.queue, j); len(h.queue) == 1 {
		t.waiting = append(t.waiting, h)
	}
	if !t.starved {
		t.starved, s.starved = true, append(s.starved, t)
	}
}

// takeTurns begins requests while there are flights: one of each tenant in turn, and within a tenant one for each host.
func (s *Sender) takeTurns() {
	for passed := 0; passed < len(s.starved); {
		t := s.starved[0]
		if passed++; s.beginNext(t) {
			passed = 0
		}
		if s.starved, t.starved = s.starved[1:], len(t.waiting) > 0; t.starved {
			s.starved = append(s.starved, t)
		} else {
			passed = 0
		}
	}
}

// beginNext reports whether it has taken a job from one of the tenant's queues.
func (s *Sender) beginNext(t *tenant) bool {
	if t.rules.quota > 0 && t.flights >= t.rules.quota || s.limits.ResponseBytes.Reached(t.responseBytes) {
		return false
	}
	pool := admission.Pool{Size: s.limits.Flights.Get(), Reserve: s.limits.ReserveFlights.Get(), Used: s.flights}
	for i, h := range t.waiting {
		// A tenant's first request to a host is let in beyond its share, so that hosts which hang can't keep it from the others.
		if !pool.Admits(t.flights+h.flights, 1) && h.flights > 0 {
			s.limits.Flights.Use()
			s.limits.ReserveFlights.Use()
			continue
		}
		j := h.queue[0]
		h.queue[0], h.queue = nil, h.queue[1:]
		if t.waiting = slices.Delete(t.waiting, i, i+1); len(h.queue) > 0 {
			t.waiting = append(t.waiting, h)
		}
		if j.state == queued {
			s.begin(j)
		}
		return true
	}
	return false
}
