package sim

import (
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	code "meridian/internal/protocol/outcome"
	"meridian/internal/sandbox"
	"meridian/internal/testing/sim/testservice"
)

// Each reading is checked as it ends: see queries.go. These tests bring about the cases, and say which must have a reply.

func (s *simulation) resultOf(r *reading) *reading {
	s.await(waitLimit, func() string { return unless(r.ended, "a query has not ended") })
	return r
}

func (s *simulation) expectReplies(readings ...*reading) {
	for _, r := range readings {
		s.expect(s.resultOf(r).Code == code.Replied, "a query has ended with %v: %s", r.Code, r.Body)
	}
}

// readMany makes so many queries at once that every replica gets some.
func (s *simulation) readMany(through *gateway, to *service, timeout time.Duration) (readings []*reading) {
	for range 32 {
		readings = append(readings, s.read(through, to, timeout))
	}
	return readings
}

// writeThrough has a call confirmed by way of one gateway.
func (s *simulation) writeThrough(g *gateway, to *service) {
	from := s.newSession(to)
	from.attempt = func(c *call) { s.attemptThrough(g, c) }
	s.outcomeOf(s.perform(from, testservice.Task{Keys: 8, Writes: 1}))
}

// warmUp leaves a gateway sure that a service's group is quiet, so that it sends its next queries before it has their floor.
func (s *simulation) warmUp(g *gateway, to *service) {
	for range 3 {
		s.expectReplies(s.readMany(g, to, time.Second)...)
	}
}

func (s *simulation) isolate(members ...*member) (mend func()) {
	has := func(id grid.NodeID) bool {
		return slices.ContainsFunc(members, func(m *member) bool { return m.id == id })
	}
	return s.sever(func(from, to grid.NodeID) bool { return from.Group == to.Group && has(from) != has(to) })
}

func TestEveryFollowerAnswersQueriesAndNoEntryIsMade(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.writeThrough(s.gateways[0], c)
		s.warmUp(s.gateways[1], c)
		s.pass(time.Second)
		commit := g.leader().replica.Health().Commit
		for range 20 {
			s.expectReplies(s.readMany(s.gateways[1], c, time.Second)...)
		}
		s.pass(200 * time.Millisecond)
		for _, m := range g.members {
			h := m.replica.Health()
			s.expect((h.Queries > 50) == (m != g.leader()) && h.Commit == commit, "%v has answered %d queries, and has committed %d entries", m, h.Queries, h.Commit-commit)
		}
	})
}

func TestAFormerLeaderThatWasPausedGivesNoStaleAnswer(t *testing.T) {
	scenario(t, calm(1, 5), func(s *simulation) {
		c, g, reader := s.deployOn(0)[0], s.groups[0], s.gateways[1]
		s.writeThrough(s.gateways[0], c)
		s.warmUp(reader, c)
		old := g.leader()
		loyal := except(g.members, old)[0]
		others := except(g.members, old, loyal)
		mendGroup, resume := s.isolate(old, loyal), s.pause(old)
		unreached := func(id grid.NodeID) bool {
			return id == s.gateways[0].id || slices.ContainsFunc(others, func(m *member) bool { return m.id == id })
		}
		mendReader := s.sever(func(from, to grid.NodeID) bool { return from == reader.id && unreached(to) })
		mendWriter := s.sever(func(from, to grid.NodeID) bool { return from == s.gateways[0].id && (to == old.id || to == loyal.id) }) // so those know of no later entry
		s.writeThrough(s.gateways[0], c)
		alone := s.readMany(reader, c, 300*time.Millisecond)
		resume()
		for _, r := range alone {
			s.expect(s.resultOf(r).Code == code.Unavailable, "a minority has answered a query with %v", r.Code)
		}
		mendReader()
		s.expectReplies(s.readMany(reader, c, 5*time.Second)...)
		mendGroup()
		mendWriter()
	})
}

func TestAFollowerThatIsBehindAnswersNoQuery(t *testing.T) {
	t.Parallel()
	for name, hinder := range map[string]func(*simulation, *member) func(){
		"cut off from its peers": func(s *simulation, m *member) func() { return s.isolate(m) },
		"paused":                 (*simulation).pause,
		"slow to apply": func(s *simulation, m *member) func() {
			m.hardware.Hung = []string{"machine"}
			return func() { m.hardware.Hung = nil }
		},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				c, g, reader := s.deployOn(0)[0], s.groups[0], s.gateways[1]
				s.warmUp(reader, c)
				mend := hinder(s, except(g.members, g.leader())[0])
				for range 10 {
					s.writeThrough(s.gateways[0], c)
					s.expectReplies(s.readMany(reader, c, 400*time.Millisecond)...)
					s.expectReplies(s.readMany(reader, c, 400*time.Millisecond)...)
				}
				mend()
			})
		})
	}
}

// The restored replica and the one that was cut off are a majority, and neither has the last call.
func TestARestoredOldDiskGivesNoReadIndex(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, g, reader := s.deployOn(0)[0], s.groups[0], s.gateways[1]
		s.warmUp(reader, c)
		s.pass(time.Second)
		leader := g.leader()
		restored, behind := except(g.members, leader)[0], except(g.members, leader)[1]
		restored.backup, restored.backedUp = restored.disk.Image(), restored.installed
		mend := s.isolate(behind)
		s.writeThrough(s.gateways[0], c)
		resume := s.pause(leader)
		s.rewind(restored)()
		s.pass(100 * time.Millisecond)
		for _, r := range s.readMany(reader, c, 2*time.Second) {
			s.expect(s.resultOf(r).Code == code.Unavailable, "a query has ended with %v", r.Code)
		}
		mend()
		resume()
		s.expectReplies(s.readMany(reader, c, waitLimit/2)...)
	})
}

// The leader runs an entry that no follower gets, and that its successor then replaces.
func TestAQueryShowsNoEntryThatIsNotCommitted(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, g, reader := s.deployOn(0)[0], s.groups[0], s.gateways[1]
		s.writeThrough(s.gateways[0], c)
		s.warmUp(reader, c)
		s.pass(time.Second)
		leader := g.leader()
		unreached := except(g.members, leader)[0] // so every round has the leader's log
		mend, mendReader := s.isolate(leader), s.sever(func(from, to grid.NodeID) bool { return from == reader.id && to == unreached.id })
		s.ask(c, testservice.Task{Keys: 8, Writes: 1})
		s.await(time.Second, func() string {
			return unless(slices.ContainsFunc(leader.tentative, func(e execution) bool { return len(e.drafts) > 0 }), "the leader has not run the call")
		})
		s.expectReplies(s.readMany(reader, c, 10*time.Second)...)
		s.awaitCalls()
		mend()
		mendReader()
	})
}

func TestAQueryShowsNoStateOfAReplicaThatHasDiverged(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.warmUp(s.gateways[1], c)
		s.diverge(except(g.members, g.leader())[0])
		var readings []*reading
		stop := s.keepCalling(c, 5*time.Millisecond, testservice.Task{Keys: 8, Writes: 1})
		for range 300 {
			readings = append(readings, s.read(s.gateways[1], c, waitLimit/2), s.read(s.gateways[1], c, waitLimit/2))
			s.pass(time.Millisecond)
		}
		stop()
		s.expectReplies(readings...)
		s.expectEvent("diverged")
	})
}

func TestQueriesFollowEveryPhaseOfAMove(t *testing.T) {
	t.Parallel()
	for name, bytes := range map[string]int{"in the log": 2 << 10, "as a copy": 200 << 10} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				c := s.deployOn(0)[0]
				s.fill(c, bytes)
				s.awaitCalls()
				stop, going := s.keepCalling(c, 3*time.Millisecond, testservice.Task{Keys: 8, Writes: 1}), true
				var readings []*reading
				read := func() { readings = append(readings, s.read(pick(s.Rand, s.gateways...), c, 5*time.Second)) }
				s.often(time.Millisecond, func() bool { read(); return going })
				for _, destination := range []grid.GroupID{1, 0} {
					for _, phase := range phases {
						s.when(phase, func(*sighting) { read() })
					}
					s.move(c, destination)
				}
				going = false
				stop()
				s.pass(10 * time.Millisecond)
				s.expectReplies(readings...)
				s.expect(s.resultOf(s.read(s.gateways[0], c, time.Second)).Route == grid.Route{Owner: 0, Epoch: 3}, "a query names the wrong owner")
			})
		})
	}
}

// The source doesn't hear that the move is committed, and one gateway has yet to.
func TestAFrozenSourceAnswersNoQuery(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		c, reader := s.deployOn(0)[0], s.gateways[1]
		s.warmUp(reader, c)
		id, thaw := s.freeze(c, 1)
		mend := s.cutLinks(grid.Registry, 0)
		thaw()
		s.awaitPhase(id, phaseSettled)
		s.writeThrough(s.gateways[0], c)
		held := s.readMany(reader, c, waitLimit/2)
		s.pass(time.Second)
		mend()
		s.expectReplies(held...)
		s.expect(held[0].Route.Owner == 1, "group %v has answered", held[0].Route.Owner)
	})
}

func TestAGatewayThatReachesOnlyTheLeaderStillQueries(t *testing.T) {
	scenario(t, calm(1, 5), func(s *simulation) {
		c, g, reader := s.deployOn(0)[0], s.groups[0], s.gateways[1]
		followers := except(g.members, g.leader())
		mend := s.sever(func(from, to grid.NodeID) bool {
			return from == reader.id && (to.Group == grid.Gateways || slices.ContainsFunc(followers, func(m *member) bool { return m.id == to }))
		})
		for range 3 {
			s.writeThrough(s.gateways[0], c)
			s.expectReplies(s.readMany(reader, c, time.Second)...)
		}
		mend()
	})
}

// A client could carry what it has read to a group that has yet to cut.
func TestAQueryWaitsForABackupsCut(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		c, reader := s.deployOn(0)[0], s.gateways[1]
		s.warmUp(reader, c)
		step := func(step apiv1.SnapshotRequest_Step) {
			s.expect(s.stepCut(s.groups[0], step).GetHolds(), "the leader doesn't hold its answers at %v", step)
		}
		step(apiv1.SnapshotRequest_STEP_HOLD)
		step(apiv1.SnapshotRequest_STEP_CUT)
		held := s.readMany(reader, c, 5*time.Second)
		s.pass(300 * time.Millisecond)
		s.expect(!slices.ContainsFunc(held, func(r *reading) bool { return r.ended }), "a query has shown the later side of the cut")
		step(apiv1.SnapshotRequest_STEP_RESUME)
		s.expectReplies(held...)
	})
}

func (s *simulation) stepCut(g *group, step apiv1.SnapshotRequest_Step) (response *apiv1.SnapshotResponse) {
	request := &apiv1.SnapshotRequest{Group: uint32(g.id), Step: step, Cut: 1, Hold: durationpb.New(time.Second)}
	answered := false
	s.gateways[0].router.Ask(g.id, &control.Question{Kind: &control.Question_Snapshot{Snapshot: request}}, time.Second, func(r *control.Report, _ error) {
		response, answered = r.GetSnapshot(), true
	})
	s.await(waitLimit, func() string { return unless(answered, "a step of the cut has no answer") })
	return response
}

func TestAQueryHasAnInstanceMigrateFirst(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.load = func(code []byte) (sandbox.Program, error) {
			program, _ := testservice.LoadClass(code)
			return program, nil
		}
		h := s.deployHerd(1, 8)
		for _, key := range h.keys {
			h.call(h.callers[0], className+"@"+key, testservice.InstanceNote)
		}
		s.awaitCalls()
		h.upgrade(grid.PartitionAddress(className, 0))
		s.await(waitLimit, s.operator.pending)
		for _, key := range h.keys {
			first, second := h.read(className+"@"+key), h.read(className+"@"+key)
			s.expectReplies(first, second)
			s.expect(strings.Contains(string(first.Body), `"Edition":"2"`), "%s shows %s", key, first.Body)
		}
		ran := func() uint64 {
			return s.groups[0].leaderAnswers(&control.Question{Kind: &control.Question_Load{Load: new(control.LoadQuestion)}}).Load.Calls
		}
		s.pass(2 * time.Second) // until that count is up to date
		calls := ran()
		s.expectReplies(h.read(className+"@"+h.keys[7]), h.read(className+"@nobody"))
		s.pass(2 * time.Second)
		s.expect(ran() == calls, "a query has needed another call")
		h.audit()
	})
}

// costly makes each query of a service take that much fuel.
type costly struct {
	sandbox.Program
	address string
	work    time.Duration
}

func (p costly) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	used, err := p.Program.Run(h, m, fuel)
	if m.Kind == sandbox.KindQuery && m.Self == p.address {
		used = p.work.Microseconds() * sandbox.FuelPerMicrosecond
	}
	return used, err
}

func TestAFloodOfSlowQueriesIsRefusedAndCostsItsNeighbourNoReply(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program { return costly{p, "s1", 20 * time.Millisecond} }
		services := s.deployOn(0, 0)
		s.warmUp(s.gateways[0], services[1])
		var flood []*reading
		for range 50 {
			flood = append(flood, s.readMany(s.gateways[0], services[0], 5*time.Second)...)
			s.expectReplies(s.read(s.gateways[0], services[1], 200*time.Millisecond))
			s.pass(10 * time.Millisecond)
		}
		ends := map[code.Code]int{}
		for _, r := range flood {
			ends[s.resultOf(r).Code]++
		}
		s.expect(len(ends) == 2 && ends[code.Replied] > 0 && ends[code.Overloaded] > ends[code.Replied], "the flood has ended with %v", ends)
	})
}

func TestQueriesCountTowardAQuotaAndAreRefusedBeforeCalls(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program { return costly{p, meteredTenant + ":s1", time.Millisecond} }
		c := s.deployForAcme(&apiv1.Quotas{Cpu: new(0.1)}, 0)[0]
		const seconds = 5
		var readings []*reading
		var calls []*call
		for i := range seconds * 1000 {
			if readings = append(readings, s.read(s.gateways[i%2], c, time.Second)); i%100 == 0 {
				calls = append(calls, s.ask(c, testservice.Task{}))
			}
			s.pass(time.Millisecond)
		}
		ends := map[code.Code]int{}
		for _, r := range readings {
			ends[s.resultOf(r).Code]++
		}
		paid := seconds * 100
		s.expect(len(ends) == 2 && ends[code.RateLimited] > 0 && ends[code.Replied] > paid*3/4 && ends[code.Replied] < paid*5/4, "the queries have ended with %v", ends)
		for _, c := range calls {
			s.expect(s.outcomeOf(c).status == grid.Replied && c.attempts == 1, "a call has taken %d attempts", c.attempts)
		}
	})
}

// A starveling is refused memory in a query, as long as the test has refusals left.
type starveling struct {
	sandbox.Program
	refusals *int
	trouble  error
}

func (p *starveling) Trouble() error { return p.trouble }

func (p *starveling) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	if m.Kind == sandbox.KindQuery && *p.refusals > 0 {
		*p.refusals, p.trouble = *p.refusals-1, errors.New("no memory")
	}
	if p.trouble != nil {
		return fuel, p.trouble
	}
	return p.Program.Run(h, m, fuel)
}

// S4102
func TestAQueryThatIsRefusedMemoryIsUnavailableOrAnsweredElsewhere(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		refusals := math.MaxInt
		s.wrap = func(p sandbox.Program) sandbox.Program { return &starveling{Program: p, refusals: &refusals} }
		c := s.deployOn(0)[0]
		r := s.resultOf(s.read(s.gateways[0], c, 2*time.Second))
		s.expect(r.Code == code.Unavailable && refusals < math.MaxInt, "the query has ended with %v: %s", r.Code, r.Body)
		s.writeThrough(s.gateways[0], c)
		refusals = 2
		s.expectReplies(s.readMany(s.gateways[0], c, 10*time.Second)...)
	})
}
