package sim

import (
	"maps"
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/testservice"
)

// The first leader's last entry reaches only one follower, which has no part in the election, and must roll back. The second
// leader is lost just then, and the three that are left all count.
func TestLosingASecondLeaderAtOnceCostsUnderASecondToo(t *testing.T) {
	if knownbug.Open(t, "S1202", `after the second leader was lost a call waited`) {
		return
	}
	shape := calm(1, 5)
	shape.limits = func(l *limits.Set) { l.Replica.FeedEntries.Set(1) } // so each entry takes a step's time, in a replay too
	scenario(t, shape, func(s *simulation) {
		busy, g := s.deployOn(0)[0], s.groups[0]
		for _, m := range g.members {
			m.hardware.Floor[world.Compute] = 5 * time.Millisecond
		}
		stop := s.keepCalling(busy, 20*time.Millisecond, testservice.Task{Writes: 1})
		s.pass(10 * time.Second)
		first, ahead := g.leader(), s.follower(g)
		for h := ahead.replica.Health(); h.Applied-h.Checkpoint < 300; h = ahead.replica.Health() {
			s.expect(s.Now() < time.Minute, "its checkpoint is never old")
			s.pass(10 * time.Millisecond)
		}
		pair := []grid.NodeID{first.id, ahead.id}
		mend := s.sever(func(from, to grid.NodeID) bool {
			return from.Group == to.Group && slices.Contains(pair, from) != slices.Contains(pair, to)
		})
		s.pass(50 * time.Millisecond)
		stop()
		first.kill()
		second := s.awaitLeader(g)
		s.awaitCalls()
		second.kill()
		mend()
		waited := s.outcomeOf(s.ask(busy, testservice.Task{})).waited
		s.expectEvent("rolled back")
		s.expect(waited < time.Second, "after the second leader was lost a call waited %v", waited)
		s.restart([]*member{first, second})
	})
}

func TestAServiceDoesNotWaitForTheCompilingOfANeighboursModule(t *testing.T) {
	if knownbug.Open(t, "S1203", `a service whose code is compiled waited`) {
		return
	}
	scenario(t, calm(1, 3), func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		s.outcomeOf(s.ask(services[0], testservice.Task{}))
		kept := maps.Clone(g.leader().compiled)
		s.upgrade(services[1])
		s.await(waitLimit, s.operator.pending)
		s.pass(time.Minute) // until both modules are in a checkpoint
		for range 5 {
			s.pass(time.Second)
			s.outcomeOf(s.ask(services[1], testservice.Task{}))
		}
		for _, m := range g.members {
			m.kill()
			m.compiled, m.onCached = maps.Clone(kept), func(hash [32]byte) {
				if m.compiled[hash] == nil {
					s.Spend(5 * time.Second)
				}
			}
		}
		g.hang("compile")
		s.After(5*time.Second, func() { g.hang() })
		for _, m := range g.members {
			m.start()
		}
		waited := s.outcomeOf(s.ask(services[0], testservice.Task{})).waited
		s.expect(waited < 3*time.Second, "a service whose code is compiled waited %v", waited)
	})
}

func TestAReplicaThatLacksItsGroupsCompiledCodeIsNotReady(t *testing.T) {
	if knownbug.Open(t, "P5007", `it is ready, and has compiled no module`) {
		return
	}
	scenario(t, calm(1, 3), func(s *simulation) {
		c, m := s.deployOn(0)[0], s.follower(s.groups[0])
		s.outcomeOf(s.ask(c, testservice.Task{}))
		s.pass(time.Minute) // until the module is in a checkpoint
		m.kill()
		clear(m.compiled)
		m.hardware.Hung = []string{"compile"}
		m.start()
		s.pass(10 * time.Second)
		s.expect(!m.replica.Health().Ready || len(m.compiled) > 0, "it is ready, and has compiled no module")
		m.hardware.Hung = nil
	})
}
