package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

// In these scenarios a bare majority has the copy of an arriving service, and one of it is away while the log grows.

// The holder leaves at one of three moments. All other holders are lost with the source, before or after the group hears of the commit.
func TestAHolderThatWasAwayCarriesItsGroupThroughTheTakeover(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	for _, replicas := range []int{3, 5, 7} {
		for _, leaves := range []string{"as it has verified", "before the freeze", "at the seal"} {
			for _, elects := range []bool{false, true} {
				t.Run(fmt.Sprintf("%d replicas, %s, new leader %t", replicas, leaves, elects), func(t *testing.T) {
					shape := calm(2, replicas)
					shape.tuning = shortLog
					shape.limits = func(l *limits.Set) { l.Replica.ApplyGrace.Set(time.Millisecond) }
					scenario(t, shape, func(s *simulation) { s.outliveHoldersButOneThatWasAway(leaves, elects) })
				})
			}
		}
	}
}

func (s *simulation) outliveHoldersButOneThatWasAway(leaves string, elects bool) {
	services, g := s.deployOn(0, 1), s.groups[1]
	mover, resident, leader := services[0], services[1], g.leader()
	followers := except(g.members, leader)
	lacking, away := followers[:len(followers)/2], followers[len(followers)/2]
	if leaves == "as it has verified" {
		s.sever(func(_, to grid.NodeID) bool { return to == away.id && len(away.held.copies) > 0 })
	}
	id, allowFreeze := s.checkWithout(mover, lacking...)
	seal := func() {
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) {
			s.killGroup(s.groups[0])
			s.cutLinks(grid.Registry, 1)
		})
		allowFreeze()
		s.awaitPhase(id, phaseCommitted)
	}
	if leaves == "at the seal" {
		seal()
	}
	if s.cutOff(away); elects {
		term := leader.replica.Health().Term
		leader.replica.HandOver(func() {})
		s.await(waitLimit, func() string { return unless(leader.replica.Health().Term > term, "the leader is the same") })
	}
	if s.outrunLog(resident); leaves != "at the seal" {
		seal()
	}
	for _, m := range except(except(g.members, away), lacking...) {
		m.kill()
	}
	s.MendAll()
	s.pass(45 * time.Second)
	s.expectServed(resident, testservice.Task{Writes: 1}, 5*time.Second)
	s.expectServed(mover, testservice.Task{Keys: 1000, Writes: 1, Scan: true}, 5*time.Second)
}

// The move can't go on, the holder stays away, and the third replica can't reach the source.
func TestAMoveThatWaitsDoesNotKeepTheLogForEver(t *testing.T) {
	t.Parallel()
	for _, sealed := range []bool{false, true} {
		for _, full := range []string{"no", "the follower's", "both"} {
			t.Run(fmt.Sprintf("sealed %t, %s disks full", sealed, full), func(t *testing.T) {
				scenario(t, cramped(2, 3), func(s *simulation) {
					services, g := s.deployOn(0, 1), s.groups[1]
					mover, resident, leader, lacking := services[0], services[1], g.leader(), s.follower(g)
					id, allowFreeze := s.checkWithout(mover, lacking)
					if sealed {
						s.watch.promptly = phasePrepared
						s.when(phasePrepared, func(*sighting) { s.cutLinks(grid.Registry, 1) })
						allowFreeze()
						s.awaitPhase(id, phaseCommitted)
					}
					s.cutOff(except(g.members, leader, lacking)[0])
					if full != "no" {
						lacking.fill(0, 32)
					}
					if full == "both" {
						leader.fill(0, 32)
					}
					from := leader.applied
					for range 80 {
						o := s.outcomeOf(s.ask(resident, largeCall(16<<10)))
						s.expect(o.waited < 15*time.Second, "a call waited for %v", o.waited)
						s.pass(50 * time.Millisecond)
					}
					s.await(waitLimit, func() string { return unless(leader.held.base > from, "the log is never cut") })
					for _, m := range g.members {
						m.disk.SetFree(simdisk.Capacity)
					}
					if s.MendAll(); sealed {
						s.expectDone(id)
					} else {
						s.expectAborted(id)
					}
				})
			})
		}
	}
}

// The logs that are kept for the holder fill the disks, so they are cut after all.
func TestADestinationOutlivesItsSourceThoughFullDisksLeftItsLastHolderBehind(t *testing.T) {
	if knownbug.Open(t, "S8", `calls have no outcome`) {
		return
	}
	shape := cramped(2, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		mover, resident, lost, lacking := services[0], services[1], g.leader(), s.follower(g)
		id, allowFreeze := s.checkWithout(mover, lacking)
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) {
			s.killGroup(s.groups[0])
			s.cutLinks(grid.Registry, 1)
		})
		allowFreeze()
		s.awaitPhase(id, phaseCommitted)
		s.cutOff(except(g.members, lost, lacking)[0])
		lost.fill(0, 32)
		lacking.fill(0, 32)
		for range 40 {
			c := s.ask(resident, largeCall(16<<10))
			s.await(waitLimit, func() string { return unless(c.outcome != nil, "the full group has stopped") })
		}
		lost.kill()
		lacking.disk.SetFree(simdisk.Capacity)
		s.MendAll()
		s.pass(45 * time.Second)
		s.expectServed(resident, testservice.Task{}, 5*time.Second)
	})
}

// The move is paused before the third replica has its copy, and then a holder dies. That must not keep other moves from ending.
func TestAPausedMoveDoesNotHoldUpOthersWhenAHolderDies(t *testing.T) {
	t.Parallel()
	for _, reaches := range []bool{true, false} {
		t.Run(fmt.Sprint("the late replica reaches the source ", reaches), func(t *testing.T) {
			scenario(t, calm(3, 3), func(s *simulation) {
				services, g := s.deployOn(0, 2), s.groups[1]
				leader, late := g.leader(), s.follower(g)
				s.fill(services[0], 100<<10)
				s.awaitCalls()
				mend := s.cutFromSource(late)
				id := s.pauseOnceChecked(services[0])
				if reaches {
					mend()
				}
				s.pass(30 * time.Second)
				s.expect(!late.disk.HasCopy(id), "the pause has not stopped the copy")
				except(g.members, leader, late)[0].kill()
				if s.move(services[1], 1); reaches {
					s.pass(time.Minute)
					s.setPaused(id, false)
					s.expectDone(id)
				} else {
					s.expectAborted(id)
				}
			})
		})
	}
}

// One replica dies before the move, or once it has verified its copy. The other follower is slow to verify, while the log grows.
func TestADeadReplicaIsNotTakenForAHolder(t *testing.T) {
	t.Parallel()
	shape := cramped(2, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.PageBytes = 1 << 10
		return t
	}
	for _, heard := range []bool{false, true} {
		t.Run(fmt.Sprint("the leader has heard it ", heard), func(t *testing.T) {
			scenario(t, shape, func(s *simulation) {
				services, g := s.deployOn(0, 1), s.groups[1]
				s.fill(services[0], 100<<10)
				s.awaitCalls()
				dead := s.follower(g)
				if !heard {
					dead = g.leader()
					dead.kill()
					s.expectServed(services[1], testservice.Task{}, 5*time.Second)
				}
				slow := except(g.members, dead, g.leader())[0]
				s.watch.promptly = phaseCopied
				s.when(phaseCopied, func(*sighting) { slow.hardware.Drag[world.Background] = 200 * time.Millisecond })
				id := s.startMove(services[0], 1)
				if s.expectEvent("copy read back"); heard {
					s.awaitEvents("copy read back", 2)
					s.pass(150 * time.Millisecond)
					dead.kill()
					s.pass(time.Second)
				}
				for range 80 {
					s.outcomeOf(s.ask(services[1], largeCall(16<<10)))
				}
				s.expect(!slices.Contains(s.watch.moves[id].phases, phaseChecked), "the copies are verified already")
				s.expectDone(id)
			})
		})
	}
}
