package sim

import (
	"fmt"
	"runtime"
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

func TestSeedsThatHaveKeepers(t *testing.T) {
	sweep := Sweep{First: 1, Runners: true, Seeds: slow.Size(2, 24), Workers: runtime.GOMAXPROCS(0), MaxFailures: 3}
	summary := sweep.Run(t.Context())
	for _, r := range summary.Failures {
		t.Errorf("meridian sim --seed %d --log\n%v", r.Seed, r.Err)
	}
	if summary.Reached["event: keeper's delta installed"].Seeds == 0 {
		t.Error("no keeper has taken a delta")
	}
}

// withRunners gives each group of seven so many.
func withRunners(groups, runners int) setup {
	shape := calm(groups, 7)
	shape.runners, shape.tuning = []int{runners}, func() replica.Tuning {
		t := smallTuning()
		t.KeepersAbove = 0
		return t
	}
	return shape
}

func (m *member) keeps() bool { return m.running() && m.replica.Health().Role == "keeper" }

func (g *group) keepers() []*member {
	return slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return !m.keeps() })
}

// followingRunners returns those besides the leader.
func (g *group) followingRunners() []*member {
	return except(g.members, append(g.keepers(), g.leader())...)
}

// keepBusy calls a service until stop is called. It returns once the group has so many keepers, and each has had a delta.
func (s *simulation) keepBusy(c *service, g *group, keepers int) (stop func()) {
	stop = s.keepCalling(c, 10*time.Millisecond, testservice.Task{Keys: 100, Writes: 1})
	s.awaitKeepers(g, keepers)
	s.pass(2 * time.Second)
	return stop
}

func (s *simulation) awaitKeepers(g *group, n int) {
	s.await(waitLimit, func() string {
		return unless(len(g.keepers()) == n, fmt.Sprintf("group %v has not got %d keepers", g.id, n))
	})
}

func TestKeepersRunNothingAndYetLetTheLogBeCut(t *testing.T) {
	shape := withRunners(1, 3)
	shape.tuning = func() replica.Tuning {
		t := shortLog()
		t.KeepersAbove = 0
		return t
	}
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		stop := s.keepBusy(c, g, 4)
		keepers, executed, commit := g.keepers(), map[*member]uint64{}, g.leader().replica.Health().Commit
		for _, m := range keepers {
			executed[m] = m.executed
		}
		s.pass(15 * time.Second)
		for _, m := range keepers {
			h := m.replica.Health()
			s.expect(m.executed == executed[m] && h.Ready && h.WaitingFor == "", "%v has run entries, or is not well: %v", m.id, h)
			s.expect(m.held.base > commit, "%v has kept its log since %d", m.id, m.held.base)
		}
		stop()
		s.awaitKeepers(g, 0) // a quiet group runs on all
	})
}

func TestLostRunnersCostLittleTime(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		leader    bool
		followers int
		pause     bool
		most      time.Duration
	}{
		"a follower":               {followers: 1, most: 50 * time.Millisecond},
		"the leader":               {leader: true, most: 300 * time.Millisecond},
		"both followers":           {followers: 2, most: time.Second},
		"both followers, silently": {followers: 2, pause: true, most: time.Second},
		"the leader and another":   {leader: true, followers: 1, most: time.Second},
		"all three":                {leader: true, followers: 2, most: 2 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, withRunners(1, 3), func(s *simulation) {
				busy, g := s.deployOn(0)[0], s.groups[0]
				stop := s.keepBusy(busy, g, 4)
				lost, before := g.followingRunners()[:c.followers], len(s.clients.outcomes)
				if c.leader {
					lost = append(lost, g.leader())
				}
				mend := s.sever(func(from, to grid.NodeID) bool { return c.pause && (among(lost, from) || among(lost, to)) })
				for _, m := range lost {
					if !c.pause {
						m.kill()
					}
				}
				s.pass(5 * time.Second)
				waited := s.longestWait(busy, before)
				s.expect(waited < c.most && len(s.clients.outcomes) > before+100, "a call has waited for %v", waited)
				s.awaitKeepers(g, 4-len(lost))
				mend()
				for _, m := range lost {
					if !c.pause {
						m.start()
					}
				}
				s.awaitKeepers(g, 4)
				stop()
			})
		})
	}
}

func TestADivergedLeaderAmongKeepersGivesNoWrongAnswer(t *testing.T) {
	scenario(t, withRunners(1, 3), func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		stop := s.keepBusy(services[0], g, 4)
		sound := s.outcomeOf(s.ask(services[1], testservice.Task{Swayed: true}))
		stop()
		s.awaitCalls()
		s.divergeLeader(services[1])
		o := s.outcomeOf(s.ask(services[1], testservice.Task{Swayed: true}))
		s.expect(len(o.body) == len(sound.body), "a client has a reply that no other replica gave")
		s.outvote(services[1])
	})
}

func TestFiveRunnersOutvoteThreeThatGoWrongAlike(t *testing.T) {
	scenario(t, withRunners(1, 5), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.keepBusy(c, g, 2)()
		s.awaitCalls()
		s.pass(100 * time.Millisecond) // until all runners have applied those calls
		for _, m := range append(g.followingRunners()[:2], g.leader()) {
			m.stray = stray{armed: true}
		}
		s.outcomeOf(s.ask(c, testservice.Task{Writes: 1}))
		s.outvote(c)
		s.expect(s.reached["replica diverged"] == 3 && !s.keepsStrayValue(c), "the group goes on with a value that 3 of 7 replicas wrote")
	})
}

func TestAMoveWakesTwoKeepersAtItsDestinationAndNoneAtItsSource(t *testing.T) {
	scenario(t, withRunners(2, 3), func(s *simulation) {
		services, source, destination := s.deployOn(0, 0, 1), s.groups[0], s.groups[1]
		mover := services[0]
		s.fill(mover, 1<<20)
		s.awaitCalls()
		stops := []func(){s.keepBusy(services[1], source, 4), s.keepBusy(services[2], destination, 4), s.keepBusy(mover, source, 4)}
		promoted, began := s.reached["event: keeper promoted"], s.Now()
		s.move(mover, 1)
		s.expect(s.Now()-began < 2*time.Second, "the move has taken %v", s.Now()-began)
		s.awaitKeepers(destination, 4)
		s.pass(5 * time.Second)
		s.expect(s.reached["event: keeper promoted"] == promoted+2, "%d keepers were promoted", s.reached["event: keeper promoted"]-promoted)
		for _, m := range append(destination.followingRunners(), destination.leader()) { // so the service must have reached the keepers
			m.kill()
			defer m.start()
		}
		s.outcomeOf(s.ask(mover, testservice.Task{Writes: 1}))
		for _, stop := range stops {
			stop()
		}
	})
}

// Four replicas hold the copy, and one of them is away. The last keeper would make up a majority, though its deltas spare the copy.
func TestAKeeperThatLacksACopyCutsNoLog(t *testing.T) {
	shape := withRunners(2, 3)
	shape.tuning = func() replica.Tuning {
		t := shortLog()
		t.KeepersAbove = 0
		return t
	}
	shape.limits = func(l *limits.Set) {
		l.Replica.ApplyGrace.Set(time.Millisecond)
		l.Replica.CopyGrace.Set(time.Millisecond)
	}
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		stop := s.keepBusy(services[1], g, 4)
		away := g.followingRunners()[0]
		ranked := func(rank int) *member { return g.members[(int(g.leader().id.Index)+rank)%len(g.members)] }
		s.cutFromSource(ranked(5), ranked(6))
		id, allowFreeze := s.checkWithout(services[0], ranked(4))
		mend := s.cutOff(away)
		s.pass(3500 * time.Millisecond)
		s.expect(ranked(6).keeps(), "%v", ranked(6))
		reached := away.replica.Health().Applied
		for _, m := range g.members {
			s.expect(m.held.base <= reached, "the log of %v begins at %d, and a holder of the copy is at %d", m.id, m.held.base, reached)
		}
		mend()
		allowFreeze()
		stop()
		s.heal()
		s.endOf(id)
	})
}
