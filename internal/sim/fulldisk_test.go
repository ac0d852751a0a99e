package sim

import (
	"strings"
	"testing"
	"time"

	"meridian/internal/limits"
	"meridian/internal/sim/simdisk"
	"meridian/internal/sim/witness"
)

// cramped is a calm grid whose reserves a story can use up.
func cramped(groups, replicas int) setup {
	shape := calm(groups, replicas)
	shape.limits = func(l *limits.Set) { l.Replica.ReserveBytes.Set(1 << 20) }
	return shape
}

// hoard is a task that stores about 32 KiB.
var hoard = witness.Task{Keys: 1000, Writes: 8, ValueBytes: 4 << 10}

func (s *simulation) hoard(c *service, times int) {
	for range times {
		s.outcomeOf(s.ask(c, hoard))
	}
}

func TestAGroupWithNoFreeByteGivesAServiceAway(t *testing.T) {
	story(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		s.hoard(services[0], 8)
		stop := s.keepCalling(services[1], 5*time.Millisecond, relay(services[0], 2))
		s.pass(100 * time.Millisecond)
		for _, m := range s.groups[0].members {
			m.fill(0, 32)
		}
		s.expectEvent("disk full")
		s.pass(3 * time.Second)
		for _, m := range s.groups[0].members {
			m.kill()
			m.disk.SetFree(0)
			m.start()
		}
		s.move(services[0], 1)
		stop()
		for _, m := range s.groups[0].members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

func TestAReplicaWithAFullDiskGivesWayAndCatchesUpLater(t *testing.T) {
	story(t, cramped(1, 3), func(s *simulation) {
		hog := s.deployOn(0)[0]
		full := s.groups[0].leader()
		full.fill(0, 32)
		s.hoard(hog, 100)
		for _, o := range s.clients.outcomes {
			s.expect(!strings.Contains(string(o.body), "disk"), "a call was rejected: %s", o.body)
		}
		s.expectEvent("checkpoint waited for disk space")
		stop := s.keepCalling(hog, 2*time.Millisecond, witness.Task{})
		s.expectEvent("entries refused for lack of disk space")
		s.pass(5 * time.Second)
		stop()
		s.expect(strings.Contains(full.replica.Health().WaitingFor, "disk space"), "it doesn't say why it waits: %v", full)
		full.disk.SetFree(simdisk.Capacity)
	})
}

func TestACopyWaitsOnAFullMinorityAndIsAbortedOnAFullMajority(t *testing.T) {
	story(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		s.hoard(services[0], 8)
		s.hoard(services[1], 8)
		destination := s.groups[1].members
		destination[0].fill(0, 32)
		s.move(services[0], 1)
		s.expectEvent("copy waited for disk space")

		s.when(phaseExpect, func(*sighting) { destination[1].fill(0, 32) })
		m := s.expectAborted(s.startMove(services[1], 1))
		s.expect(strings.Contains(m.AbortReason, "disk"), "the reason is %q", m.AbortReason)
		s.expectEvent("destination filled up")
		for _, m := range destination {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}
