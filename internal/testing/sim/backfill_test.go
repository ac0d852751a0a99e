package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// afterAnAbsence restarts a follower that has missed 4 s of a log which grows by 400 KB/s. The plot can end that traffic.
func afterAnAbsence(t *testing.T, plot func(s *simulation, returned *member, stop func())) {
	shape := calm(1, 3)
	shape.tuning = func() replica.Tuning {
		tuning := smallTuning()
		tuning.KeepLogBytes = 16 << 20
		return tuning
	}
	shape.limits = func(l *limits.Set) {
		l.Consensus.BusyBytes.Set(4 << 10)
		l.Consensus.BackfillRate.Set(64 << 10)
		l.Consensus.MaxMessageBytes.Set(16 << 10)
	}
	scenario(t, shape, func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.outcomeOf(s.ask(c, testservice.Task{}))
		away := g.members[(slices.Index(g.members, g.leader())+1)%3]
		away.kill()
		stop := s.keepCalling(c, 25*time.Millisecond, testservice.Task{Path: []string{c.address, strings.Repeat("x", 10<<10)}})
		s.pass(4 * time.Second)
		away.start()
		plot(s, away, stop)
	})
}

// S742.
func TestAReturningFollowerGainsWithoutTakingAllOfItsLeadersLink(t *testing.T) {
	afterAnAbsence(t, func(s *simulation, returned *member, stop func()) {
		bytes := 0
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			if s.overhear(from, to, frame); to == returned.id {
				bytes += len(frame)
			}
		}
		s.pass(time.Second / 2)
		s.expect(bytes < 700_000, "it was sent %d bytes in half a second", bytes)
		s.await(4*time.Second, func() string { return unless(returned.replica.Health().WaitingFor == "", "it has not caught up") })
		s.expectEvent("old entries rationed")
		stop()
	})
}

func TestALeaderWhoseLogStandsRationsNothing(t *testing.T) {
	afterAnAbsence(t, func(s *simulation, returned *member, stop func()) {
		stop()
		s.await(time.Second, func() string { return unless(returned.replica.Health().WaitingFor == "", "it has not caught up") })
	})
}
