package router

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A service that can't keep up has about QueueTarget of work in its group. The router holds the rest, where waiting
// costs least, and refuses at the tail of that queue what would wait too long. A service with no window is never
// refused a call, and neither is one whose group is down: how fast it will be served then is not known.

// load is what the router knows of a service's backlog: the calls that are held, and those in the window.
type load struct {
	window  admission.Window
	queue   admission.Queue // it is measured only while the window is limited
	ceiling admission.Ceiling

	paused   bool // the service has had no room, so nothing is sent until resumeAt
	resumeAt time.Duration
	pause    time.Duration // the next one; 0 if the service has taken a call since the last

	subject uint32 // of the latest call
	mixed   bool   // calls of several subjects have come since it last had none under way
}

func (s *service) noteSubject(subject uint32) {
	s.subject, s.mixed = subject, s.calls.first != nil && (s.mixed || subject != s.subject)
}

func (s *service) backlog() int { return len(s.held) + s.window.Out }

// measureAfresh forgets how fast a service was, and for how long its calls have waited.
func (r *Router) measureAfresh(s *service) {
	s.queue.Begin(r.now)
	s.ceiling = admission.Ceiling{}
}

func (r *Router) shrink(s *service, least int) {
	if !s.window.Limited() {
		r.measureAfresh(s)
	}
	s.window.Shrink(least)
}

// pace takes the wait that a service's owner has reported. First says that the report was the first acknowledgement
// of a call.
func (r *Router) pace(s *service, wait time.Duration, first bool) {
	if first && s.window.Limited() {
		s.ceiling.Serve(r.limits.StandingWait.Reached(r.standing(s)))
		s.queue.Serve(r.now)
	}
	if r.limits.QueueTarget.Exceeded(wait) && s.calls.first != nil {
		r.shrink(s, 1)
	} else if first {
		s.window.Grow(len(s.held))
	}
}

// backAway reacts to a refusal by a service's group. The pause grows while the service takes nothing.
func (r *Router) backAway(s *service) {
	r.shrink(s, r.limits.FirstWindow.Use())
	if !s.paused {
		s.paused, s.resumeAt = true, r.now+s.pause
		s.pause = r.limits.LongestPause.Clamp(max(2*s.pause, r.limits.TickEvery.Get()))
	}
}

// resumeGently gives a service a window after a long outage. Its backlog may be many seconds of work, and a leader that
// was only paused still has the first attempts.
func (r *Router) resumeGently(s *service) {
	if c := s.calls.first; c != nil && r.now-c.arrived >= r.limits.LongSilence.Get() && len(s.held) > r.limits.FirstWindow.Get() && !s.window.Limited() {
		r.shrink(s, r.limits.FirstWindow.Use())
	}
}

// release sends the held calls that the service's route, leader and window allow.
func (r *Router) release(s *service) {
	for s.maySend() && !r.awaitsTurn(s, s.firstHeld()) {
		r.dispatch(s, s.firstHeld())
	}
}

func (s *service) maySend() bool {
	return len(s.held) > 0 && s.window.Open() && !s.paused && s.reachable()
}

// dispatch sends a held call, or ends it if it is too late for that.
func (r *Router) dispatch(s *service, c *call) {
	switch {
	case !s.window.Limited() || c.mayRun():
		r.send(c)
	case r.limits.LastChance.Undercut(c.waiters[len(c.waiters)-1].waitLimit - r.now):
		// An attempt just before the timeout would only turn a clean refusal into a doubt.
		r.giveUp(c)
	case r.pastDeadline(c) && !c.late && c == c.flow.last():
		// No later number waits for this one, so the group needn't hear of it.
		r.leaveHole(c.flowID, c.number)
		r.finish(c, r.refusal(s, outcome.Overloaded, 0))
	default:
		r.send(c)
	}
}

func (r *Router) pastDeadline(c *call) bool { return c.deadline != 0 && r.wall.Now() > c.deadline }

// A balance says whether the gateway as a whole is working a backlog off. One service's calls are too few to tell: after an
// outage many a queue goes on growing for seconds, while older work is finished elsewhere. Calls that end raise it, calls
// that come lower it by a little more, and each survey halves it. So neither chance nor one bad second turns it.
type balance int64

// drainMargin is the part of the calls by which more must end than come.
const drainMargin = 16

func (b *balance) come()         { *b -= drainMargin + 1 }
func (b *balance) end()          { *b += drainMargin }
func (b *balance) fade()         { *b /= 2 }
func (b balance) draining() bool { return b > 0 }

// mustStopGrowing reports whether a backlog has stood for long enough to get a ceiling. That takes longer just after an
// outage of any group, when the groups are busy with what they have held for each other, and with resent calls.
func (r *Router) mustStopGrowing(standing time.Duration) bool {
	if r.now-r.backAt < r.limits.StandingWait.Get() {
		return r.limits.StandingWait.Reached(standing)
	}
	return r.limits.GrowingWait.Reached(standing)
}

// standing returns how long the oldest held call has waited, since the service's group last came back.
func (r *Router) standing(s *service) time.Duration {
	if s.queue.Since < s.group.backAt {
		r.measureAfresh(s)
	}
	if len(s.held) == 0 {
		s.ceiling = admission.Ceiling{}
		return 0
	}
	return r.now - max(s.firstHeld().arrived, s.queue.Since)
}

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
	if f != nil && f.last().number > in.Number {
		return o, false // calls that have been accepted wait for this one
	}
	behindHole := hole != 0 && in.Number > hole
	if excess, overloaded := r.overloaded(s, in); overloaded {
		if !behindHole {
			r.leaveHole(id, in.Number)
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
	standing := r.mustStopGrowing(r.standing(s))
	wait := s.queue.Wait(r.now, s.backlog())
	// The other half is for the estimate's error, and for the call itself.
	return wait - min(left/2, r.limits.StandingWait.Get()), !s.ceiling.Admits(s.backlog(), standing) && !r.balance.draining() || wait > left/2
}

// refusal counts and describes a refusal for want of a service's capacity. A flood of them shares one description.
func (r *Router) refusal(s *service, code outcome.Code, retryAfter time.Duration) Outcome {
	s.refused.add(r.now)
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

func (r *Router) leaveHole(id flowID, number uint64) {
	if r.holes.recent == nil {
		r.holes.recent = map[flowID]uint64{}
	}
	r.holes.recent[id] = number
}

// findLongWaits notes, for each group, the services whose calls have waited longest for their turn.
func (r *Router) findLongWaits() {
	for _, g := range r.ordered {
		g.longWaits = nil
	}
	for _, s := range r.active {
		if wait := r.waitSoFar(s); s.group != nil && wait >= r.limits.StandingWait.Get() {
			s.group.longWaits = append(s.group.longWaits, &control.LongWait{
				Address: s.address, Calls: int64(s.backlog()), Nanos: int64(wait), Gateway: new(uint32(r.cfg.Gateway)),
			})
		}
	}
	for _, g := range r.ordered {
		g.longWaits = control.Longest(g.longWaits)
	}
}

// waitSoFar returns how long the first of a service's calls that has not had its turn has waited, here or in the group.
// A call that has been taken doesn't count, since a service may put its reply off for as long as it likes.
func (r *Router) waitSoFar(s *service) time.Duration {
	if s.backlog() == 0 {
		return 0
	}
	for c := s.calls.first; c != nil; c = c.links[byArrival].next {
		switch {
		case c.wasTaken || c.state == closing:
		case s.window.Limited():
			// It may have timed out and been resent. Only its stamp shows that, and the client's clock may be wrong,
			// so the stamp is believed only for the time in which the service has been overloaded.
			return max(r.now-c.arrived, min(r.wall.Now().Sub(c.firstSent), r.now-s.queue.Since))
		default:
			return r.now - c.arrived
		}
	}
	return 0
}

// A Backlog describes a service whose calls one gateway holds back, or has refused.
type Backlog struct {
	Address       string
	Service       grid.ServiceID
	Owner         grid.GroupID
	Held          int           // calls that wait at the gateway, for the window or for a leader
	Window        int           // how many may be in the service's queue; 0 if there is no limit
	Wait          time.Duration // about how long a new call would wait, if there is a window
	Refused       uint64        // calls that were refused as overloaded or busy, since the gateway began
	RefusedLately uint64        // those of the last whole second
}

// A secondCount counts events, and remembers how many fell in the latest two seconds.
type secondCount struct {
	total, current, previous uint64
	second                   time.Duration // the start of the current one
}

func (c *secondCount) add(now time.Duration) {
	if second := now.Truncate(time.Second); second != c.second {
		c.current, c.previous, c.second = 0, c.lastSecond(now), second
	}
	c.total, c.current = c.total+1, c.current+1
}

func (c *secondCount) lastSecond(now time.Duration) uint64 {
	switch now.Truncate(time.Second) - c.second {
	case 0:
		return c.previous
	case time.Second:
		return c.current
	}
	return 0
}

// Backlogs gives done the services that have calls held or have had calls refused, those that hold most first.
func (r *Router) Backlogs(done func([]Backlog)) {
	r.do(func() {
		var backlogs []Backlog
		for _, s := range r.byID {
			if len(s.held) == 0 && s.refused.total == 0 {
				continue
			}
			b := Backlog{Address: s.address, Service: s.id, Held: len(s.held), Window: s.window.Size, Refused: s.refused.total}
			b.Owner, b.RefusedLately = s.route.Owner, s.refused.lastSecond(r.now)
			if s.window.Limited() {
				b.Wait = s.queue.Wait(r.now, s.backlog())
			}
			backlogs = append(backlogs, b)
		}
		slices.SortFunc(backlogs, func(a, b Backlog) int {
			return cmp.Or(cmp.Compare(b.Held, a.Held), cmp.Compare(b.Refused, a.Refused), cmp.Compare(a.Service, b.Service))
		})
		done(backlogs)
	})
}
