package sim

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	apiv1 "meridian/api/v1"
	"meridian/internal/gateway/autopilot"
	"meridian/internal/gateway/landscape"
	"meridian/internal/gateway/router"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// A cockpit is the grid as one gateway's autopilot reaches it.
type cockpit struct {
	s *simulation
	g *gateway
	// pass lets time go by. In a flight, the other gateways' autopilots run meanwhile.
	pass func(time.Duration)
}

func (s *simulation) cockpit(gateway int) cockpit { return cockpit{s, s.gateways[gateway], s.pass} }

// waitFor passes time until a gateway has called done n times, or the timeout is over.
func (c cockpit) waitFor(n int, timeout time.Duration, begin func(i int, done func())) {
	open := n
	for i := range n {
		begin(i, func() { open-- })
	}
	for end := c.s.Now() + timeout + time.Second; open > 0 && c.s.Now() < end; {
		c.pass(500 * time.Microsecond)
	}
}

func (c cockpit) query(q *request.Query, body proto.Message) error {
	err, question := errors.New("no answer"), q.Question()
	question.Confirmed = true
	c.waitFor(1, time.Second, func(_ int, done func()) {
		c.g.router.Ask(grid.Registry, question, time.Second, func(report *control.Report, failure error) {
			if failure == nil && report.Error == "" {
				_, err = request.Decode(report.Registry, body)
			}
			done()
		})
	})
	return err
}

func (c cockpit) Now() time.Time                  { return c.g.router.Now() }
func (c cockpit) Elapsed() time.Duration          { return c.s.Now() }
func (c cockpit) Machine(node grid.NodeID) string { return "" }
func (c cockpit) LongWaits() grid.GroupSet        { return c.g.router.LongWaits() }
func (c cockpit) ExpectRelief(r router.Relief)    { c.g.router.ExpectRelief(r) }

func (c cockpit) Sleep(d time.Duration) bool {
	c.pass(max(d, 0))
	return true
}

func (c cockpit) Survey(services bool) (*request.Survey, error) {
	survey := new(request.Survey)
	return survey, c.query(&request.Query{Kind: &request.Query_Survey{Survey: &request.SurveyQuery{Services: services, Now: c.Now().UnixNano()}}}, survey)
}

func (c cockpit) Moves(q *apiv1.ListMovesRequest) (*apiv1.ListMovesResponse, error) {
	listed := new(apiv1.ListMovesResponse)
	return listed, c.query(&request.Query{Kind: &request.Query_Moves{Moves: q}}, listed)
}

func (c cockpit) Loads(asks []landscape.Ask) []*control.Load {
	loads := make([]*control.Load, len(asks))
	c.waitFor(len(asks), 5*time.Second, func(i int, done func()) {
		q := &control.Question{Kind: &control.Question_Load{Load: &control.LoadQuestion{All: asks[i].Services}}}
		c.g.router.Ask(grid.GroupID(asks[i].Group), q, asks[i].Timeout, func(report *control.Report, _ error) { loads[i] = report.GetLoad(); done() })
	})
	return loads
}

func (c cockpit) Held() landscape.Held {
	held := landscape.Held{Overloaded: c.g.router.Overloaded(), Gateways: len(c.s.gateways)}
	c.waitFor(1, 0, func(_ int, done func()) {
		c.g.router.Backlogs(func(backlogs []router.Backlog) { held.Backlogs = backlogs; done() })
	})
	return held
}

func (c cockpit) Order(o *request.Order) (response *apiv1.OrderResponse, err error) {
	response, o.Request.Key = new(apiv1.OrderResponse), c.s.operator.key()
	answered := false
	c.s.command(&request.Command{Kind: &request.Command_Order{Order: o}}, response, func(refusal error) { err, answered = refusal, true })
	for end := c.s.Now() + waitLimit; !answered; c.pass(500 * time.Microsecond) {
		c.s.expect(c.s.Now() <= end, "the autopilot's order has had no answer for %v", waitLimit)
	}
	c.s.operator.accepted = append(c.s.operator.accepted, response.Moves...)
	return response, err
}

func (c cockpit) Leaders(groups []*apiv1.Group) []grid.Leadership {
	leaders := make([]grid.Leadership, len(groups))
	c.waitFor(len(groups), 0, func(i int, done func()) {
		c.g.router.Leader(grid.GroupID(groups[i].Group), func(l grid.Leadership) { leaders[i] = l; done() })
	})
	return leaders
}

func (c cockpit) Healths(groups []*apiv1.Group) (healths [][]*control.Health) {
	for _, g := range groups {
		var replicas []*control.Health
		for _, m := range c.s.group(grid.GroupID(g.Group)).members {
			replicas = append(replicas, m.ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth())
		}
		healths = append(healths, replicas)
	}
	return healths
}

func (c cockpit) HandOver(group uint32, h *control.HandOver) {
	c.g.router.Ask(grid.GroupID(group), &control.Question{Kind: &control.Question_HandOver{HandOver: h}}, time.Second, func(*control.Report, error) {})
}

// setPaces gives each group's machines a speed. It must come before any deploy.
func (s *simulation) setPaces(paces ...float64) {
	for i, pace := range paces {
		for _, m := range s.groups[i].members {
			m.hardware.Pace = pace
		}
	}
}

// heat deploys n services on a group, each of which is offered a share of a usual machine's time until stop is called.
func (s *simulation) heat(on grid.GroupID, n int, share float64) (services []*service, stop func()) {
	const work = 5 * time.Millisecond
	services, going := s.deployOn(slices.Repeat([]grid.GroupID{on}, n)...), true
	clients := 1
	if share > 0.5 { // so many that its calls pile up, though each client waits for its own
		clients = 40
	}
	for _, c := range slices.Repeat(services, clients) {
		s.stream(c, time.Duration(float64(clients)*float64(work)/share), func() bool { return going }, func() testservice.Task { return testservice.Task{Work: work} })
	}
	return services, func() { going = false }
}

// fly turns the autopilot on, and runs that of each gateway for a time. It returns where the moves of that time have gone, by service.
func (s *simulation) fly(d time.Duration) map[string][]uint32 {
	s.command(&request.Command{Kind: &request.Command_SetAutopilot{SetAutopilot: &apiv1.SetAutopilotRequest{On: new(true)}}}, nil, s.must("the autopilot"))
	log := slog.New(slog.DiscardHandler)
	if *tell {
		log = slog.Default()
	}
	before, went, end := len(s.operator.accepted), map[string][]uint32{}, s.Now()+d
	type flight struct {
		resume func() (time.Duration, bool)
		wakeAt time.Duration
	}
	var flights []*flight
	for _, g := range s.gateways {
		resume, _ := iter.Pull(func(sleepUntil func(time.Duration) bool) {
			for p := autopilot.New(cockpit{s, g, func(d time.Duration) { sleepUntil(s.Now() + d) }}, log); s.Now() < end; p.Listen() {
				p.Step()
			}
		})
		flights = append(flights, &flight{resume, s.Now()})
	}
	for len(flights) > 0 {
		next := slices.MinFunc(flights, func(a, b *flight) int { return cmp.Compare(a.wakeAt, b.wakeAt) })
		s.pass(max(0, next.wakeAt-s.Now()))
		var flying bool
		if next.wakeAt, flying = next.resume(); !flying {
			flights = slices.DeleteFunc(flights, func(f *flight) bool { return f == next })
		}
	}
	for _, m := range s.operator.accepted[before:] {
		went[m.Address] = append(went[m.Address], m.Destination)
	}
	return went
}

func (s *simulation) expectLoadsBelow(most float64) {
	for _, g := range s.groups {
		load := landscape.LoadOf(s.cockpit(0).Loads([]landscape.Ask{{Group: uint32(g.id), Timeout: time.Second}})[0])
		s.expect(load < most, "group %d stays at %.2f", g.id, load)
	}
}

func (s *simulation) expectOnlyTo(went map[string][]uint32, groups ...uint32) {
	s.expect(len(went) > 0, "nothing has moved")
	for address, path := range went {
		s.expect(len(path) == 1 && slices.Contains(groups, path[0]), "%s has gone to the groups %v", address, path)
	}
}

func TestTheAutopilotPartsTwoServicesThatOverloadTheirGroup(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		s.setPaces(1, 1, 1)
		_, stop0 := s.heat(0, 2, 0.65)
		_, stop1 := s.heat(1, 2, 0.1)
		_, stop2 := s.heat(2, 2, 0.1)
		s.pass(4 * time.Second)
		went := s.fly(3 * time.Second)
		s.expect(len(went) > 0, "no service has moved in 3 s")
		s.fly(8 * time.Second)
		s.expectLoadsBelow(0.95)
		stop0()
		stop1()
		stop2()
	})
}

func TestTheAutopilotTakesBackWhatAWeakGroupCannotBear(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		s.setPaces(1, 4)
		_, stop := s.heat(0, 14, 0.06)
		s.pass(4 * time.Second)
		went, back := s.fly(25*time.Second), 0
		for address, path := range went {
			s.expect(len(path) <= 2, "%s has gone to the groups %v", address, path)
			back += len(path) - 1
		}
		s.expect(back > 0, "no move was taken back: %v", went)
		s.expectLoadsBelow(0.9)
		s.expect(len(s.fly(10*time.Second)) == 0, "autopilots that have just started make the mistake again")
		stop()
	})
}

func TestTheAutopilotGivesNothingToAHotGroupThatHasJustRestarted(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		s.setPaces(1, 1, 1)
		_, stop0 := s.heat(0, 10, 0.11)
		_, stop1 := s.heat(1, 10, 0.065)
		_, stop2 := s.heat(2, 2, 0.15)
		s.pass(4 * time.Second)
		s.killGroup(s.groups[1])
		s.pass(time.Second)
		s.restart(s.groups[1].members)
		s.await(waitLimit, func() string { return unless(s.groups[1].leader() != nil, "no leader") })
		s.expectOnlyTo(s.fly(2500*time.Millisecond), 2)
		stop0()
		stop1()
		stop2()
	})
}

func TestTheAutopilotPassesOverSickGroups(t *testing.T) {
	scenario(t, calm(4, 3), func(s *simulation) {
		s.setPaces(1, 1, 1, 1)
		_, stop0 := s.heat(0, 12, 0.07)
		_, stop2 := s.heat(2, 1, 0.03)
		_, stop3 := s.heat(3, 1, 0.15)
		lost := except(s.groups[1].members, s.groups[1].leader())[0]
		lost.kill()
		for _, m := range s.groups[2].members {
			m.hardware.Floor[world.Sync] = 300 * time.Millisecond
		}
		s.pass(8 * time.Second)
		s.expectOnlyTo(s.fly(5*time.Second), 3)
		for _, m := range s.groups[2].members {
			m.hardware.Floor[world.Sync] = 0
		}
		lost.start()
		stop0()
		stop2()
		stop3()
	})
}

func TestTheAutopilotRelievesAGroupWhoseLogIsFull(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Replica.EntryBytes.Set(256); l.Router.FrameBytes.Set(1) }
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 0, 0, 0, 0, 0)
		for _, m := range slices.Concat(s.groups[0].members, s.groups[1].members) {
			m.hardware.Floor[world.Sync] = 30 * time.Millisecond
		}
		var stops []func()
		for _, c := range services {
			stops = append(stops, s.keepCalling(c, 28*time.Millisecond, testservice.Task{}))
		}
		s.pass(4 * time.Second)
		s.expectOnlyTo(s.fly(10*time.Second), 1)
		s.expectLoadsBelow(0.95)
		for _, stop := range stops {
			stop()
		}
	})
}

func TestTheAutopilotRelievesOneGroupWhileAnothersMoveIsStuck(t *testing.T) {
	scenario(t, calm(4, 3), func(s *simulation) {
		s.setPaces(1, 1, 1, 1)
		_, stop0 := s.heat(0, 2, 0.45)
		s.pass(4 * time.Second)
		mend := s.sever(func(from, to grid.NodeID) bool { return from.Group == 0 && to.Group > 0 && to.Group < 4 })
		s.expectOnlyTo(s.fly(2*time.Second), 1)
		_, stop2 := s.heat(2, 6, 0.18)
		s.expectOnlyTo(s.fly(3*time.Second), 1, 3) // and not to group 0, which still has all its load
		stuck := s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{s.operator.accepted[0].Id}})[0]
		s.expect(!stuck.Phase.Ended(), "the first move has ended")
		mend()
		stop0()
		stop2()
	})
}

func TestTheAutopilotCoolsAWanderingHotSpotWhileLeadersDie(t *testing.T) {
	scenario(t, calm(4, 3), func(s *simulation) {
		s.setPaces(1, 1, 1, 1)
		s.pass(4 * time.Second)
		for round := range 4 {
			hot := grid.GroupID(s.Rand.IntN(4))
			n := []int{3, 30, 8, 16}[round]
			_, stop := s.heat(hot, n, 1.2/float64(n))
			victim := pick(s.Rand, s.allGroups()...).leader()
			s.After(s.Between(300*time.Millisecond, 2*time.Second), victim.kill)
			s.After(3*time.Second, victim.start)
			s.expectOnlyTo(s.fly(12*time.Second), 0, 1, 2, 3)
			s.expectLoadsBelow(0.85)
			stop()
		}
	})
}

func TestLeadersThatHavePiledUpInAZoneAreSpread(t *testing.T) {
	shape := calm(5, 3)
	shape.zoning = zoning{zones: 3}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 1)
		stop := s.keepCalling(services[0], 50*time.Millisecond, relay(services[1], 1))
		leaders := func() string {
			var inZone [3]int
			for _, g := range s.allGroups() {
				if m := g.leader(); m != nil {
					inZone[m.id.Index]++
				}
			}
			return fmt.Sprint(inZone)
		}
		for _, index := range []int{1, 2} { // as a rolling restart may leave them
			for _, g := range s.allGroups() {
				if m := g.leader(); int(m.id.Index) == index {
					s.cockpit(0).HandOver(uint32(g.id), &control.HandOver{Term: m.replica.Health().Term})
				}
			}
			s.pass(2 * time.Second)
		}
		s.expect(leaders() == "[6 0 0]", "the zones lead %s groups at first", leaders())
		asked, log := s.reached["event: lead handed over on request"], slog.New(slog.DiscardHandler)
		spreaders := []*autopilot.Spreader{autopilot.NewSpreader(s.cockpit(0), log), autopilot.NewSpreader(s.cockpit(1), log)}
		for range 8 {
			s.pass(autopilot.SpreadEvery)
			spreaders[0].Step()
			spreaders[1].Step()
		}
		asked = s.reached["event: lead handed over on request"] - asked
		s.expect(leaders() == "[2 2 2]" && asked <= 8, "after %d requests the zones lead %s groups", asked, leaders())
		stop()
	})
}
