package router

import (
	"cmp"
	"fmt"
	"time"

	"meridian/internal/protocol/outcome"
)

// A call is refused at the tail of its service's queue, if it would not begin in time for its caller, or if it would be held while
// its group is overloaded (admitter.go). A service with no window is refused no call here unless its group is strained (strain.go), and neither
// is one whose group is down: how fast it will be served then is not known. A call that would only wait at some other service is refused too: see onward.go.

// turnAway decides whether a new call is refused, and if so says how. Old says that it counts as old work: see claims.go.
// Awaited says that an accepted call waits for it.
func (t *tracker) turnAway(id flowID, in *Call, old, awaited bool) (o Outcome, refused bool) {
	s := id.service
	onward := s.lead.expected(in.Method)
	if !s.window.Limited() && t.holes.none() && onward == nil && t.admitter.strains.shedding == 0 || in.Received == in.Number {
		return o, false
	}
	hole := t.holes.find(id)
	if hole != 0 && (in.Number == hole || in.Received >= hole) {
		t.holes.remove(id)
		hole = 0
	}
	excess, overloaded := t.overloaded(s, in, old)
	if awaited {
		return o, false
	}
	behindHole := hole != 0 && in.Number > hole
	switch {
	case overloaded:
		o = t.refusal(s, outcome.Overloaded, excess)
	case onward != nil && !old && !onward.cap.Admits():
		o = t.refusalFor(s, onward)
	default:
		return Outcome{Code: outcome.Gap}, behindHole
	}
	if !behindHole {
		t.holes.leave(id, in.Number)
	}
	return o, true
}

// overloaded reports whether a new call would wait too long, and by about how much.
func (t *tracker) overloaded(s *service, in *Call, old bool) (excess time.Duration, overloaded bool) {
	if s.group == nil || t.links.down(s.group) {
		return 0, false
	}
	if strain := t.admitter.strains.of(s.group.id); strain != nil && !old && strain.shuns(s.work == 0 && s.unrefused(t.now)) {
		return t.limits.DelayTolerance.Get(), true
	}
	if !s.window.Limited() {
		return 0, false
	}
	left := max(in.Timeout, in.Patience)
	// One that comes after its deadline needs no handler, only its record or a reject, and no wait is too long for that.
	if now := t.wall.Now(); in.Deadline != 0 && in.Deadline >= now {
		left = min(left, in.Deadline.Sub(now))
	}
	ahead := s.heldAhead(in.instance)
	wait := t.expectedWait(s, ahead+s.window.Out)
	if t.admitter.noteDelay(s.groupQueue, s.kind, wait); !old && s.overloaded() {
		held := t.expectedWait(s, ahead)
		unmeasured := s.shedding && s.heldWork > 0 && t.now-s.queue.Since < t.limits.DelayTarget.Get()
		if s.shedding = unmeasured || t.limits.DelayTarget.Exceeded(held); s.shedding {
			if !s.owesTurn || t.claims.overdrawn(in.Session.Subject(), t.now) {
				return held, true
			}
			s.owesTurn = false
		}
	}
	// The other half is for the estimate's error, and for the call itself.
	return wait - min(left/2, t.limits.StandingWait.Get()), wait > left/2
}

// expectedWait is that behind so many of the calls to a service that has a window, by its rate since its group last came back.
func (t *tracker) expectedWait(s *service, calls int) time.Duration {
	if s.queue.Since < s.group.backAt {
		s.queue.Begin(t.now)
	}
	return s.queue.Wait(t.now, calls)
}

// trim refuses the newest of a service's held calls, if they were let in before its rate was known and have no chance, or before
// an overload was known and would wait long.
func (t *tracker) trim(s *service) {
	if !s.window.Limited() || t.now-s.answeredAt > t.limits.QueueTarget.Get() {
		return
	}
	for c := s.calls.last; c != nil && c.state == held && !c.mayRun() && !c.ack && c == c.flow.highest; c = s.calls.last {
		most := c.timeLeft(t.now)
		if s.groupQueue.overloaded() && c.claimant == nil && !c.hasParked {
			most = min(most, t.limits.DelayTolerance.Get())
		}
		excess := t.expectedWait(s, s.heldAhead(c.instance)+s.window.Out) - most
		if excess <= 0 {
			return
		}
		t.refuseHeld(c, excess)
	}
}

// refuseHeld ends a call that can't run, and for which no later number waits.
func (t *tracker) refuseHeld(c *call, retryAfter time.Duration) {
	t.holes.leave(c.flowID, c.number)
	t.finish(c, t.refusal(c.service, outcome.Overloaded, retryAfter))
}

// refusal counts and describes a refusal for want of a service's capacity. A flood of them shares one description.
func (t *tracker) refusal(s *service, code outcome.Code, retryAfter time.Duration) Outcome {
	if s.refused.add(t.now); code == outcome.Overloaded {
		t.admitter.noteRefusal(s.groupQueue)
	}
	grain := t.limits.QueueTarget.Get()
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

// before reports whether a call's flow has a hole at a lower number.
func (h *holes) before(c *call) bool {
	hole := h.find(c.flowID)
	return hole != 0 && hole < c.number
}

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
