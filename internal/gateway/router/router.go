// Package router is a gateway's core. It finds the group that owns a service and the replica that leads
// that group, and resends until there is an outcome or the time is up.
//
// It is written against a world.World and does all its work on one lane, so the simulation runs it as it
// is. It keeps nothing that it can't learn again: routes and leaders are hints, and only a service's own
// record of a session keeps a call from running twice. Four rules hold throughout:
//
//   - A route's epoch only rises, unless the registry shows it to be a lie.
//   - No single group is believed about a service that it doesn't own.
//   - A service's calls are sent, and resent, in the order in which they came, except that a session's
//     are always in the order of their numbers.
//   - A refusal is reported only if every attempt has been turned away by name: see refusals.go.
//
// It is also where an overloaded service's backlog waits (window.go), and is refused (overload.go). A call that is only waiting
// costs no time.
//
// All methods may be called from any goroutine. Callbacks run on the router's lane, and must not block.
// The router holds what it is given until its timeout: callers bound how much that is.
package router

import (
	"errors"
	"sync/atomic"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

// Config describes the grid to a router.
type Config struct {
	Gateway uint16 // this gateway's index
	// Gateways returns the indices of all that the grid has now, from any goroutine. The others may serve as relays.
	Gateways func() []uint16
	Groups   int // that run services; more may turn up in routes later
	Sizes    grid.Sizes
	// Repeats says that the network may deliver a frame twice, which TCP does not. The twin of a refused
	// attempt might then still run, so a call that has been sent is never reported as refused.
	// That keeps refusals true on such a network; its cost was not measured. It is off because over TCP it would only turn clean
	// refusals into doubts. Turn it on for a network that repeats, as that of the ordinary seeds does. See
	// journal/refusals-and-holes.md.
	Repeats bool
	// Lease, if set, is for how long calls are sent after the last word on which groups are retired: see lease.go.
	// Routes are checked as often.
	Lease time.Duration
	// Keep, if set, returns those of some retired groups whose retirement it has saved. It is called on the lane, and rarely.
	Keep func([]grid.GroupID) []grid.GroupID
	// Timeline, if set, records slow calls and late attempts.
	Timeline *timeline.Recorder
	Limits   *limits.Set // nil for the defaults
}

// ErrTimeout means that no response came in time. What was submitted may still take effect.
var ErrTimeout = errors.New("no response in time")

const never = time.Duration(1<<63 - 1)

// A Router serves one life of one gateway. It passes frames and ticks to its parts, each of which uses only those before it.
type Router struct {
	*env
	links    *links
	asker    *asker
	lease    *lease
	resolver *resolver
	admitter *admitter
	tracker  *tracker
	querier  *querier

	standIn           func(*control.Question) *control.Report
	findCounter       func(address []byte) Counter
	regained          func(grid.GroupID)
	instructed        func(from grid.GroupID, instructions []byte)
	ticking, flushing bool
}

// New starts a router. The caller has the world deliver to it.
func New(cfg Config, w world.World) *Router {
	cfg.Limits = cfg.Limits.OrDefault()
	if cfg.Gateways == nil {
		cfg.Gateways = FixedGateways(0)
	}
	e := &env{cfg: cfg, limits: &cfg.Limits.Router, world: w, lane: w.NewLane("router", world.Brief), wall: world.NewWallClock(w, &cfg.Limits.Clock)}
	r := &Router{env: e}
	e.after = r.after
	r.links = &links{
		env: e, groups: map[grid.GroupID]*group{}, regained: r.resend, agreed: agreedClock{known: make(chan struct{})},
		met: func(g *group) { g.barred = r.lease.bars(g) },
	}
	r.asker = &asker{env: e, links: r.links, exchanges: map[uint64]*exchange{}}
	r.lease = &lease{env: e, links: r.links, asker: r.asker, unbarred: r.resend, denouncedAt: map[grid.GroupID]time.Duration{}}
	r.resolver = &resolver{env: e, links: r.links, asker: r.asker, byAddress: map[string]*service{}, classes: map[string]*class{}, byID: map[grid.ServiceID]*service{}}
	r.admitter = &admitter{limits: e.limits, tenants: map[string]*tenant{}}
	r.tracker = &tracker{claims: claims{}, env: e, links: r.links, asker: r.asker, resolver: r.resolver, admitter: r.admitter, attempt: grid.AttemptID(w.Random())}
	r.querier = &querier{env: e, links: r.links, resolver: r.resolver, tracker: r.tracker}
	r.resolver.listener, r.tracker.timers.grain = r.tracker, r.limits.TickEvery.Get()
	r.counts.unleased.Store(cfg.Lease > 0)
	// Meeting every group now keeps the handshake with a move's destination out of the move's stall.
	r.after(0, func() {
		r.links.group(grid.Registry)
		for id := range cfg.Groups {
			r.links.group(grid.GroupID(id)).member = true
		}
		r.after(r.limits.SurveyEvery.Use(), r.survey)
		if cfg.Lease > 0 {
			r.lease.renew()
			r.resolver.checkRoutes(0)
		}
	})
	return r
}

// Now returns the gateway's wall clock, without its brief steps. It may still be wrong and may jump,
// so it is no measure of durations. See AgreedNow.
func (r *Router) Now() time.Time { return time.Unix(0, int64(r.wall.Now())) }

// Self names the gateway that the router serves.
func (r *Router) Self() grid.NodeID { return grid.NodeID{Group: grid.Gateways, Index: r.cfg.Gateway} }

// Receive implements world.Node. A frame that is malformed is dropped, as if lost.
func (r *Router) Receive(from grid.NodeID, frame []byte) {
	switch {
	case len(frame) == 0:
	case grid.FrameKind(frame[0]) == grid.FrameRelay:
		r.takeRelay(from, frame)
	case grid.FrameKind(frame[0]) == grid.FrameProbe && from.Group <= grid.Registry:
		// A replacement, or a replica of a later group, introduces itself. That gives its group no vote, and doesn't show that it hears us.
		r.do(func() { r.links.group(from.Group) })
	case from.Group <= grid.Registry:
		r.take(from, grid.Path{}, frame)
	case from.Group == grid.Gateways && grid.FrameKind(frame[0]) == grid.FrameOverload:
		r.do(func() { r.admitter.warn(r.now, string(frame[1:])) })
	case from.Group == grid.Gateways && grid.FrameKind(frame[0]) == grid.FrameStillOverloaded:
		r.do(func() { r.admitter.noteFlood(r.now, string(frame[1:])) })
	case from.Group == grid.Gateways:
		r.do(func() { r.takeFromGateway(from, frame) })
	}
}

// take takes a replica's frame, which has come by a path.
func (r *Router) take(from grid.NodeID, by grid.Path, frame []byte) {
	r.do(func() {
		g := r.links.group(from.Group)
		if g.retired {
			return
		}
		if g.leads(from.Index) && r.links.down(g) {
			g.backAt = r.now
		}
		switch content := frame[1:]; grid.FrameKind(frame[0]) {
		case grid.FrameLeader:
			if hint, err := grid.DecodeLeadership(content); err == nil {
				r.links.takeHint(g, from.Index, by, hint)
			}
			if t, ok := grid.DecodeGroupTime(content); ok && g.leads(from.Index) {
				first := g.time.Wall == 0
				if g.time, g.timeAt = t, r.now; first {
					r.links.agreeOnTime()
				}
			}
			// A count that has come by another path than the answers may have overtaken some.
			if count, ok := grid.DecodeAnswerCount(content); ok && by == g.path.Path && g.takeAnswerCount(from.Index, count) {
				r.tracker.resendTakenSoon(g)
			}
		case grid.FrameAnswers:
			g.answerFrames[from.Index]++
			r.cfg.Timeline.Answers(timeline.Span{Kind: timeline.AnswersReceived, Peer: g.id}, content)
			r.tracker.paceBy(g, r.tracker.takeAnswers(g, content))
		case grid.FrameStrain:
			if wait, ok := grid.DecodeStrain(content); ok && g.leads(from.Index) && g.id < grid.MaxGroups {
				r.tracker.takeStrain(g.id, wait)
			}
		case grid.FrameInstructions:
			r.takeInstructions(g, content)
		case grid.FrameResults:
			r.querier.takeResults(g, from.Index, by, content)
			return // it doesn't show that the sender still leads
		case grid.FrameResponse:
			r.asker.takeResponse(from.Group, content)
		}
		if g.leads(from.Index) {
			g.heard = r.now
		}
	})
}

// takeRelay takes a frame that has come through a relay, or passes on one that is for another node.
func (r *Router) takeRelay(sender grid.NodeID, frame []byte) {
	switch relay, valid := grid.OpenRelay(frame[1:], sender, r.self()); {
	case !valid:
	case relay.To == r.self():
		r.take(relay.From, grid.Through(sender), relay.Inner)
	default:
		r.world.Send(relay.To, grid.Urgent, frame)
	}
}

// Lost implements world.Node.
func (r *Router) Lost(peer grid.NodeID) {
	r.do(func() {
		for _, g := range r.links.ordered {
			if g.path.Next(g.leaderNode()) == peer {
				r.links.suspect(g)
			}
		}
	})
}

func (r *Router) do(f func()) { r.lane.Do(func() { r.run(f) }) }

func (r *Router) after(d time.Duration, f func()) { r.lane.After(d, func() { r.run(f) }) }

// run wraps all that happens on the lane. Sending queues behind whatever else is waiting there, so frames
// grow with the load, and an idle router sends at once.
func (r *Router) run(f func()) {
	if r.now = r.world.Elapsed(); r.lease.held && r.now >= r.lease.until {
		r.lease.apply()
	}
	f()
	if !r.flushing && (len(r.tracker.filled)+len(r.querier.unsent) > 0 || r.tracker.erasWanted || r.resolver.mayLookUp()) {
		r.flushing = true
		r.do(r.flush)
	}
	if !r.ticking && len(r.tracker.active)+len(r.asker.waiting)+len(r.querier.all) > 0 {
		r.ticking = true
		r.after(r.limits.TickEvery.Use(), r.tick)
	}
}

func (r *Router) flush() {
	r.flushing = false
	r.resolver.startLookups()
	r.tracker.askForEras()
	r.tracker.sendFrames()
	r.querier.flush()
}

// tick is the only timer that work needs, however much there is.
func (r *Router) tick() {
	r.ticking = false
	for c := r.tracker.timers.next(r.now); c != nil; c = r.tracker.timers.next(r.now) {
		r.tracker.review(c)
	}
	r.sampleQueues()
	r.tracker.tend()
	r.asker.tend()
	r.querier.tend()
	for _, g := range r.links.ordered {
		r.tracker.takeTurns(g)
		r.links.tend(g)
	}
}

// survey probes every group, so that each leader has a recent reading of this gateway's clock, and knows of its long waits.
func (r *Router) survey() {
	r.tracker.holes.age()
	r.tracker.doubts.age(r.now, r.limits.OverloadMemory.Get())
	r.tracker.claims.forgetSettled(r.now)
	r.sampleQueues()
	r.tracker.findLongWaits()
	r.links.agreeOnTime()
	for _, g := range r.links.ordered {
		g.answerTime.age()
		r.links.survey(g)
	}
	r.after(r.limits.SurveyEvery.Use(), r.survey)
}

// sampleQueues has the admitter judge the groups, and warns the other gateways of each overload that it finds.
func (r *Router) sampleQueues() {
	if !r.limits.SampleEvery.Reached(r.now - r.admitter.sampledAt) {
		return
	}
	r.tracker.markOverdue()
	for _, tenant := range r.admitter.sample(r.now) {
		r.tracker.askBack(tenant)
		r.warnGateways(grid.FrameOverload, tenant)
	}
	for _, tenant := range r.admitter.flooding() {
		r.admitter.noteFlood(r.now, tenant)
		r.warnGateways(grid.FrameStillOverloaded, tenant)
	}
}

func (r *Router) warnGateways(kind grid.FrameKind, tenant string) {
	for _, peer := range r.Peers() {
		r.world.Send(peer, grid.Urgent, append([]byte{byte(kind)}, tenant...))
	}
}

// resend sends all of a group's unanswered work again.
func (r *Router) resend(g *group) {
	r.tracker.resend(g)
	if r.asker.resend(g); r.regained != nil {
		r.regained(g.id)
	}
}

// Stats counts what a router has done since it began.
type Stats struct {
	Attempts uint64 // calls sent to groups, resends included
	Resends  uint64
	Reroutes uint64 // times that a known service turned out to have moved
	Leaders  int    // groups, the registry among them, whose leader is known and not suspect
	Unleased bool   // it sends no calls, for want of word on which groups are retired
}

type counts struct {
	attempts, resends, reroutes atomic.Uint64
	leaders                     atomic.Int64
	unleased                    atomic.Bool
}

// Stats doesn't wait for the lane.
func (r *Router) Stats() Stats {
	c := &r.counts
	return Stats{c.attempts.Load(), c.resends.Load(), c.reroutes.Load(), int(c.leaders.Load()), c.unleased.Load()}
}
