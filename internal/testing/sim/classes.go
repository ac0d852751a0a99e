package sim

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// A class seed is an ordinary one, in which clients also call the instances of a class. Those call each other, set timers and destroy
// themselves, while their partitions are moved and upgraded with a migration. Every third has rollouts too.
//
// An instance tells all the calls of a life when that ends, and at the end of the run. So every call must be in exactly one life, of the
// instance that it was for, and in its caller's order. Ordinary seeds draw none of this, so that each stays the run that it was.

const className = "herd"

// A herd is the class of a run, and what its callers have seen.
type herd struct {
	s          *simulation
	partitions int
	keys       []string
	callers    []*herdCaller
	calls      map[string]*herdCall // by id
	destroys   []*call              // that have had their outcomes
	lives      []testservice.Life
	watches    map[string]*herdWatch // by address
}

// A herdCaller has a session for each instance, or one that it lends to one after another.
type herdCaller struct {
	leases   bool
	sessions map[string]*session // by address
	latest   *session
}

type herdCall struct {
	testservice.Request
	address, method string
	from            *herdCaller
	serial          int
	status          grid.Status
}

// RunClasses is Run for a class seed.
func RunClasses(ctx context.Context, seed uint64, log io.Writer) Result {
	s := newSimulation(seed, log)
	s.interruption = ctx.Err
	s.setup = drawSetup(s.Universe)
	// The herd's audit excuses no call for a limit, a full disk or a wrong clock.
	maps.DeleteFunc(s.setup.drawn.values, func(name string, _ int64) bool {
		return !slices.Contains(oftenDrawn, name) || !strings.HasPrefix(name, "Move.") && name != "Host.ForgetAfter"
	})
	s.setup.drawn.values["Host.ErasedKeys"] = pick[int64](s.Rand, 1, 3, 256)
	s.setup.drawn.values["Host.LongWait"] = int64(pick(s.Rand, time.Microsecond, 50*time.Millisecond))
	s.setup.excluded = []string{"clock jump", "fast clocks in a group", "time passes", "full disks"}
	if seed%3 == 0 {
		s.setup.rollouts.count = 1
	}
	s.load = func(code []byte) (sandbox.Program, error) {
		program, _ := testservice.LoadClass(code)
		return program, nil
	}
	return s.play(func() {
		s.boot()
		s.deploy(3)
		h := s.deployHerd(pick(s.Rand, 1, 2, 5), pick(s.Rand, 2, 8, 40))
		s.planRollouts(s.setup.rollouts.count, s.setup.duration/2)
		h.stampede()
		s.unleash(s.setup.duration)
		s.prolongFaults()
		s.conclude()
		h.audit()
	})
}

func (s *simulation) deployHerd(partitions, instances int) *herd {
	h := &herd{s: s, partitions: partitions, calls: map[string]*herdCall{}, watches: map[string]*herdWatch{}}
	for i := range instances {
		h.keys = append(h.keys, strings.Repeat("k", 1+i%4)+fmt.Sprint(i / 4)[:min(i/4, 1)]) // some are prefixes of others
	}
	for i := range 4 {
		h.callers = append(h.callers, &herdCaller{leases: i%2 == 0, sessions: map[string]*session{}})
	}
	deploy := &apiv1.DeployRequest{
		Module: &apiv1.Module{Code: testservice.ClassModule(1)}, Key: s.operator.key(),
		Class: &apiv1.NewClass{Partition: &apiv1.NewService{Address: className}, Partitions: uint32(partitions)},
	}
	s.command(&request.Command{ClassSecret: fmt.Appendf(nil, "%016x", s.Rand.Uint64()), Kind: &request.Command_Deploy{Deploy: deploy}}, nil, s.must("the class"))
	s.await(waitLimit, s.operator.pending)
	return h
}

func (h *herd) any() string { return className + "@" + pick(h.s.Rand, h.keys...) }

// stampede goes on for as long as the run's faults do.
func (h *herd) stampede() {
	s := h.s
	s.often(s.setup.callGap, func() bool {
		address := h.any()
		for range pick(s.Rand, 1, 1, 2, 6) { // so first calls race
			method := pick(s.Rand, testservice.InstanceNote, testservice.InstanceNote, testservice.InstanceRelay, testservice.InstanceRelay, testservice.InstanceArm)
			if s.Chance(0.1) {
				method = testservice.InstanceDestroy
			}
			h.call(pick(s.Rand, h.callers...), address, method)
		}
		if s.hasQueries() {
			h.read(h.any())
		}
		if len(h.destroys) > 0 && s.Chance(0.2) {
			h.resendBeforeDestroy()
		}
		return s.lively
	})
	s.often(s.setup.orderGap, func() bool {
		move := &apiv1.Placement{Address: h.any(), Group: uint32(s.Rand.IntN(s.setup.groups))}
		s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{move}}, func(*apiv1.OrderResponse) {})
		return s.hostile
	})
	for number := range h.partitions {
		s.later(s.Between(time.Second, s.setup.duration), func() { h.upgrade(grid.PartitionAddress(className, number)) })
	}
}

func (h *herd) upgrade(partition string) {
	s := h.s
	upgrade := &apiv1.UpgradeRequest{Address: partition, Migration: testservice.ClassMigration, Module: &apiv1.Module{Code: testservice.ClassModule(2)}}
	s.command(&request.Command{Key: s.operator.key(), CheckedVersion: new(uint64), Kind: &request.Command_Upgrade{Upgrade: upgrade}}, nil, func(err error) {
		if s.count(unlessRefused("migration of a partition", err)); err != nil && s.hostile {
			s.later(200*time.Millisecond, func() { h.upgrade(partition) })
		}
	})
}

func (h *herd) sessionTo(from *herdCaller, address string) *session {
	if c := from.sessions[address]; c != nil && (!from.leases || len(c.pending) > 0) {
		return c
	}
	c := h.s.newSession(&service{address: address})
	if spare := from.latest; from.leases && spare != nil && len(spare.pending) == 0 {
		h.s.count("session lent to another instance")
		c.id, c.numbers = spare.id, spare.numbers
	} else if !from.leases && spare != nil {
		c.id = spare.id // one name serves for all addresses
	}
	if from.leases {
		c.numbers, _ = grid.NextLease(c.numbers)
	}
	from.sessions[address], from.latest = c, c
	return c
}

func (h *herd) call(from *herdCaller, address, method string) {
	made := &herdCall{address: address, method: method, from: from, serial: len(h.calls)}
	if made.ID = fmt.Sprint("call ", made.serial); method == testservice.InstanceRelay {
		made.To = h.any()
	}
	h.calls[made.ID] = made
	body, _ := json.Marshal(made.Request)
	var c *call
	ended := h.watch(made)
	c = h.s.call(h.sessionTo(from, address), method, body, func(o *outcome) {
		if made.status = o.status; o.status == grid.Rejected && !h.mayReject(made, string(o.body)) || o.status > grid.NoReply {
			h.s.fail("%s, to %s, has the status %d: %s", made.ID, address, o.status, o.body)
		} else if o.status == grid.NoReply && method != testservice.InstanceRelay {
			h.s.fail("%s, to %s, has had no reply", made.ID, address)
		} else if method == testservice.InstanceDestroy {
			h.destroys = append(h.destroys, c)
			h.takeLife(address, o.body)
		}
		ended()
	})
}

func (h *herd) mayReject(c *herdCall, reason string) bool {
	return c.method == testservice.InstanceRelay && reason == sandbox.ErrNoRoom.Error()
}

// resendBeforeDestroy sends again a call that has destroyed its instance. If that ran again, it would be in two lives or have two outcomes.
func (h *herd) resendBeforeDestroy() {
	h.s.count("resend after a destroy")
	h.s.attempt(pick(h.s.Rand, h.destroys...))
}

func (h *herd) takeLife(address string, reply []byte) {
	var life testservice.Life
	if err := json.Unmarshal(reply, &life); err != nil || len(life.Calls) > 0 && life.Address != address {
		h.s.fail("%s tells of the life %s", address, reply)
	}
	h.lives = append(h.lives, life)
}

// readLives waits until no instance has a timer or an unanswered call, and takes the lives that have not ended.
func (h *herd) readLives() {
	ended, reader := slices.Clip(h.lives), &herdCaller{sessions: map[string]*session{}}
	h.s.await(waitLimit, func() (pending string) {
		h.lives = ended
		for _, key := range h.keys {
			address := className + "@" + key
			h.s.call(h.sessionTo(reader, address), testservice.InstanceRead, nil, func(o *outcome) { h.takeLife(address, o.body) })
		}
		h.s.await(waitLimit, h.s.clients.pending)
		for _, life := range h.lives[len(ended):] {
			if life.Armed || life.Waiting > 0 {
				pending = life.Address + " still waits for a timer or an outcome"
				h.s.pass(100 * time.Millisecond)
			}
		}
		return pending
	})
}

// A herdPlace says where a call has run.
type herdPlace struct {
	life  *testservice.Life
	index int
}

// before reports whether a call is known to have run before another of the same instance. Two lives may begin at one time.
func (p herdPlace) before(o herdPlace) bool {
	return p.life == o.life && p.index < o.index || p.life.Born < o.life.Born
}

func (h *herd) audit() {
	s := h.s
	h.readLives()
	places, expected := map[string]herdPlace{}, 0
	for i := range h.lives {
		for index, id := range h.lives[i].Calls {
			if _, twice := places[id]; twice {
				s.fail("promise 1: %s has run twice, in %s", id, h.lives[i].Address)
			}
			places[id] = herdPlace{&h.lives[i], index}
		}
	}
	var ran []*herdCall
	for _, c := range slices.SortedFunc(maps.Values(h.calls), func(a, b *herdCall) int { return a.serial - b.serial }) {
		if c.status == grid.Rejected {
			continue
		}
		expectAt := func(id, address string) {
			if expected++; places[id].life == nil || places[id].life.Address != address {
				s.fail("promise 1: %s has left no trace in %s", id, address)
				s.pass(0)
			}
		}
		if expectAt(c.ID, c.address); c.To != "" {
			expectAt(testservice.Relayed(c.ID), c.To)
		}
		for _, earlier := range ran {
			h.checkOrder(places, earlier, c)
		}
		ran = append(ran, c)
	}
	if expected != len(places) {
		s.fail("promise 1: the instances have run %d calls, and only %d were accepted", len(places), expected)
	}
	s.reached["calls to instances checked"] += expected
	h.checkErased()
}

func (h *herd) checkOrder(places map[string]herdPlace, a, b *herdCall) {
	if a.address != b.address {
		return
	}
	if a.from == b.from && places[b.ID].before(places[a.ID]) {
		h.s.fail("promise 2: %s has run %s before %s", a.address, b.ID, a.ID)
	}
	if places[b.ID].before(places[a.ID]) {
		a, b = b, a
	}
	if a.To != "" && a.To == b.To && places[a.ID].before(places[b.ID]) && places[testservice.Relayed(b.ID)].before(places[testservice.Relayed(a.ID)]) {
		h.s.fail("promise 2: %s has run the calls of %s the wrong way round, for %s and %s", a.To, a.address, a.ID, b.ID)
	}
}

// checkErased destroys every instance. The partitions must then come to hold nothing but their lists of migrations.
func (h *herd) checkErased() {
	s, last := h.s, &herdCaller{sessions: map[string]*session{}}
	for _, key := range h.keys {
		h.call(last, className+"@"+key, testservice.InstanceDestroy)
	}
	s.await(waitLimit, s.clients.pending)
	s.await(waitLimit, func() string {
		for _, g := range s.groups {
			for _, load := range s.loadOfAll(g) {
				if _, isPartition := grid.ClassOf(load.Address); isPartition && h.keysIn(g, load.Service) > 1 {
					return load.Address + " keeps keys of destroyed instances"
				}
			}
		}
		return ""
	})
}

func (s *simulation) loadOfAll(g *group) []*control.ServiceLoad {
	return g.leaderAnswers(&control.Question{Kind: &control.Question_Load{Load: &control.LoadQuestion{All: true}}}).GetLoad().GetTop()
}

func (h *herd) keysIn(g *group, service uint32) int64 {
	q := &control.InspectQuestion{Service: service, Request: &apiv1.InspectRequest{List: apiv1.InspectRequest_LIST_KEYS}}
	return g.leaderAnswers(&control.Question{Kind: &control.Question_Inspect{Inspect: q}}).GetInspection().GetKeys().GetTotal()
}

func (g *group) leaderAnswers(q *control.Question) *control.Report {
	if leader := g.leader(); leader != nil {
		return leader.ask(q)
	}
	return nil
}
