package sim

import (
	"fmt"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// leaveLoneHolder has two services arrive at group 1, perhaps in one entry. Half of its followers can't reach the one source,
// and half the other, so only its leader gets past both takeovers. It returns a service that was there before.
func (s *simulation) leaveLoneHolder(inOneEntry bool) (resident *service) {
	services, g := s.deployOn(0, 2, 1), s.groups[1]
	followers, order := except(g.members, g.leader()), new(apiv1.OrderRequest)
	for i, source := range []grid.GroupID{0, 2} {
		s.fill(services[i], 100<<10)
		order.Moves = append(order.Moves, to(services[i], g.id))
		for _, m := range followers[i*len(followers)/2:][:len(followers)/2] {
			s.sever(func(from, to grid.NodeID) bool { return from == m.id && to.Group == source })
		}
	}
	s.awaitCalls()
	hear := func() {}
	s.Forge = func(from, to grid.NodeID, frame []byte) []byte { // or the first copy would spread while the second move waits for that
		if from.Group == to.Group && grid.FrameKind(frame[0]) == grid.FrameFetch {
			return nil
		}
		return frame
	}
	if inOneEntry {
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) { hear = s.cutLinks(grid.Registry, g.id) })
	}
	for _, move := range s.give(order).Moves {
		s.awaitPhase(move.Id, phaseCommitted)
	}
	hear()
	s.awaitEvents("waited for a copy", len(followers))
	s.Forge = nil
	taken := g.committed.takeovers
	s.expect(len(taken) == 2 && (!inOneEntry || taken[0].index == taken[1].index), "the takeovers are not as they were meant to be: %v", taken)
	return services[2]
}

// The lone holder diverges. All the others are sound and in touch, and would outvote it if they had the copies. So it must
// not give them its state. In a group of three that ends in a tie, which the operator settles.
func TestALoneHolderThatHasDivergedIsNotCopied(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 7} {
		for _, inOneEntry := range []bool{false, true} {
			for _, cut := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d replicas, in one entry %t, cut %t", replicas, inOneEntry, cut), func(t *testing.T) {
					scenario(t, calm(3, replicas), func(s *simulation) {
						resident := s.leaveLoneHolder(inOneEntry)
						if cut { // for a while no other replica can get past both
							s.After(20*time.Second, s.sever(func(from, to grid.NodeID) bool { return from.Group == 1 && (to.Group == 0 || to.Group == 2) }))
						}
						s.expectDivergenceUndone(s.groups[1].leader(), resident)
					})
				})
			}
		}
	}
}

// The only other replica in touch with the holder and the laggard waits for a copy. In a group of three the log is kept for the laggard.
// In one of five it is not, since a majority holds the copy without it, so there it needs a state.
func TestALoneHolderThatHasDivergedIsNotCopiedToALaggard(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 5} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			shape := calm(2, replicas)
			shape.tuning = shortLog
			scenario(t, shape, func(s *simulation) {
				services, g := s.deployOn(0, 1), s.groups[1]
				mover, resident, holder, lacking := services[0], services[1], g.leader(), s.follower(g)
				others := except(g.members, holder, lacking)
				_, allowFreeze := s.checkWithout(mover, lacking)
				mend := s.cutOff(others[0])
				s.outrunLog(resident)
				allowFreeze()
				s.expectEvent("waited for a copy")
				for _, m := range others[1:] { // they help to commit the entry in which the holder diverges, but can't witness it
					m.hardware.Drag[world.Compute] = 5 * time.Second
					s.After(100*time.Millisecond, func() { s.cutOff(m); m.hardware.Drag[world.Compute] = 0 })
				}
				s.After(time.Second, func() {
					if mend(); s.reached["replica diverged"] == 0 {
						s.fail("the laggard is back before the holder has diverged")
					}
				})
				s.After(20*time.Second, s.MendAll)
				if s.expectDivergenceUndone(holder, resident); replicas == 5 {
					s.expectEvent("log rebased")
				}
			})
		})
	}
}

// expectDivergenceUndone has a replica write a wrong value, which must be gone once all are ready again.
func (s *simulation) expectDivergenceUndone(m *member, c *service) {
	s.diverge(m)
	s.outcomeOf(s.ask(c, testservice.Task{}))
	s.expect(s.reached["replica diverged"] == 1, "no replica has diverged")
	s.attend()
	stop := s.keepCalling(c, 50*time.Millisecond, testservice.Task{}) // for the audits
	s.await(2*waitLimit, s.unreadyReplicas)
	stop()
	s.awaitCalls()
	s.expect(!s.keepsStrayValue(c), "the service goes on with a value that only one replica wrote")
}

// None of those that wait has got further than another, but each half has the copy that the other lacks.
func TestReplicasThatLackDifferentCopiesForOneEntryCatchUp(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 7} {
		t.Run(fmt.Sprint(replicas, " replicas"), func(t *testing.T) {
			scenario(t, calm(3, replicas), func(s *simulation) {
				s.leaveLoneHolder(true)
				s.await(waitLimit, s.unreadyReplicas)
				s.awaitMoves(waitLimit)
			})
		})
	}
}

// The holder has restarted from a checkpoint, so it can no longer say whether it had the state at which the others wait.
func TestReplicasThatLackDifferentCopiesCatchUpAfterTheHolderHasRestarted(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		s.leaveLoneHolder(true)
		g := s.groups[1]
		holder := g.leader()
		mend := s.sever(func(from, to grid.NodeID) bool {
			return from.Group == g.id && to.Group == g.id && from != holder.id && to != holder.id
		})
		s.pass(time.Minute)              // for a checkpoint
		restart := s.cutPower(g.members) // the others forget that it had agreed with them
		mend()
		restart()
		s.pass(waitLimit)
		s.expect(s.unreadyReplicas() == "", "the group still waits for a source")
		s.awaitMoves(waitLimit)
	})
}

// U1: a replica has asked everybody in vain before the commit. It comes to the takeover when that is stable, and its peers could give it
// the copy. The lane that fetches copies is busy just then.
func TestAReplicaAsksItsPeersAgainBeforeItGivesUpItsState(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Transfer.UnavailableAfter.Set(100 * time.Millisecond)
		l.Transfer.FetchTimeout.Set(100 * time.Millisecond)
	}
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		lacking := s.follower(g)
		id, allowFreeze := s.checkWithout(services[0], lacking)
		var hear func()
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) { hear = s.cutLinks(grid.Registry, g.id) })
		s.Forge = func(from, _ grid.NodeID, frame []byte) []byte {
			if from == lacking.id && grid.FrameKind(frame[0]) == grid.FrameFetch {
				return nil
			}
			return frame
		}
		allowFreeze()
		s.awaitPhase(id, phaseCommitted)
		s.pass(15 * time.Second)

		lacking.hardware.Hung, s.Forge = []string{"pull"}, nil
		hear()
		s.expectEvent("waited for a copy")
		s.pass(300 * time.Millisecond)
		s.expect(s.reached["event: catch-up begun"] == 0, "a replica gave up its state, and has not asked for the copy since the takeover")
		lacking.hardware.Hung = nil
	})
}

// S1920. The source and three peers stay silent, and each is asked in its turn.
func TestAGroupServesSoonOnceItsLoneHolderIsBackAfterALongTime(t *testing.T) {
	t.Parallel()
	for away := time.Minute; away < 90*time.Second; away += 10 * time.Second {
		t.Run(away.String(), func(t *testing.T) {
			scenario(t, calm(2, 7), func(s *simulation) {
				services, g := s.deployOn(0, 1), s.groups[1]
				holder := g.leader()
				followers := except(g.members, holder)
				s.fill(services[0], 100<<10)
				s.sever(func(from, to grid.NodeID) bool { return among(followers[:3], from) && to.Group == 0 })
				s.watch.promptly = phasePrepared
				s.when(phasePrepared, func(*sighting) {
					for _, m := range followers[3:] {
						s.cutOff(m)
					}
				})
				s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(services[0], g.id)}})
				s.awaitEvents("waited for a copy", 3)
				back := s.cutOff(holder)
				s.pass(away)
				call := s.ask(services[1], testservice.Task{})
				back()
				s.await(15*time.Second, func() string { return unless(call.outcome != nil, "the call has no outcome") })
			})
		})
	}
}
