package sim

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

func TestReplicasWhoseTicksCoincideDoNotSplitTheirVotesForEver(t *testing.T) {
	shape := calm(1, 5).withOneOldDisk()
	shape.limits = func(l *limits.Set) {
		l.Consensus.ElectionSpread.Set(l.Consensus.TickInterval.Get())
		l.Consensus.RankGap.Set(time.Microsecond)
	}
	scenario(t, shape, func(s *simulation) {
		members := s.groups[0].members
		s.cutPower(members)
		for _, m := range members[1:] {
			m.start()
		}
		s.await(10*time.Second, func() string { return unless(s.groups[0].leader() != nil, "the group has no leader") })
	})
}

func TestADeafCandidateDoesNotKeepTheOthersFromStanding(t *testing.T) {
	timeouts := func(least, spread time.Duration) func(*limits.Set) {
		return func(l *limits.Set) {
			l.Consensus.ElectionTimeout.Set(least)
			l.Consensus.ElectionSpread.Set(spread)
		}
	}
	shape := calm(1, 3)
	shape.limits = timeouts(200*time.Millisecond, 50*time.Millisecond)
	scenario(t, shape, func(s *simulation) {
		g := s.groups[0]
		deaf := g.leader()
		s.setup.limits = timeouts(time.Second, 500*time.Millisecond)
		for _, m := range g.members {
			if m != deaf {
				s.killOne(m)()
				s.await(waitLimit, s.unreadyReplicas)
			}
		}
		s.sever(func(_, to grid.NodeID) bool { return to == deaf.id })
		s.await(5*time.Second, func() string { return unless(g.leader() != nil && g.leader() != deaf, "no other replica leads") })
	})
}

// The entry takes over a second to reach each follower.
func TestALargeEntryOnSlowLinksUnseatsNoLeader(t *testing.T) {
	scenario(t, calm(1, 7), func(s *simulation) {
		keeper := s.deployOn(0)[0]
		elections := s.reached["event: elected"]
		s.Weather.PeersByte = 3 * time.Microsecond
		s.outcomeOf(s.ask(keeper, testservice.Task{Path: []string{strings.Repeat("x", 400<<10)}}))
		s.pass(5 * time.Second)
		s.expect(s.reached["event: elected"] == elections, "there have been %d elections", s.reached["event: elected"]-elections)
	})
}

// The leader's machine loses large packets. Each connection that has one to send stands still, while its pulses still arrive.
func TestPulsesDoNotKeepALeaderWhoseEntriesNeverArrive(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		keeper, leader := s.deployOn(0)[0], s.groups[0].leader()
		stands, pulse := map[grid.NodeID]bool{}, false
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			s.overhear(from, to, frame)
			pulse = len(frame) < 1<<10 && bytes.Contains(frame, []byte("pulse"))
			stands[to] = stands[to] || from == leader.id && to.Group == from.Group && len(frame) > 100<<10
		}
		s.sever(func(from, to grid.NodeID) bool { return from == leader.id && stands[to] && !pulse })
		s.outcomeOf(s.ask(keeper, testservice.Task{Path: []string{strings.Repeat("x", 400<<10)}}))
	})
}
