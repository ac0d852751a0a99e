package sim

import (
	"fmt"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// Two services arrive from two sources. Each copy is on a majority, but only one replica has both, since two others are
// each cut off from one source. All replicas are up and in touch with their group, so its own services must go on.
func TestAGroupServesThoughItsReplicasLackDifferentCopies(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 7} {
		for _, cuts := range []int{1, 2} {
			t.Run(fmt.Sprint(replicas, " replicas, cut from ", cuts, " sources"), func(t *testing.T) {
				scenario(t, calm(3, replicas), func(s *simulation) {
					services, g := s.deployOn(0, 2, 1), s.groups[1]
					resident, followers := services[2], except(g.members, g.leader())
					order := new(apiv1.OrderRequest)
					for i, source := range []grid.GroupID{0, 2} {
						s.fill(services[i], 100<<10)
						order.Moves = append(order.Moves, to(services[i], g.id))
						for _, m := range followers[i*(replicas/2):][:replicas/2] {
							if i < cuts {
								s.sever(func(from, to grid.NodeID) bool { return from == m.id && to.Group == source })
							}
						}
					}
					s.awaitCalls()
					stop := s.keepCalling(resident, 20*time.Millisecond, testservice.Task{})
					s.give(order)
					s.pass(45 * time.Second)
					stop()
					s.expectServed(resident, testservice.Task{}, 5*time.Second)
					s.awaitMoves(waitLimit)
				})
			})
		}
	}
}

// Three replicas of the destination are late with their copies, and a fourth is lost. The other three have taken the service
// over, and have all of its state, so the group doesn't depend on the source any more.
func TestADestinationOutlivesItsSourceAndOneOfItsHolders(t *testing.T) {
	t.Parallel()
	for name, dead := range map[string]int{"no holder is lost": 0, "one holder is lost": 1, "two are lost": 2} {
		t.Run(name, func(t *testing.T) { outliveSourceAndHolders(t, dead) })
	}
}

// One holder is left, and the three that wait are all that it has for a majority. None of them may give up its state, so they fetch the copy from it.
func TestADestinationOutlivesItsSourceAndAWholeMinorityOfHolders(t *testing.T) {
	outliveSourceAndHolders(t, 3)
}

func outliveSourceAndHolders(t *testing.T, dead int) {
	scenario(t, calm(2, 7), func(s *simulation) {
		services, source, g := s.deployOn(0, 1), s.groups[0], s.groups[1]
		mover, resident, followers := services[0], services[1], except(g.members, g.leader())
		id, allowFreeze := s.checkWithout(mover, followers[:3]...)
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) {
			s.killGroup(source)
			for _, m := range followers[3:][:dead] {
				m.kill()
			}
		})
		allowFreeze()
		s.awaitPhase(id, phaseCommitted)
		s.MendAll()
		stop := s.keepCalling(resident, 20*time.Millisecond, testservice.Task{})
		s.pass(45 * time.Second)
		stop()
		s.expectServed(resident, testservice.Task{}, 5*time.Second)
	})
}
