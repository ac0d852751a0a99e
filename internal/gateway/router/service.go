package router

import (
	"container/heap"
	"slices"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
)

// A service is an address that has been called: its route, and its unanswered calls in order of arrival.
type service struct {
	address string
	id      grid.ServiceID // 0 until it is resolved
	route   grid.Route
	group   *group // the owner; nil until it is resolved

	flows  flows
	calls  list // each has a place that is no lower than that of the one before it
	flying list // in the order of their latest attempts
	held   heldCalls
	turns  turns
	sent   int  // calls that are flying or taken
	work   int  // calls that are no mere acknowledgements
	bytes  int  // of all calls' methods and bodies
	listed bool // in Router.active

	answeredAt time.Duration // when it last acknowledged a call
	reached    time.Duration // its acknowledgements show that it has come to what was sent at this time

	eraCache
	gate
	load
	awaits      *largeCalls // the window for which it has a place in the queue, or nil
	refused     secondCount
	lastRefusal Outcome

	groupQueue     *groupQueue // its tenant's, at its owner
	kind           uint8       // of its latest call
	refusedByGroup Outcome     // the last as overloaded
	overQuota      bool        // that was for its tenant's quota
	lead           lead
	onwardUntil    time.Duration // the latest of its calls'
	floodsUntil    time.Duration // see noteOnwardWait

	posts     []post // that wait for the lookup
	lookingUp bool
	lookedUp  time.Duration
	rumours   int // how often a lookup has brought a newer route that was not believed

	unproven []unprovenRefusal

	waits waits
}

func (s *service) reachable() bool { return s.group != nil && s.group.usable() && !s.group.barred }

// enqueue puts a new call in its service's queue, before another or, if that is nil, at the end.
func (t *tracker) enqueue(s *service, c, next *call) {
	if next != nil && next.state == parked { // it has no place to share
		next = nil
	}
	s.turns.count(c, +1)
	s.place(c, next)
	if s.bytes += len(c.payload); !c.ack {
		s.work++
	}
	if !s.listed {
		s.listed = true
		t.active = append(t.active, s)
	}
}

// place holds a call that is not in the list of calls.
func (s *service) place(c, next *call) {
	if next != nil {
		c.place, c.turn = next.place, next.turn
	} else if last := s.calls.last; last != nil {
		c.place = last.place + 1
	}
	if next == nil && len(c.instance.key) > 0 {
		c.turn = s.turns.next(c)
	}
	s.calls.insert(byArrival, c, next)
	if c.lacksEra() {
		s.setState(c, eraless)
	} else {
		s.setState(c, held)
	}
}

func (s *service) remove(c *call) {
	s.setState(c, outside)
	s.turns.count(c, -1)
	if s.bytes -= len(c.payload); !c.ack {
		s.work--
	}
	if s.calls.remove(byArrival, c); s.calls.first == nil || s.work == 0 && !c.ack {
		s.load = load{}
	}
}

// setState is the only way to change a call's state, and keeps the service's lists and counts true.
func (s *service) setState(c *call, state callState) {
	switch c.state {
	case eraless:
		s.eraless.remove(bySending, c)
	case held:
		if heap.Remove(&s.held, c.heldAt); !c.ack {
			s.heldWork--
		}
	case flying:
		s.flying.remove(bySending, c)
		c.uncount()
		if s.sent--; c.inWindow() {
			s.window.Out--
		}
	case taken:
		s.sent--
	}
	switch c.state = state; state {
	case eraless:
		s.eraless.insert(bySending, c, nil)
	case held:
		if heap.Push(&s.held, c); !c.ack {
			s.heldWork++
		}
	case flying:
		s.flying.insert(bySending, c, nil)
		if s.sent++; c.inWindow() {
			s.window.Out++
		}
	case taken:
		s.sent++
		c.wasTaken = true
	}
	if c.hasParked {
		c.noteUnsent()
	}
	if (state == held || state == flying) && c.needsTurn() {
		c.ticket.waitIn(s.groupQueue)
	} else {
		c.ticket.waitIn(nil)
	}
}

// firstHeld needs some call to be held.
func (s *service) firstHeld() *call { return s.held[0] }

// heldCalls is a heap of a service's calls in that state. The first has the lowest turn, and among those is first in the queue, where
// calls share a place only if they share a flow.
type heldCalls []*call

func (h heldCalls) Len() int { return len(h) }

func (h heldCalls) Less(i, j int) bool {
	if h[i].turn != h[j].turn {
		return h[i].turn < h[j].turn
	}
	return h[i].place < h[j].place || h[i].place == h[j].place && h[i].number < h[j].number
}

func (h heldCalls) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heldAt, h[j].heldAt = i, j
}

func (h *heldCalls) Push(c any) { c.(*call).heldAt, *h = len(*h), append(*h, c.(*call)) }

func (h *heldCalls) Pop() any {
	last := len(*h) - 1
	(*h)[last], *h = nil, (*h)[:last]
	return nil
}

func (t *tracker) resolved(s *service, route grid.Route, first bool) {
	if first {
		t.dismissStrangers(s)
	}
	t.learnRoute(s, route)
	t.judgeStrangers(s, true)
	t.sendPosts(s)
}

func (t *tracker) unresolved(s *service, certain bool) {
	t.judgeStrangers(s, false)
	t.sendPosts(s)
	if certain && s.id == 0 {
		// A call that came after the question may have come after the service's creation too.
		for s.calls.first != nil && s.calls.first.sentAt <= s.lookedUp {
			t.finish(s.calls.first, Outcome{Code: outcome.UnknownAddress})
		}
		if s.calls.first != nil {
			t.resolver.lookUp(s)
		}
	}
}

// learnRoute follows a service to a newer owner at once: this is on the path of a move's stall.
func (t *tracker) learnRoute(s *service, route grid.Route) {
	if route.Epoch <= s.route.Epoch || route.Owner >= grid.MaxGroups {
		return
	}
	if s.group != nil {
		t.counts.reroutes.Add(1)
		s.waits.watch(t.now)
		if !s.group.usable() {
			s.era = 0 // it may have been revived
		}
	}
	s.route, s.group, s.rumours = route, t.links.group(route.Owner), 0
	s.group.member, s.groupQueue = true, t.admitter.tenant(s.access.GetTenant()).queue(route.Owner)
	// A window that is still needed keeps the new owner busy, and doubles with each round trip. But that the old
	// owner had no room says nothing of the new one.
	if s.queue.Begin(t.now); s.pause > 0 {
		s.window.Size = 0
	}
	t.holdAgain(s)
	t.takeUnproven(s)
	t.release(s)
}

// holdAgain holds again the calls that have been sent, so that release sends them again.
func (t *tracker) holdAgain(s *service) {
	for c := s.calls.first; s.sent > 0; c = c.links[byArrival].next {
		if c.state == flying || c.state == taken {
			s.setState(c, held)
		}
	}
	s.paused, s.pause = false, 0
}

// tend takes constant time for each service, apart from the calls that it sends.
func (t *tracker) tend() {
	t.active = slices.DeleteFunc(t.active, func(s *service) bool {
		if s.calls.first == nil {
			s.listed, s.held, s.flows.others, s.unproven, s.turns = false, nil, nil, nil, turns{}
			t.resolver.forgetIfUnknown(s)
			return true
		}
		if s.group != nil {
			s.group.wanted = true
		}
		if !s.reachable() {
			t.resolver.lookUpAgain(s)
			return false
		}
		for s.flying.first != nil && t.seemsLost(s.flying.first) {
			s.flying.first.backoff = t.backOff(s.flying.first.backoff)
			t.send(s.flying.first)
		}
		s.paused = s.paused && s.pause > 0 && t.now < s.resumeAt
		t.trim(s)
		t.release(s)
		return false
	})
}
