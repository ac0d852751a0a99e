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
	"meridian/internal/gateway/fanout"
	"meridian/internal/gateway/router"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/sandbox"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// A topic seed is an ordinary one, in which plain services and instances of a class also publish events, and are moved and destroyed
// meanwhile. Listeners, quick and slow, follow them through the gateways' real hubs, and resume elsewhere when they lose one: see listeners.go.
// Of every four seeds one has a rollout, one restores a backup, and one loses a group and revives its services.

const crierClass = "criers"

var crierTopics = []string{"a", "a.b"}

// An audience is all listeners, and what has been published for them. It outlasts a restore.
type audience struct {
	addresses []string
	services  []*service
	listeners []*listener
	cries     int

	mayFallBehind bool                  // topics keep less than they are given
	destroyed     map[string]bool       // the instances that have been asked to
	runs          map[string]string     // by cry: the run that has counted, or "" if none has
	heard         map[eventID]string    // the names of the events that any listener has had
	heardRuns     map[string]string     // by cry
	latest        map[topicID]events.ID // that any listener has had from this grid
}

type topicID struct{ address, topic string }

type eventID struct {
	topicID
	events.ID
}

// onlyForTopics is true of the limits that only a topic seed draws, so that every other stays the run that it was.
func onlyForTopics(spec limits.Spec) bool {
	return strings.HasPrefix(spec.Name, "Topics.") || strings.HasPrefix(spec.Name, "Fanout.")
}

// RunTopics is Run for a topic seed.
func RunTopics(ctx context.Context, seed uint64, log io.Writer) Result {
	s := newSimulation(seed, log)
	s.interruption = ctx.Err
	s.setup = drawSetup(s.Universe)
	// The audit excuses no cry for a limit of calls, a full disk or a wrong clock.
	drawn := s.setup.drawn.values
	maps.DeleteFunc(drawn, func(name string, _ int64) bool {
		return !strings.HasPrefix(name, "Queries.") && (!strings.HasPrefix(name, "Move.") || !slices.Contains(oftenDrawn, name))
	})
	for _, spec := range limits.Specs() {
		if onlyForTopics(spec) && s.Chance(0.4) {
			drawn[spec.Name] = drawValue(s.Rand, spec)
		}
	}
	if s.Chance(0.3) {
		drawn["Topics.KeptEvents"], drawn["Topics.KeptBytes"] = pick[int64](s.Rand, 1, 4, 20), pick[int64](s.Rand, 1, 2000)
	}
	s.setup.excluded = []string{"clock jump", "fast clocks in a group", "time passes", "full disks"}
	if seed%4 == 0 {
		s.setup.rollouts.count = 1
	} else if seed%4 == 3 {
		s.setup.wide, s.setup.weather.Repeat = new(widening), 0
		s.prepareForRevival()
	}
	s.gatherAudience()
	_, s.audience.mayFallBehind = drawn["Topics.KeptBytes"]
	return s.playBeside(s.deployCriers, s.keepCrying, s.auditAudience, (*simulation).resumeListeners)
}

// gatherAudience comes before the grid boots.
func (s *simulation) gatherAudience() {
	s.audience = &audience{
		destroyed: map[string]bool{}, runs: map[string]string{}, heard: map[eventID]string{}, heardRuns: map[string]string{}, latest: map[topicID]events.ID{},
	}
	s.load = func(code []byte) (sandbox.Program, error) {
		program, _ := testservice.LoadCrier(code)
		return program, nil
	}
}

func (s *simulation) startHub(g *gateway) {
	if s.audience != nil {
		g.hub = fanout.New(g.router, g.life, s.newLimits())
	}
}

func (s *simulation) deployCriers() {
	a := s.audience
	a.addresses = s.deployEverywhere("crier", crierClass, testservice.CrierModule)
	s.await(waitLimit, s.operator.pending)
	a.services = s.findDeployed("crier")
}

// deployEverywhere puts a module on each group, and in a class of two partitions. It returns addresses to call.
func (s *simulation) deployEverywhere(name, class string, code []byte) (addresses []string) {
	module := &apiv1.Module{Code: code}
	plain := &apiv1.DeployRequest{Module: module, Key: s.operator.key()}
	for i := range s.setup.groups {
		addresses = append(addresses, fmt.Sprint(name, "-", i))
		plain.Services = append(plain.Services, &apiv1.NewService{Address: addresses[i], Group: new(uint32(i))})
	}
	partitions := &apiv1.DeployRequest{Module: module, Key: s.operator.key(), Class: &apiv1.NewClass{Partition: &apiv1.NewService{Address: class}, Partitions: 2}}
	s.command(&request.Command{Kind: &request.Command_Deploy{Deploy: plain}}, nil, s.must("the plain services"))
	s.command(&request.Command{ClassSecret: fmt.Appendf(nil, "%016x", s.Rand.Uint64()), Kind: &request.Command_Deploy{Deploy: partitions}}, nil, s.must("their class"))
	return append(addresses, class+"@a", class+"@b", class+"@c")
}

// findDeployed returns those plain services and partitions, for the check of moves. Each may be revived once.
func (s *simulation) findDeployed(name string) (services []*service) {
	for _, row := range s.listServices(&apiv1.ListServicesRequest{Search: name}) {
		services = append(services, &service{address: row.Address, born: grid.GroupID(row.Group), doomed: true, revivals: 1})
	}
	return services
}

func (s *simulation) anyTopic() topicID {
	return topicID{pick(s.Rand, s.audience.addresses...), pick(s.Rand, crierTopics...)}
}

// keepCrying has services publish, listeners come and go, and the operator move the services.
func (s *simulation) keepCrying(goOn func() bool) {
	s.often(max(s.setup.callGap, 10*time.Millisecond), func() bool {
		for to, n := s.anyTopic(), pick(s.Rand, 1, 1, 2, 6); n > 0; n-- {
			s.cry(to)
		}
		return goOn()
	})
	s.often(50*time.Millisecond, func() bool {
		if all := s.audience.listeners; len(all) < 40 {
			s.listen(s.anyTopic())
		} else if s.Chance(0.3) {
			pick(s.Rand, all...).connect()
		}
		return goOn()
	})
	s.often(s.setup.orderGap, func() bool {
		s.moveCrier(s.anyTopic().address)
		return goOn()
	})
}

func (s *simulation) moveCrier(address string) {
	move := &apiv1.Placement{Address: address, Group: uint32(s.Rand.IntN(s.setup.groups))}
	s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{move}}, func(*apiv1.OrderResponse) {})
}

func (s *simulation) cry(to topicID) {
	a := s.audience
	a.cries++
	c := testservice.Cry{
		ID: fmt.Sprint("cry ", a.cries), Topic: to.topic, Events: pick(s.Rand, 1, 1, 1, 2, 9), Fails: s.Chance(0.05), Destroys: s.Chance(0.03),
		Padding: []byte(pick(s.Rand, "", "", "\n\nid: 1\n", " a\r\n", "\xff\x00", strings.Repeat("é", 300))),
	}
	if c.Destroys && strings.Contains(to.address, "@") {
		a.destroyed[to.address], c.Events = true, pick(s.Rand, 0, 0, 1, 30)
	}
	body, _ := json.Marshal(c)
	from := s.newSession(&service{address: to.address})
	from.eras = router.ClientsEra // or a restored or revived one may refuse it
	s.call(from, "cry", body, func(o *outcome) {
		if o.status == grid.Replied {
			a.runs[c.ID] = string(o.body)
		} else if string(o.body) == testservice.AsAsked {
			a.runs[c.ID] = ""
		} else if !s.deadGroupRetired() && s.origin == nil {
			s.fail("%s, at %s, has the status %d: %s", c.ID, to.address, o.status, o.body)
		}
	})
}

// awaitListeners wants each to come to the end of its topic.
func (s *simulation) awaitListeners() {
	s.await(waitLimit, s.clients.pending)
	ends := map[topicID]*events.ID{}
	for _, l := range s.audience.listeners {
		if _, asked := ends[l.topicID]; !asked {
			ends[l.topicID] = nil
			s.findEnd(l.topicID, func(end events.ID) { ends[l.topicID] = &end })
		}
	}
	s.await(waitLimit, func() string {
		for _, l := range s.audience.listeners {
			if end := ends[l.topicID]; end == nil || l.at != *end || l.atEnd {
				return fmt.Sprintf("%v has come to %v, and its topic ends at %v", l, l.at, end)
			}
		}
		return ""
	})
}

func (s *simulation) findEnd(of topicID, done func(events.ID)) {
	query := router.Query{Address: []byte(of.address), Method: []byte(events.Method), Body: events.Request{Topic: of.topic, AtEnd: true}.Append(nil), Timeout: time.Second}
	pick(s.Rand, s.gateways...).router.Query([]router.Query{query}, func(o router.Outcome) {
		if page, err := events.DecodePage(o.Body); o.Code == code.Replied && err == nil && !page.NotYet {
			done(page.End)
		} else {
			s.After(100*time.Millisecond, func() { s.findEnd(of, done) })
		}
	})
}

// auditAudience ends with single events in a calm grid. Nothing else then makes a gateway read, so it shows any headline that is missed.
func (s *simulation) auditAudience() {
	a := s.audience
	for _, l := range a.listeners {
		l.pause = 0
	}
	s.awaitListeners()
	for range 12 {
		to := s.anyTopic()
		if s.Chance(0.3) {
			s.moveCrier(to.address)
			s.pass(s.Between(time.Millisecond, time.Second))
		}
		s.listen(to).pause = 0
		for range pick(s.Rand, 1, 2, 3) {
			s.pass(s.Between(10*time.Microsecond, 5*time.Millisecond))
			s.cry(to)
		}
		s.awaitListeners()
	}
	for _, cry := range slices.Sorted(maps.Keys(a.heardRuns)) {
		if run, known := a.runs[cry]; known && run != a.heardRuns[cry] {
			s.fail("a listener has had an event of %q, and the run that has counted is %q", a.heardRuns[cry], run)
		}
	}
	s.settle()
}

// resumeListeners is the plot of a restored grid. Its topics go on from lower numbers than their listeners have had.
func (s *simulation) resumeListeners() {
	a := s.audience
	s.await(waitLimit, s.unreadyReplicas)
	clear(a.latest)
	for _, l := range a.listeners {
		l.s, l.member, l.connection = s, nil, l.connection+1
		s.After(s.Between(time.Millisecond, 3*time.Second), l.connect)
	}
	until := s.Now() + 3*time.Second
	s.keepCrying(func() bool { return s.Now() < until })
	s.pass(4 * time.Second)
	s.auditAudience()
	s.count("listeners checked after a restore")
}
