package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// hang stops the lanes with these names on all of a group's replicas, and lets all others go on.
func (g *group) hang(lanes ...string) {
	for _, m := range g.members {
		m.hardware.Hung = lanes
	}
}

func TestNoEntryWaitsForTheCompilerInAGroupThatHasLostItsCompiledCode(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		s.pass(time.Minute) // until the module is in a checkpoint
		g.hang("compile")
		for _, m := range g.members {
			m.kill()
			clear(m.compiled)
		}
		stop := s.keepCalling(c, 20*time.Millisecond, testservice.Task{})
		for _, m := range g.members {
			m.start()
		}
		s.await(waitLimit, func() string {
			return unless(s.loadOf(g).GetModules().GetWaiting() == 1, "the service doesn't wait for its module")
		})
		g.hang()
		s.await(waitLimit, func() string { return unless(s.loadOf(g).GetCalls() > 0, "the service doesn't run") })
		stop()
		if waits := s.loadOf(g).Modules.CompilerWaits; waits > 0 {
			s.fail("the leader's entries waited for the compiler %d times", waits)
		}
	})
}

// After a restart the machine lane is busy with the replay.
func TestARestartedReplicaOpensAllItsModulesWithoutTheMachineLane(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		services, m := s.deployOn(0, 0, 0, 0, 0, 0), s.groups[0].members[0]
		for i, c := range services {
			s.upgradeTo(c, uint8(2+i))
			s.await(waitLimit, s.operator.pending)
		}
		s.pass(time.Minute) // until the modules are in a checkpoint
		m.kill()
		opened := map[[32]byte]bool{}
		m.onCached = func(hash [32]byte) { opened[hash], m.hardware.Hung = true, []string{"machine"} }
		m.start()
		s.await(waitLimit, func() string { return unless(len(opened) >= len(services), "some modules are not open") })
		m.onCached, m.hardware.Hung = nil, nil
	})
}

func TestAServiceDoesNotFreezeBeforeItsModuleIsLoadedAtTheDestination(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services, destination := s.deployOn(1, 1), s.groups[1]
		s.upgrade(services[1])
		s.await(waitLimit, s.operator.pending)
		s.move(services[0], 0) // which leaves its module behind
		for _, bytes := range []int{grid.ModuleMemory(0), 0} {
			s.setModuleBudget(destination, int64(bytes), s.must("setting a budget"))
			s.await(waitLimit, s.operator.pending)
		}
		destination.hang("load")
		hung := true
		s.After(2*time.Second, func() {
			destination.hang()
			hung = false
		})
		s.when(phaseFrozen, func(*sighting) {
			if hung {
				s.fail("the service froze while the destination could load no module")
			}
		})
		s.move(services[0], 1)
	})
}

// Its tasks still ask for the module, since they change only with a commit. The missing code must not be taken for damage.
func TestAModuleMayBeDroppedByAnEntryThatIsNotYetCommitted(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services, destination := s.deployOn(0, 1), s.groups[1]
		s.upgrade(services[0])
		s.await(waitLimit, s.operator.pending)
		destination.hang("load")
		move := s.startMove(services[0], 1)
		s.pass(time.Second)
		s.cancelMove(move)
		s.pass(time.Second)
		dropped := s.reached["event: module dropped"]
		destination.hang("load", "log")
		s.delete(services[1]) // so the registry takes back the modules that are not in use
		s.pass(100 * time.Millisecond)
		s.expect(s.reached["event: module dropped"] > dropped, "the scenario has missed its case")
		destination.hang("log")
		s.pass(100 * time.Millisecond)
		destination.hang()
		s.move(services[0], 1)
	})
}

// S4101
func TestACompilerThatFailsStopsNoReplicaAndIsTriedAgain(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		for _, m := range g.members {
			m.compilerFails = true
		}
		s.upgrade(services[0])
		for range 10 {
			s.pass(200 * time.Millisecond)
			s.writeThrough(s.gateways[0], services[1])
		}
		s.expect(s.operator.pending() != "", "the scenario has missed its case")
		for _, m := range g.members {
			s.expect(m.stop.Load() == nil, "%v has stopped", m)
			m.compilerFails = false
		}
		s.await(waitLimit, s.operator.pending)
	})
}
