package router

import (
	"cmp"
	"fmt"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A call is refused at the tail of its service's queue, if it would not begin in time for its caller, or if it would be held while
// its group is overloaded (admitter.go). A service with no window is refused no call here, and neither is one whose group is down: how
// fast it will be served then is not known. A call that would only wait at some other service is refused by its group (host/admit.go).

// turnAway decides whether a new call is refused, and if so says how.
func (r *Router) turnAway(id flowID, f *flow, in *Call) (o Outcome, refused bool) {
	s := id.service
	if !s.window.Limited() && r.holes.none() || in.Received == in.Number {
		return o, false
	}
	hole := r.holes.find(id)
	if hole != 0 && (in.Number == hole || in.Received >= hole) {
		r.holes.remove(id)
		hole = 0
	}
	if f != nil && f.highest.number > in.Number {
		return o, false // calls that have been accepted wait for this one
	}
	behindHole := hole != 0 && in.Number > hole
	if excess, overloaded := r.overloaded(s, in); overloaded {
		if !behindHole {
			r.holes.leave(id, in.Number)
		}
		return r.refusal(s, outcome.Overloaded, excess), true
	}
	return Outcome{Code: outcome.Gap}, behindHole
}

// overloaded reports whether a new call would wait too long, and by about how much.
func (r *Router) overloaded(s *service, in *Call) (excess time.Duration, overloaded bool) {
	if !s.window.Limited() || r.down(s.group) {
		return 0, false
	}
	left := max(in.Timeout, in.Patience)
	// One that comes after its deadline needs no handler, only its record or a reject, and no wait is too long for that.
	if now := r.wall.Now(); in.Deadline != 0 && in.Deadline >= now {
		left = min(left, in.Deadline.Sub(now))
	}
	wait := r.expectedWait(s, s.backlog())
	if r.admitter.noteDelay(s.groupQueue, wait); s.groupQueue.overloaded() || s.shedding {
		held := r.expectedWait(s, len(s.held))
		unmeasured := s.shedding && len(s.held) > 0 && r.now-s.queue.Since < r.limits.DelayTarget.Get()
		if s.shedding = unmeasured || r.limits.DelayTarget.Exceeded(held); s.shedding {
			return held, true
		}
	}
	// The other half is for the estimate's error, and for the call itself.
	return wait - min(left/2, r.limits.StandingWait.Get()), wait > left/2
}

// expectedWait is that behind so many of the calls to a service that has a window, by its rate since its group last came back.
func (r *Router) expectedWait(s *service, calls int) time.Duration {
	if s.queue.Since < s.group.backAt {
		s.queue.Begin(r.now)
	}
	return s.queue.Wait(r.now, calls)
}

// trim refuses the newest of a service's held calls, if they were let in before its rate was known and have no chance.
func (r *Router) trim(s *service) {
	if !s.window.Limited() || r.now-s.answeredAt > r.limits.QueueTarget.Get() {
		return
	}
	for c := s.calls.last; c != nil && c.state == held && !c.mayRun() && !c.ack && c == c.flow.highest; c = s.calls.last {
		excess := r.expectedWait(s, s.backlog()) - c.timeLeft(r.now)
		if excess <= 0 {
			return
		}
		r.refuseHeld(c, excess)
	}
}

// refuseHeld ends a call that can't run, and for which no later number waits.
func (r *Router) refuseHeld(c *call, retryAfter time.Duration) {
	r.holes.leave(c.flowID, c.number)
	r.finish(c, r.refusal(c.service, outcome.Overloaded, retryAfter))
}

// refuseOnward takes the answer grid.Overloaded.
func (r *Router) refuseOnward(c *call, at grid.GroupID) {
	s := c.service
	q := s.groupQueue.tenant.queue(at)
	if r.admitter.noteRefusal(q); s.ledTo != q {
		after := r.limits.QueueTarget.Get()
		detail := fmt.Appendf(nil, "the call leads to a service in group %d that has more calls than it can take in time: try again in %v", at, after)
		s.ledTo, s.refusedByGroup = q, Outcome{Code: outcome.Overloaded, RetryAfter: after, Body: detail, TurnedAway: true}
	}
	r.holes.leave(c.flowID, c.number)
	r.refuse(c, outcome.Overloaded)
}

// maxRenumbered is how many of the calls behind one that its group has refused get gap, so that their client sends them
// again. That takes a round trip for each refusal, so a busy session would fall ever further behind if all did.
const maxRenumbered = 1

// takeEarlyGap takes the gap of an attempt that was to avoid some groups, and so has not waited for the lower number.
func (r *Router) takeEarlyGap(c *call) {
	switch hole := r.holes.find(c.flowID); {
	case hole == 0 || hole > c.number:
		if c.awaitsLower = true; c.state != closing {
			c.service.setState(c, held)
		}
	case c.flow.highest.number-c.number >= maxRenumbered && c.service.ledTo != nil:
		r.refuse(c, outcome.Overloaded)
	default:
		r.refuse(c, outcome.Gap)
	}
}

// sampleQueues has the admitter judge the groups, and warns the other gateways of each overload that it finds.
func (r *Router) sampleQueues() {
	silent := func(id grid.GroupID) bool {
		g := r.groups[id]
		return g != nil && (!g.usable() || r.limits.ShortestOutage.Reached(r.unconfirmedFor(g)))
	}
	for _, tenant := range r.admitter.sample(r.now, silent) {
		for i := range uint16(r.cfg.Gateways) {
			if i != r.cfg.Gateway {
				r.world.Send(grid.NodeID{Group: grid.Gateways, Index: i}, grid.Urgent, append([]byte{byte(grid.FrameOverload)}, tenant...))
			}
		}
	}
}

// refusal counts and describes a refusal for want of a service's capacity. A flood of them shares one description.
func (r *Router) refusal(s *service, code outcome.Code, retryAfter time.Duration) Outcome {
	if s.refused.add(r.now); code == outcome.Overloaded {
		r.admitter.noteRefusal(s.groupQueue)
	}
	grain := r.limits.QueueTarget.Get()
	retryAfter = max(grain, retryAfter.Round(grain))
	if o := &s.lastRefusal; o.Code != code || o.RetryAfter != retryAfter {
		what := "has more calls than it can take in time"
		if code == outcome.Busy {
			what = "has had no room for the call"
		}
		detail := fmt.Appendf(nil, "the service %q %s: try again in %v", s.address, what, retryAfter)
		*o = Outcome{Code: code, RetryAfter: retryAfter, Body: detail}
	}
	return s.lastRefusal
}

// holes has the number that was last refused to each flow. The higher numbers that are already on their way can't run
// before it, so they are refused too, until it comes again. This only saves time: had they gone to the group, they
// would wait there for MaxGapWait and then be refused. So a hole is forgotten at the second survey after it was left.
type holes struct{ recent, older map[flowID]uint64 }

func (h *holes) none() bool { return len(h.recent)+len(h.older) == 0 }

func (h *holes) find(id flowID) uint64 { return cmp.Or(h.recent[id], h.older[id]) }

func (h *holes) remove(id flowID) {
	delete(h.recent, id)
	delete(h.older, id)
}

func (h *holes) age() { h.recent, h.older = nil, h.recent }

func (h *holes) leave(id flowID, number uint64) {
	if h.recent == nil {
		h.recent = map[flowID]uint64{}
	}
	h.recent[id] = number
}
