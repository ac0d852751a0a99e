// Package egress sends services' requests to the outside, for a gateway.
//
// A group offers each request to one gateway, and decides its outcome (host/requests). A Sender checks the request against its tenant's
// rules, gives it a turn, has a Client send it, and reports. It saves nothing, so its gateway may be killed at any moment. It is written
// against a world.World and does all its work on one lane, so the simulation runs it as it is. Package web is the real Client.
//
// Invariants:
//
//   - Each attempt has just been let through by its tenant's rules. A request is refused only by rules that are newer than it, unless the
//     registry is silent.
//   - A request that is AtMostOnce is sent only under a claim that this Sender has drawn and been granted, and never again once it may
//     have reached the server.
//   - It says that it has sent nothing only when it will never send anything for that offer.
package egress

import (
	"slices"
	"sync/atomic"
	"time"

	"meridian/internal/platform/admission"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outside"
	"meridian/internal/protocol/wire"
)

// A Router carries a Sender's messages: see package router.
type Router interface {
	Self() grid.NodeID
	OnInstructions(func(from grid.GroupID, instructions []byte))
	OnRegained(func(grid.GroupID))
	Post(address string, last grid.GroupID, head, rest []byte)
	FindRows(addresses []string, fromRegistry bool, done func(map[string]*control.Row))
	Ask(of grid.GroupID, q *control.Question, timeout time.Duration, done func(*control.Report, error))
}

// A Client speaks to web servers.
type Client interface {
	// Send makes one attempt, and calls done once, from anywhere, within the attempt's timeout. It doesn't block.
	Send(a *Attempt, done func(Result))
}

// A Result is what has come of an attempt.
type Result struct {
	Head    outside.ResponseHead // empty if the server has not answered
	Body    []byte
	Failure string // empty if the whole response has come
	Sent    bool   // some of the request may have reached the server
	Lasting bool   // another attempt would fail alike
}

// Config is what a Sender works with.
type Config struct {
	Router  Router
	Client  Client
	Sealer  Sealer
	Limits  *limits.Set // nil for the defaults
	Repeats bool        // as in router.Config. The twin of an offer might then come later, so no offer is said to have sent nothing
}

// A Sender serves one life of one gateway. Its methods may be called from any goroutine.
type Sender struct {
	cfg    Config
	limits *limits.Sender
	world  world.World
	lane   world.Lane
	now    time.Duration // when the lane's current function began

	jobs    map[outside.Key]*job
	ordered []*job // the same, and until the next tick some that are done
	tenants map[string]*tenant
	active  []*tenant // those that have had a request lately
	starved []*tenant // those with requests that wait for a flight, in the order of their turns
	owners  owners
	flights int
	bytes   int // that the jobs are charged

	ticking, draining bool
	counts            counts
}

// New starts a Sender. It does nothing until a group offers it a request, or tells it to expect some.
func New(cfg Config, w world.World) *Sender {
	cfg.Limits = cfg.Limits.OrDefault()
	s := &Sender{cfg: cfg, limits: &cfg.Limits.Sender, world: w, lane: w.NewLane("egress", world.Brief), jobs: map[outside.Key]*job{}, tenants: map[string]*tenant{}}
	s.owners.proven = map[origin]bool{}
	cfg.Router.OnInstructions(func(from grid.GroupID, instructions []byte) { s.do(func() { s.obey(from, instructions) }) })
	cfg.Router.OnRegained(func(group grid.GroupID) { s.do(func() { s.speakAgain(group) }) })
	return s
}

// speakAgain repeats what a group has yet to answer.
func (s *Sender) speakAgain(group grid.GroupID) {
	for _, j := range s.ordered {
		if j.group == group && j.state == reporting {
			s.report(j)
		} else if j.group == group && j.state == claiming {
			s.say(j, outside.Working, nil)
		}
	}
}

func (s *Sender) do(f func()) { s.lane.Do(func() { s.run(f) }) }

// run wraps all that happens on the lane.
func (s *Sender) run(f func()) {
	s.now = s.world.Elapsed()
	f()
	s.findOwners()
	s.takeTurns()
	s.counts.open.Store(int64(len(s.jobs)))
	s.counts.flying.Store(int64(s.flights))
	if !s.ticking && len(s.active) > 0 {
		s.ticking = true
		s.lane.After(s.limits.TickEvery.Use(), func() { s.run(s.tick) })
	}
}

func (s *Sender) obey(from grid.GroupID, instructions []byte) {
	var i outside.Instruction
	for r := wire.Read(instructions); r.More(); {
		if i.Read(&r); r.Err() != nil {
			return
		}
		switch j := s.jobs[i.Key]; {
		case i.Verb == outside.Expect:
			s.tenant(i.Tenant)
		case i.Verb == outside.Offer && j == nil:
			s.take(from, &i)
		case j == nil:
		case i.Verb == outside.Offer:
			s.takeAgain(j, from, i.Offer)
		case i.Claim != j.Claim:
		case i.Verb == outside.Grant:
			s.grant(j, from)
		case i.Verb == outside.Revoke, i.Verb == outside.Ack && j.state == reporting && i.Offer == j.Offer:
			s.drop(j)
		}
	}
}

// take takes a request that is new here.
func (s *Sender) take(from grid.GroupID, offer *outside.Instruction) {
	j := &job{Subject: offer.Subject, origin: origin{from, offer.Service, offer.Address, offer.Tenant}, group: from, tenant: s.tenant(offer.Tenant), spokeAt: s.now}
	var malformed error
	j.Attempt, malformed = parse(offer)
	j.charge, j.deadline = s.limits.RequestBytes.Use()+len(offer.Head)+len(offer.Body), s.now+j.Timeout
	if s.draining || !s.hasRoom(j) {
		s.limits.QueuedBytes.Use()
		s.sayDeclined(j)
		return
	}
	j.Body = slices.Clone(j.Body) // or it would pin its frame
	s.add(j)
	if malformed != nil {
		s.fail(j, malformed.Error())
	} else {
		s.prove(j)
	}
}

// hasRoom gives each allowed host a reserve of its own, so that a tenant's hosts which hang can't keep it from the others.
func (s *Sender) hasRoom(j *job) bool {
	t, forHost := j.tenant, j.tenant.hosts[j.Host].chargedBytes()
	pool := admission.Pool{Size: s.limits.QueuedBytes.Get(), Used: s.bytes, Reserve: 2 * s.limits.ReserveFlights.Get() * s.limits.RequestBytes.Get()}
	return pool.Admits(t.bytes+forHost, j.charge) || forHost+j.charge <= pool.Reserve && t.rules != nil && slices.Contains(t.rules.hosts, j.Host)
}

// takeAgain follows a move or a silence. The job now stands for the later offer.
func (s *Sender) takeAgain(j *job, from grid.GroupID, offer uint64) {
	if offer > j.Offer {
		j.Offer, j.group, j.spokeAt = offer, from, s.now-s.limits.SpeakEvery.Get()
	}
}

// tick is the only timer, however many requests there are.
func (s *Sender) tick() {
	s.ticking = false
	for _, j := range s.ordered {
		s.tend(j)
	}
	s.ordered = slices.DeleteFunc(s.ordered, func(j *job) bool { return j.state == done })
	s.active = slices.DeleteFunc(s.active, s.tendTenant)
}

// Drain is for a gateway that is about to stop. It gives back the requests that it has not begun, and declines all later offers.
// Stats then tells when the others have ended.
func (s *Sender) Drain() {
	s.do(func() {
		s.draining = true
		for _, j := range s.ordered {
			if j.state < sending {
				s.decline(j)
			}
		}
	})
}

// Abandon follows Drain when the gateway can wait no longer for the requests that are being sent. One that is AtMostOnce is reported
// as unknown, and any other is left for its group to offer again.
func (s *Sender) Abandon() {
	s.do(func() {
		for _, j := range s.ordered {
			if j.state != sending {
				continue
			}
			s.enter(j, resting)
			if j.last.Sent = true; j.AtMostOnce && !j.revoked {
				s.fail(j, "its gateway has stopped before the server answered")
			} else {
				s.decline(j)
			}
		}
	})
}

// Stats counts what a Sender has done since it began.
type Stats struct {
	Attempts     uint64
	Told         [outside.Unknown + 1]uint64 // offers, by how they have ended
	Open, Flying int64                       // requests that it holds, and those of them that have a flight
}

type counts struct {
	attempts     atomic.Uint64
	told         [outside.Unknown + 1]atomic.Uint64
	open, flying atomic.Int64
}

// Stats doesn't wait for the lane.
func (s *Sender) Stats() Stats {
	c := &s.counts
	stats := Stats{Attempts: c.attempts.Load(), Open: c.open.Load(), Flying: c.flying.Load()}
	for news := range c.told {
		stats.Told[news] = c.told[news].Load()
	}
	return stats
}
