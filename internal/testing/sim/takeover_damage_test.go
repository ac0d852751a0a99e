package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// A bit flips in the arriving copy while the service is frozen, after the last reading of that copy. The source has the
// service's final state all that time, so the damage must cost only the copy, on any number of replicas.
func TestDamageJustBeforeTheTakeoverCostsOnlyThatCopy(t *testing.T) {
	t.Parallel()
	for _, c := range []struct{ replicas, damaged int }{{3, 2}, {3, 3}, {7, 4}, {7, 7}} {
		// The first checkpoint after the takeover makes the copy's tables a part of the replica's own state.
		for when, firstRead := range map[string]time.Duration{"read before the next checkpoint": 0, "read after it": 30 * time.Second} {
			t.Run(fmt.Sprintf("%d of %d, %s", c.damaged, c.replicas, when), func(t *testing.T) {
				scenario(t, calm(2, c.replicas).inLockstep(), func(s *simulation) {
					services, g := s.deployOn(0, 1), s.groups[1]
					mover, resident := services[0], services[1]
					s.fill(mover, 300<<10)
					s.outcomeOf(s.ask(resident, testservice.Task{Writes: 1}))
					s.awaitCalls()

					// The registry has committed the move, and the destination is about to hear of it.
					var hear func()
					s.watch.promptly = phasePrepared
					s.when(phasePrepared, func(*sighting) { hear = s.cutLinks(s.registry.id, g.id) })
					id := s.startMove(mover, g.id)
					s.awaitPhase(id, phaseCommitted)
					s.pass(200 * time.Millisecond)
					for _, m := range g.members[:c.damaged] {
						m.excused = true
						m.damageLiveCopy(id)
					}
					hear()
					s.expectEvent("destination took over")

					s.pass(firstRead)
					s.readPage(mover, func(int, int) {}) // which reads all of its data
					s.pass(30 * time.Second)
					s.expectServed(resident, testservice.Task{Writes: 1}, 5*time.Second)
					s.expectServed(mover, testservice.Task{Writes: 1}, 5*time.Second)
					s.expect(s.reached["event: catch-up begun"] == 0, "a replica gave up its whole state")
				})
			})
		}
	}
}

// The copies are damaged after their last reading, on all replicas, which is more than is promised. The stable index
// remembers the takeover, but nobody has a state past it any more. So each must keep what it has of the other services.
func TestNoStateIsGivenUpForATakeoverThatNoPeerHas(t *testing.T) {
	t.Parallel()
	s := newSimulation(1, nil)
	s.setup = calm(2, 3)
	result := s.play(func() { // it is no scenario, since it has no happy end
		s.boot()
		s.await(waitLimit, s.unreadyReplicas)
		services, g := s.deployOn(0, 1), s.groups[1]
		s.fill(services[0], 300<<10)
		s.awaitCalls()
		id := s.startMove(services[0], g.id)
		s.awaitPhase(id, phaseReleased)
		g.committed.forfeited = true
		for _, m := range g.members {
			m.excused = true
			m.kill()
			m.disk.DamageCopy(id, simdisk.Footer)
		}
		s.restart(g.members)
		s.expectEvent("copy unavailable")
		s.pass(20 * time.Second)
		s.expect(s.reached["event: catch-up begun"] == 0, "a replica gave up its state, though no peer has a newer one")
	})
	if result.Err != nil {
		t.Fatal(result.Err)
	}
}

// The takeover is stable, but the replica that has missed the copy hears only one of the four that have it.
func TestNoStateIsGivenUpWithoutAMajorityInTouch(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		leader, lacking := g.leader(), s.follower(g)
		id, allowFreeze := s.checkWithout(mover, lacking)
		allowFreeze()
		s.awaitPhase(id, phaseReleased)
		mend := s.sever(func(from, to grid.NodeID) bool { return to == lacking.id && from.Group == g.id && from != leader.id })
		s.awaitLacking(1)
		s.pass(10 * time.Second)
		s.expect(s.reached["event: catch-up begun"] == 0, "a replica gave up its state on the word of one peer")
		mend()
		s.expectEvent("catch-up done")
	})
}
