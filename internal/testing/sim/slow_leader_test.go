package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
)

var throttled = simworld.Hardware{Throttle: 100 * time.Millisecond}

func dragged(work world.Work, by time.Duration) (h simworld.Hardware) {
	h.Drag[work] = by
	return h
}

func (s *simulation) handOvers() int { return int(s.reached["event: leadership handed over"]) }

// busyGroup is a scenario about group 0, whose one service is called all the time.
func busyGroup(t *testing.T, replicas int, plot func(*simulation, *group, *service)) {
	scenario(t, calm(1, replicas), func(s *simulation) {
		service := s.deployOn(0)[0]
		defer s.keepCalling(service, 20*time.Millisecond, testservice.Task{Keys: 10, Writes: 1})()
		s.pass(2 * time.Second)
		plot(s, s.groups[0], service)
	})
}

func TestASlowLeaderGivesWayOnceWhateverTheCause(t *testing.T) {
	for name, c := range map[string]struct {
		sick   simworld.Hardware
		within time.Duration
	}{
		"throttled":       {throttled, time.Second},
		"crowded host":    {simworld.Hardware{Steal: 0.3}, 3 * time.Second},
		"slow log":        {dragged(world.Sync, 400*time.Millisecond), 1500 * time.Millisecond},
		"slow network":    {simworld.Hardware{Latency: 100 * time.Millisecond}, 1500 * time.Millisecond},
		"slow handlers":   {dragged(world.Compute, 100*time.Millisecond), 1500 * time.Millisecond},
		"applies nothing": {simworld.Hardware{Hung: []string{"machine"}}, time.Second},
		"hung log":        {simworld.Hardware{Hung: logDiskLanes}, time.Second},
		"hung store":      {simworld.Hardware{Hung: storeDiskLanes}, 5 * time.Second},
	} {
		for _, replicas := range []int{3, 7} {
			t.Run(fmt.Sprint(name, " of ", replicas), func(t *testing.T) {
				busyGroup(t, replicas, func(s *simulation, g *group, service *service) {
					first, calls := g.leader(), len(s.clients.outcomes)
					first.hardware = c.sick
					s.await(c.within, func() string { return unless(g.leader() != nil && g.leader() != first, "the sick replica leads on") })
					s.pass(10 * time.Second)
					s.expect(s.handOvers() == 1, "the lead was handed over %d times", s.handOvers())
					s.expect(s.reached["event: entry made in vain"] == 0, "entries were made during the hand-over")
					s.expect(s.longestWait(service, calls) < 1500*time.Millisecond, "a call waited %v", s.longestWait(service, calls))
					health := first.ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth()
					s.expect(health.GetGaveWay() != nil, "it doesn't say why it gave way: %v", health)
				})
			})
		}
	}
}

// Its machine has had entries to run for most of the last second, as an overloaded one has.
func TestABusyLeaderThatIsThrottledGivesWayWithinFourPeriods(t *testing.T) {
	busyGroup(t, 7, func(s *simulation, g *group, _ *service) {
		for _, m := range g.members {
			m.hardware.Floor[world.Compute] = 12 * time.Millisecond
		}
		s.pass(2 * time.Second)
		first, began := g.leader(), s.Now()
		first.hardware.Throttle = throttled.Throttle
		for s.handOvers() == 0 && s.Now()-began < 2*time.Second {
			s.pass(time.Millisecond)
		}
		s.expect(s.Now()-began < 4*throttled.Throttle, "it has led on for %v", s.Now()-began)
		s.pass(time.Second)
		s.expect(g.leader() != first && s.handOvers() == 1, "the lead was handed over %d times", s.handOvers())
		for _, m := range g.members {
			m.hardware = simworld.Hardware{}
		}
	})
}

func TestALeaderThatIsNoSlowerThanItsFollowersLeadsOn(t *testing.T) {
	for name, sick := range map[string]simworld.Hardware{
		"throttled": throttled, "crowded hosts": {Steal: 0.4}, "slow logs": dragged(world.Sync, 200*time.Millisecond),
		"slow network": {Latency: 50 * time.Millisecond}, "slow handlers": dragged(world.Compute, 100*time.Millisecond),
	} {
		t.Run(name, func(t *testing.T) {
			busyGroup(t, 7, func(s *simulation, g *group, _ *service) {
				for _, m := range g.members {
					m.hardware = sick
				}
				s.pass(30 * time.Second)
				s.expect(s.handOvers() == 0, "the lead was handed over %d times", s.handOvers())
			})
		})
	}
}

func TestALeaderThatIsDeniedCPUTimeHandsOverOnlyToOneThatIsNot(t *testing.T) {
	busyGroup(t, 5, func(s *simulation, g *group, _ *service) {
		first := g.leader()
		for _, m := range g.members {
			m.hardware = throttled
		}
		s.pass(20 * time.Second)
		s.expect(g.leader() == first, "it handed over, though all its followers are denied as much")
		spared := g.members[(first.id.Index+2)%5]
		spared.hardware.Throttle = 0
		s.await(waitLimit, func() string { return unless(g.leader() == spared, "the replica with a whole machine doesn't lead") })
	})
}

func TestALeaderOnACrowdedHostStaysUnlessThatLastsAndAFollowersIsFarBetter(t *testing.T) {
	busyGroup(t, 5, func(s *simulation, g *group, _ *service) {
		first := g.leader()
		first.hardware.Steal = 0.3
		s.pass(500 * time.Millisecond)
		first.hardware.Steal = 0
		s.pass(5 * time.Second)
		s.expect(s.handOvers() == 0, "it gave way for half a second's crowding")
		for _, m := range g.members {
			m.hardware.Steal = 0.2
		}
		first.hardware.Steal = 0.35
		s.pass(20 * time.Second)
		s.expect(s.handOvers() == 0, "it gave way to a follower that is only a little better")
		spared := g.members[(first.id.Index+3)%5]
		spared.hardware.Steal = 0
		s.await(waitLimit, func() string { return unless(g.leader() == spared, "the replica on a quiet host doesn't lead") })
	})
}

func TestAFollowerThatHasJustStartedIsNotTakenToHaveAQuietHost(t *testing.T) {
	busyGroup(t, 3, func(s *simulation, g *group, _ *service) {
		for _, m := range g.members {
			m.hardware.Steal = 0.6
		}
		s.pass(10 * time.Second)
		restart := s.killOne(except(g.members, g.leader())[0])
		s.pass(100 * time.Millisecond)
		restart()
		s.pass(10 * time.Second)
		s.expect(s.handOvers() == 0, "the lead was handed over %d times", s.handOvers())
	})
}

func TestTheLeadDoesNotGoRoundIfWhoeverLeadsIsThrottled(t *testing.T) {
	busyGroup(t, 5, func(s *simulation, g *group, _ *service) {
		for range 500 {
			for _, m := range g.members {
				if m.hardware.Throttle = 0; m == g.leader() {
					m.hardware = throttled
				}
			}
			s.pass(100 * time.Millisecond)
		}
		s.expect(s.handOvers() == 2, "in 50 s the lead was handed over %d times", s.handOvers())
	})
}

func TestABusyLeaderLeadsOnThoughItsFollowersFinishEachEntryFirst(t *testing.T) {
	busyGroup(t, 5, func(s *simulation, g *group, _ *service) {
		for _, m := range g.members {
			m.hardware = dragged(world.Compute, 15*time.Millisecond)
		}
		g.leader().hardware = dragged(world.Compute, 30*time.Millisecond)
		s.pass(20 * time.Second)
		s.expect(s.handOvers() == 0, "the lead was handed over %d times", s.handOvers())
	})
}

// A leader that lacks a copy hands over to one that has it. The two rules passed the lead back and forth, and each new
// leader reported progress, so a move that could not be verified was never aborted.
func TestALeaderThatIsDeniedCPUTimeDoesNotHandOverToOneThatLacksACopy(t *testing.T) {
	shape := calm(2, 5)
	shape.limits = func(l *limits.Set) { l.Replica.ShortGrace = l.Replica.CopyGrace } // so the move outlasts the cut below
	scenario(t, shape, func(s *simulation) {
		defer s.throttleAllWhoHaveACopy()()
		s.pass(15 * time.Second)
		s.expect(s.handOvers() == 0, "the lead was handed over %d times", s.handOvers())
	})
}

// With the default limits the move leaves that replica behind. Once it has caught up it is given the lead, and gives that back, since it
// can't reach the source. D84 allows one more try in 50 s.
func TestTheLeadDoesNotGoRoundBetweenSlowReplicasAndOneThatIsCutOff(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		defer s.throttleAllWhoHaveACopy()()
		for began := s.Now(); s.Now()-began < 50*time.Second; s.pass(time.Millisecond) {
			s.expect(s.handOvers() == 0 || s.reached["event: catch-up done"] > 0, "the lead was handed over before that replica had caught up")
		}
		s.expect(s.handOvers() <= 4, "in 50 s the lead was handed over %d times", s.handOvers())
	})
}

// throttleAllWhoHaveACopy keeps a move's copy from one follower, and denies CPU time to the rest of its group.
func (s *simulation) throttleAllWhoHaveACopy() (mendLinks func()) {
	mover, g := s.deployOn(0)[0], s.groups[1]
	s.fill(mover, 200<<10)
	s.awaitCalls()
	spared := except(g.members, g.leader())[0]
	rejoin := s.sever(func(from, to grid.NodeID) bool { return from.Group == 0 && to == spared.id })
	var mend func()
	s.when(phaseCopying, func(*sighting) { s.After(time.Second, func() { mend = s.cutLinks(grid.Registry, 0) }) })
	s.awaitPhase(s.startMove(mover, 1), phaseChecked)
	for _, m := range except(g.members, spared) {
		m.hardware = throttled
	}
	return func() { mend(); rejoin() }
}

// S530. A move leaves a replica behind. That one has stopped at the takeover, and is the only one with a whole machine.
func TestALeaderThatIsDeniedCPUTimeHandsOverToOneThatWasLeftBehindOnlyOnceItHasCaughtUp(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		mover, resident := services[0], services[1]
		s.fill(mover, 200<<10)
		s.awaitCalls()
		spared := except(g.members, g.leader())[0]
		defer s.sever(func(from, to grid.NodeID) bool { return from.Group == 0 && to == spared.id })()
		s.startMove(mover, 1)
		s.expectEvent("waited for a copy")
		calls := len(s.clients.outcomes)
		defer s.keepCalling(resident, 200*time.Millisecond, testservice.Task{})()
		for _, m := range except(g.members, spared) {
			m.hardware = throttled
		}
		for began := s.Now(); s.reached["event: catch-up done"] == 0 && s.Now()-began < waitLimit; {
			s.pass(time.Millisecond) // expectEvent looks so seldom that the lead may rightly have moved by then
		}
		s.expect(s.handOvers() == 0, "the lead was handed over %d times, and a call waited %v", s.handOvers(), s.longestWait(resident, calls))
		s.await(waitLimit, func() string { return unless(g.leader() == spared, "the replica with a whole machine doesn't lead") })
	})
}

// Its entries take no time to run, but four fifths of its time to send.
func TestALeaderThatIsFullOfSendingLeadsOn(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		c, tap := s.deployOn(0)[0], s.Tap
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			tap(from, to, frame)
			s.Spend(time.Duration(len(frame)) * 330)
		}
		going := true
		s.often(25*time.Millisecond, func() bool { s.ask(c, largeCall(10<<10)); return going })
		s.pass(15 * time.Second)
		s.expect(s.handOvers() == 0, "the lead was handed over %d times", s.handOvers())
		going = false
	})
}

// The leader's ticks are late because of its load, which nearly fills its followers too.
func TestAnOverloadedLeaderDoesNotGiveWayToAFollowerThatWouldBeToo(t *testing.T) {
	busyGroup(t, 5, func(s *simulation, g *group, _ *service) {
		for _, m := range g.members {
			m.hardware.Floor[world.Compute] = 40 * time.Millisecond
		}
		s.pass(2 * time.Second)
		g.leader().hardware.Throttle = 40 * time.Millisecond
		s.pass(20 * time.Second)
		s.expect(s.handOvers() == 0, "the lead was handed over %d times", s.handOvers())
		for _, m := range g.members {
			m.hardware = simworld.Hardware{}
		}
	})
}

// A replica that leads for the first time stands still for a while, as some do on the full grid. The leader's host is crowded
// for 3 s, which is taken to cost each call 40 ms.
func TestASlightlySlowLeaderDoesNotGiveWayToOneThatWouldBeSwamped(t *testing.T) {
	if knownbug.Open(t, "S3190", `a call waited .* after [1-9]\d* hand-overs`) {
		return
	}
	busyGroup(t, 7, func(s *simulation, g *group, service *service) {
		s.pass(10 * time.Second)
		first, calls := g.leader(), len(s.clients.outcomes)
		first.hardware.Steal = 0.2
		s.After(3*time.Second, func() { first.hardware.Steal = 0 })
		hasLed := map[*member]bool{first: true}
		for began := s.Now(); s.Now()-began < 15*time.Second; s.pass(10 * time.Millisecond) {
			if m := g.leader(); m != nil && !hasLed[m] {
				hasLed[m] = true
				s.After(700*time.Millisecond, s.pause(m))
			}
		}
		waited := s.longestWait(service, calls)
		s.expect(waited < 250*time.Millisecond, "a call waited %v, after %d hand-overs and %d new leaders", waited, s.handOvers(), len(hasLed)-1)
	})
}
