package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/control"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

// steadyGroup is a scenario about a group that has been called all the time, for long enough to trust its leader's punctuality.
func steadyGroup(t *testing.T, replicas int, roundTrip time.Duration, plot func(*simulation, *group, *service)) {
	scenario(t, calm(1, replicas), func(s *simulation) {
		service, g := s.deployOn(0)[0], s.groups[0]
		for _, m := range g.members {
			m.hardware.Latency = roundTrip / 2
		}
		s.pass(11 * time.Second)
		defer s.keepCalling(service, 10*time.Millisecond, testservice.Task{Writes: 1})()
		s.pass(10 * time.Second)
		plot(s, g, service)
	})
}

// stall keeps some replicas from running for a while.
func (s *simulation) stall(lasts time.Duration, members ...*member) {
	for _, m := range members {
		s.After(lasts, s.pause(m))
	}
	s.pass(lasts)
}

func (s *simulation) expectNoElection(during func()) {
	before := s.reached["event: elected"]
	during()
	s.pass(time.Second)
	s.expect(s.reached["event: elected"] == before, "there have been %d needless elections", s.reached["event: elected"]-before)
}

func TestAPunctualLeaderThatFallsSilentIsReplacedAtOnce(t *testing.T) {
	for _, replicas := range []int{3, 7} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			steadyGroup(t, replicas, 0, func(s *simulation, g *group, service *service) {
				for range slow.Size(1, 4) {
					calls, restart := len(s.clients.outcomes), s.cutPowerOfOne(g.leader())
					s.pass(time.Second)
					s.expect(s.longestWait(service, calls) < 250*time.Millisecond, "a call waited %v", s.longestWait(service, calls))
					restart()
					s.pass(10 * time.Second)
				}
			})
		})
	}
}

func TestALeaderThatHasBeenLateIsGivenLonger(t *testing.T) {
	steadyGroup(t, 3, 0, func(s *simulation, g *group, _ *service) {
		s.expectNoElection(func() {
			for _, lasts := range []time.Duration{55, 90, 200, 400} {
				s.stall(lasts*time.Millisecond, g.leader())
				s.pass(2 * time.Second)
			}
		})
	})
}

// Nothing tells the first such stall from a death. But the group remembers that it was wrong.
func TestRareStallsCostOnlyOneElection(t *testing.T) {
	steadyGroup(t, 3, 0, func(s *simulation, g *group, _ *service) {
		s.stall(150*time.Millisecond, g.leader())
		s.expectNoElection(func() {
			for range 2 {
				s.pass(12 * time.Second)
				s.stall(150*time.Millisecond, g.leader())
			}
		})
	})
}

// The followers wake first, and find that their leader has long been silent.
func TestAStallOfAllReplicasUnseatsNoLeader(t *testing.T) {
	steadyGroup(t, 3, 0, func(s *simulation, g *group, _ *service) {
		s.expectNoElection(func() {
			s.After(240*time.Millisecond, s.pause(g.leader()))
			s.stall(200*time.Millisecond, except(g.members, g.leader())...)
		})
	})
}

func TestALeaderWhoseWorkEndsIsNotMissed(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				service := s.deployOn(0)[0]
				for _, m := range s.groups[0].members {
					m.hardware.Latency = roundTrip / 2
				}
				s.expectNoElection(func() {
					stop := s.keepCalling(service, 10*time.Millisecond, testservice.Task{Writes: 1})
					s.pass(12 * time.Second)
					stop()
					s.pass(3 * time.Second)
				})
			})
		})
	}
}

func TestAHandOverToAFollowerThatDiesJustThenCostsLittle(t *testing.T) {
	busyGroup(t, 3, func(s *simulation, g *group, service *service) {
		leader, successor, calls := g.leader(), s.follower(g), len(s.clients.outcomes)
		successor.hardware.Latency = 20 * time.Millisecond
		request := &control.HandOver{Term: leader.replica.Health().Term, To: uint32(successor.id.Index)}
		leader.ask(&control.Question{Kind: &control.Question_HandOver{HandOver: request}})
		defer s.killOne(successor)()
		s.pass(2 * time.Second)
		s.expect(s.handOvers() == 1 && g.leader() == leader, "the lead was handed over %d times", s.handOvers())
		s.expect(s.longestWait(service, calls) < 400*time.Millisecond, "a call waited %v", s.longestWait(service, calls))
	})
}

func TestARegistryThatFallsSilentAtAFreezeIsReplacedAtOnce(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.pass(10 * time.Second)
		defer s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Writes: 1})()
		calls, leader := len(s.clients.outcomes), s.registry.leader()
		var restart func()
		s.when(phaseFrozen, func(*sighting) { restart = s.cutPowerOfOne(leader) })
		s.move(mover, 1)
		s.pass(time.Second)
		s.expect(s.registry.leader() != leader && s.longestWait(mover, calls) < 280*time.Millisecond, "a call waited %v", s.longestWait(mover, calls))
		restart()
	})
}
