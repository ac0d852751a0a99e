package router

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

// An admitter finds out which groups are overloaded, for each tenant apart.
//
// The gateway is the one place that sees a whole backlog: the calls that it holds, those in their service's mailbox, and those
// whose handlers have called a service with a backlog. Each counts toward the group in which it waits, which for the last kind need
// not be its own. A call that waits for anything else, such as a deferred reply or a callee that is down, counts toward none.
//
// That a group is overloaded refuses no call by itself. A call is refused if it would then wait long at a service of that group.
// The group's turns are fair, by tenant and then by service, so only services that ask for more than their share have such waits.
type admitter struct {
	limits    *limits.Router
	tenants   map[string]*tenant
	watched   []*groupQueue // all that are not calm
	sampledAt time.Duration
	relief    relief
	strains   strains

	overloaded atomic.Pointer[map[grid.GroupID]float64] // for other goroutines
}

// A tenant is the calls to one tenant's services. Those that have none count as one tenant.
type tenant struct {
	name    string
	traffic admission.Traffic
	refused int // calls, in this interval
	queues  []*groupQueue
	avoid   grid.GroupSet // the groups that are overloaded

	floodsUntil time.Duration // see noteOnwardWait
}

// A groupQueue is those of a tenant's calls that wait for one group.
type groupQueue struct {
	tenant     *tenant
	group      grid.GroupID
	controller admission.Controller
	overloads  int // how many have begun
	cap        admission.Cap
	refusal    Outcome          // of a call that leads to it
	sample     admission.Sample // Waiting is always up to date; the rest is of the interval so far
	refusedAt  time.Duration    // the end of the last interval that had a refusal, or 0
	drainedAt  time.Duration    // when the calls that the last handler has sent there should have begun
	overdue    bool             // see markOverdue
	watched    bool
}

func (q *groupQueue) overloaded() bool {
	return q != nil && q.controller.State() == admission.Overloaded
}

func (a *admitter) tenant(name string) *tenant {
	t := a.tenants[name]
	if t == nil {
		t = &tenant{name: name}
		a.tenants[name] = t
	}
	return t
}

func (t *tenant) queue(group grid.GroupID) *groupQueue {
	for _, q := range t.queues {
		if q.group == group {
			return q
		}
	}
	t.queues = append(t.queues, &groupQueue{tenant: t, group: group})
	return t.queues[len(t.queues)-1]
}

// A ticket is a call's place in the admitter's counts.
type ticket struct {
	tenant *tenant
	queue  *groupQueue
	kind   uint8       // see kindOf
	capped *groupQueue // to which it is expected to lead
}

// kindOf sorts calls by their method.
func kindOf(method []byte) uint8 { return uint8(xxh3.Hash(method) % admission.Kinds) }

// capBy counts a call under a queue's cap, or with nil under none.
func (t *ticket) capBy(q *groupQueue) {
	if t.capped != nil {
		t.capped.cap.Open--
	}
	if t.capped = q; q != nil {
		q.cap.Open++
	}
}

// waitIn moves a call to a queue, or with nil to none.
func (t *ticket) waitIn(q *groupQueue) {
	if t.queue != nil {
		t.queue.sample.Waiting--
	}
	if t.queue = q; q == nil {
		return
	}
	if q.sample.Waiting++; t.tenant == nil {
		t.tenant = q.tenant
		t.tenant.traffic.Of[t.kind].Admitted++
	}
}

// end takes whether the call has run, and whether it has waited in its queue as one that its handler had led there.
func (t *ticket) end(ran, onward bool) {
	if ran && t.capped != nil {
		t.capped.cap.Served++
	} else if ran && onward && t.queue.overloaded() {
		t.queue.cap.Served++
	}
	t.capBy(nil)
	switch t.waitIn(nil); {
	case t.tenant == nil:
	case ran:
		t.tenant.traffic.Of[t.kind].Ended++
	default:
		t.tenant.traffic.Of[t.kind].Admitted--
	}
}

// noteDelay takes how long some call is expected to wait in a queue.
func (a *admitter) noteDelay(q *groupQueue, kind uint8, delay time.Duration) {
	if a.limits.DelayTarget.Exceeded(delay) {
		q.sample.Delay = max(q.sample.Delay, delay)
		q.sample.Waits[kind] += delay.Seconds()
		a.relief.noteLongWait(q.group)
		a.watch(q)
	}
}

func (a *admitter) noteRefusal(q *groupQueue) {
	q.sample.Refused = true
	q.tenant.refused++
	a.watch(q)
}

func (a *admitter) watch(q *groupQueue) {
	if !q.watched {
		q.watched, a.watched = true, append(a.watched, q)
	}
}

func (a *admitter) policy() *admission.Policy {
	l := a.limits
	return &admission.Policy{
		Target: l.DelayTarget.Get(), Tolerance: l.DelayTolerance.Use(), Rises: l.OverloadRises.Use(), LeastRise: l.LeastRise.Use(),
		Standing: l.StandingWait.Use(), Patience: l.SlowSpell.Use(), WarmUp: l.WarmUp.Use(), Linger: l.OverloadLinger.Use(), Memory: l.OverloadMemory.Use(),
	}
}

// warn takes word that a tenant has overloaded some group. Calls fan out, so the same load may be filling any of its queues.
func (a *admitter) warn(now time.Duration, name string) {
	if t := a.tenants[name]; t != nil {
		for _, q := range t.queues {
			q.controller.Warn(now, a.policy())
		}
	}
}

// flooding returns the tenants that overload some group.
func (a *admitter) flooding() (names []string) {
	for _, q := range a.watched {
		if q.overloaded() && !slices.Contains(names, q.tenant.name) {
			names = append(names, q.tenant.name)
		}
	}
	return names
}

// noteFlood takes word that a tenant still overloads some group, from this gateway or another.
func (a *admitter) noteFlood(now time.Duration, name string) {
	if t := a.tenants[name]; t != nil {
		t.floodsUntil = now + a.limits.OverloadMemory.Get()
	}
}

// declare makes a queue overloaded at once, for a flood that is known already.
func (a *admitter) declare(q *groupQueue, now time.Duration) {
	if !q.overloaded() {
		q.controller.Declare(now)
		q.tenant.avoid.Add(q.group)
		a.beginOverload(q)
		a.watch(q)
	}
}

func (a *admitter) beginOverload(q *groupQueue) {
	load := q.tenant.traffic.Load()
	q.overloads++
	q.cap.Begin(min(q.sample.Waiting, load.EndsIn(a.limits.DelayTolerance.Get()/2)))
}

// sample ends an interval. It returns the tenants that have begun to overload a group.
func (a *admitter) sample(now time.Duration) (began []string) {
	part := min(1, float64(a.limits.DelayTarget.Get())/float64(now-a.sampledAt))
	a.sampledAt = now
	a.forgetStrains(now)
	for _, t := range a.tenants {
		t.traffic.Measure(now)
	}
	if len(a.watched) == 0 {
		return nil
	}
	for _, q := range a.watched {
		q.tenant.avoid = 0
	}
	overloaded := map[grid.GroupID]float64{}
	a.watched = slices.DeleteFunc(a.watched, func(q *groupQueue) bool {
		s, was := q.sample, q.overloaded()
		s.Load = q.tenant.traffic.Load()
		s.TurnedAway = q.tenant.refused
		if s.Waiting > 0 && s.Delay == 0 { // most intervals bring no news of a queue of slow calls
			s.Delay = max(0, q.drainedAt-now)
		}
		s.Spared = a.spares(q, now, s.Delay)
		if q.sample = (admission.Sample{Waiting: s.Waiting}); s.Refused {
			q.refusedAt = now
		}
		if q.controller.Observe(now, s, a.policy()); !q.overloaded() && a.outlasts(q.group, s.Delay) {
			q.controller.Declare(now)
		}
		if q.overloaded() {
			q.cap.Adjust(part)
			if q.tenant.avoid.Add(q.group); !was {
				a.beginOverload(q)
				if !slices.Contains(began, q.tenant.name) {
					began = append(began, q.tenant.name)
				}
				a.warn(now, q.tenant.name)
			}
		}
		refuses := q.overloaded() || q.refusedAt != 0 && now-q.refusedAt < a.limits.OverloadLinger.Get()
		if refuses {
			overloaded[q.group] = max(overloaded[q.group], q.cap.Excess())
		}
		q.watched = refuses || q.controller.State() != admission.Calm
		return !q.watched
	})
	for _, t := range a.tenants {
		t.refused = 0
	}
	a.overloaded.Store(&overloaded)
	return began
}
