package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// S2000: a leader paces itself by its fastest majority, so a follower that is a fifth slower lost ground for as long as the load lasted.
func TestLosingABusyLeaderCostsUnderASecondThoughAFollowerIsSlower(t *testing.T) {
	expectAQuickSuccession(t, busyCallGap, slowByAFifth)
}

// With equal machines, it never made up for the time in which it was down.
func TestLosingABusyLeaderCostsUnderASecondLongAfterAFollowersRestart(t *testing.T) {
	expectAQuickSuccession(t, busyCallGap, downForAWhile)
}

func TestAFollowerKeepsUpWithAGroupThatHasTimeToSpare(t *testing.T) {
	for name, hinder := range map[string]func(*simulation, *member){"slower": slowByAFifth, "restarted": downForAWhile} {
		t.Run(name, func(t *testing.T) { expectAQuickSuccession(t, 8*entryTime, hinder) })
	}
}

const (
	entryTime   = 10 * time.Millisecond
	busyCallGap = entryTime / 2
)

func slowByAFifth(_ *simulation, m *member) { m.hardware.Floor[world.Compute] = entryTime * 5 / 4 }

func downForAWhile(s *simulation, m *member) {
	m.kill()
	s.pass(15 * time.Second)
	m.start()
}

// expectAQuickSuccession kills the leader of three, 30 s after something has happened to a follower.
func expectAQuickSuccession(t *testing.T, callGap time.Duration, hinder func(*simulation, *member)) {
	shape := calm(1, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.KeepLogBytes = replica.DefaultTuning().KeepLogBytes // or the follower would soon have to fetch a state
		return t
	}
	shape.limits = func(l *limits.Set) { l.Replica.FeedEntries.Set(1) } // so each entry takes a step's time, in a replay too
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		busy, quiet := services[0], services[1]
		for _, m := range g.members {
			m.hardware.Floor[world.Compute] = entryTime
		}
		stop := s.keepCalling(busy, callGap, testservice.Task{})
		s.pass(2 * time.Second)
		follower := s.follower(g)
		hinder(s, follower)
		s.pass(30 * time.Second)
		leader := g.leader()
		s.needs(leader != follower)
		behind := leader.replica.Health().Commit - follower.replica.Health().Applied
		stop()
		leader.kill()
		waited := s.outcomeOf(s.ask(quiet, testservice.Task{})).waited
		s.expect(waited < time.Second, "the lost leader cost a call %v, with a follower %d entries behind", waited, behind)
		leader.start()
	})
}
