package sim

import (
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/registry/request"
	"meridian/internal/testing/sim/testservice"
)

// medianWait calls a service a thousand times a second.
func (s *simulation) medianWait(c *service) time.Duration {
	stop := s.keepCalling(c, time.Millisecond, testservice.Task{Writes: 1})
	s.pass(500 * time.Millisecond)
	before := len(s.clients.outcomes)
	s.pass(500 * time.Millisecond)
	stop()
	s.awaitCalls()
	var waits []time.Duration
	for _, o := range s.clients.outcomes[before:] {
		waits = append(waits, o.waited)
	}
	slices.Sort(waits)
	s.say("the median wait is %v", waits[len(waits)/2])
	return waits[len(waits)/2]
}

func TestACallTakesOneRoundTripInItsGroup(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		const oneWay = 10 * time.Millisecond
		c := s.deployOn(0)[0]
		near := s.medianWait(c)
		for _, m := range s.groups[0].members {
			m.hardware.Latency = oneWay
		}
		far := s.medianWait(c) // the answer takes a third way
		s.expect(far-near < 3*oneWay+oneWay/2, "calls wait %v, and %v with no distance", far, near)
	})
}

func TestCallsDoNotWaitForADistantOrSlowMinority(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*member){
		"distant": func(m *member) { m.hardware.Latency = 80 * time.Millisecond },
		"slow":    func(m *member) { m.hardware.Drag[world.Compute] = 80 * time.Millisecond },
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(1, 7), func(s *simulation) {
				c, g := s.deployOn(0)[0], s.groups[0]
				before, leader := s.medianWait(c), int(g.leader().id.Index)
				for _, m := range []*member{g.members[(leader+1)%7], g.members[(leader+2)%7]} {
					healthy := m.hardware
					defer func() { m.hardware = healthy }()
					harm(m)
				}
				after := s.medianWait(c)
				s.expect(after < before*6/5, "calls wait %v, and had waited %v", after, before)
			})
		})
	}
}

// The round trip is longer than the election timeout.
func TestAGroupThatSpansTheWorldKeepsItsLeaderAndReplacesIt(t *testing.T) {
	scenario(t, calm(1, 5), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		for _, m := range g.members {
			m.hardware.Latency = 230 * time.Millisecond
			defer func() { m.hardware.Latency = 0 }()
		}
		s.pass(5 * time.Second)
		elections := s.reached["event: elected"]
		g.leader().cutPower()
		s.expectServed(c, testservice.Task{Writes: 1}, 8*time.Second)
		s.pass(10 * time.Second)
		s.expect(s.reached["event: elected"] == elections+1, "%d leaders were elected", s.reached["event: elected"]-elections)
	})
}

// The leader and two followers run a call that the other four never hear of. Their replay would take many seconds.
func TestAMinorityRollsBackWhileTheGroupServes(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		for range 50 {
			s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		}
		minority := append(except(g.members, g.leader())[:2], g.leader())
		mend := s.sever(func(from, to grid.NodeID) bool {
			return from.Group == to.Group && among(minority, from) != among(minority, to)
		})
		answered := len(s.clients.outcomes)
		call := s.ask(c, testservice.Task{Writes: 1})
		s.pass(50 * time.Millisecond)
		for _, m := range minority {
			m.replica.WantCheckpoint(m.executed)
		}
		s.pass(100 * time.Millisecond)
		for _, m := range minority {
			h := m.replica.Health()
			s.expect(m.executed > h.Commit, "%v has not run ahead", m.id)
			s.expect(h.Applied <= h.Commit && h.Checkpoint <= h.Commit, "%v shows an entry that is not committed", m)
			m.hardware.Drag[world.Compute] = 2 * time.Second
		}
		s.expect(len(s.clients.outcomes) == answered, "a call that is not committed has been answered")
		s.expect(s.outcomeOf(call).waited < time.Second, "the call has waited for over a second")
		mend()
		s.await(time.Second, func() string { return unless(s.reached["event: rolled back"] == 3, "not just three have rolled back") })
		s.expectServed(c, testservice.Task{Writes: 1}, 100*time.Millisecond)
		for _, m := range minority {
			m.hardware.Drag[world.Compute] = 0
		}
	})
}

// All seven have run the call and agree, but no follower has it on its disk.
func TestHashesDoNotStandInForACommit(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		s.pass(time.Second)
		for _, m := range except(g.members, g.leader()) {
			m.hardware.Hung = []string{"log"}
			defer func() { m.hardware.Hung = nil }()
		}
		answered := len(s.clients.outcomes)
		s.ask(c, testservice.Task{Writes: 1})
		s.pass(time.Second)
		for _, m := range g.members {
			s.expect(m.executed > m.applied, "%v has not run ahead", m.id)
		}
		s.expect(len(s.clients.outcomes) == answered, "a call that is not committed has been answered")
	})
}

func TestACommandTakesOneRoundTripInTheRegistry(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		const oneWay = 20 * time.Millisecond
		for _, m := range s.registry.members {
			m.hardware.Latency = oneWay
			defer func() { m.hardware.Latency = 0 }()
		}
		s.pass(time.Second)
		began, took := s.Now(), time.Duration(0)
		add := &request.Command{Kind: &request.Command_AddGroup{AddGroup: new(apiv1.AddGroupRequest)}}
		s.command(add, nil, func(error) { took = s.Now() - began })
		s.pass(time.Second)
		s.expect(0 < took && took < 4*oneWay, "the command has taken %v", took) // the response takes a third way
	})
}

func TestARegistryThatHasLostItsMajoritySaysOnlyWhatWasCommitted(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		s.deployOn(0)
		s.pass(time.Second)
		leader := s.registry.leader()
		mend := s.sever(func(from, to grid.NodeID) bool { return from.Group == grid.Registry && to.Group == grid.Registry })
		defer mend()
		s.create(testservice.Module(1), 0)
		s.pass(100 * time.Millisecond)
		s.expect(leader.executed > leader.applied, "the leader has not run ahead")
		q := &request.Query{Kind: &request.Query_Survey{Survey: &request.SurveyQuery{Now: int64(s.TrueTime())}}}
		survey := new(request.Survey)
		s.await(5*time.Second, func() string {
			report := leader.ask(q.Question())
			if report == nil || report.Error != "" {
				return "it doesn't answer"
			}
			_, err := request.Decode(report.Registry, survey)
			return unless(err == nil, "its answer is damaged")
		})
		s.expect(survey.Groups[0].Services == 1, "it knows of %d services", survey.Groups[0].Services)
	})
}
