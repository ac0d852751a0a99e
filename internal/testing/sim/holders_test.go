package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
)

// A replica that lacks the copy of an arriving service counts toward commits, though it can't apply the takeover.
// These scenarios ask who is left with a state when the replicas that have the copy lag, or are lost.

// cutFromSource keeps replicas from fetching anything from group 0.
func (s *simulation) cutFromSource(members ...*member) (mend func()) {
	return s.sever(func(from, to grid.NodeID) bool {
		return to.Group == 0 && slices.ContainsFunc(members, func(m *member) bool { return m.id == from })
	})
}

// checkWithout takes a move to group 1 as far as its checked digests, while some replicas can't reach the source and
// so lack the copy. They stay cut off from it. The source won't freeze until allowFreeze is called.
func (s *simulation) checkWithout(mover *service, lacking ...*member) (id uint64, allowFreeze func()) {
	s.fill(mover, 100<<10)
	s.awaitCalls()
	s.cutFromSource(lacking...)
	s.when(phaseExpect, func(*sighting) { allowFreeze = s.cutLinks(grid.Registry, 0) })
	id = s.startMove(mover, 1)
	s.awaitPhase(id, phaseChecked)
	s.awaitEvents("copy late", len(lacking))
	return id, allowFreeze
}

// awaitLacking waits until so many replicas have come to the takeover, and have given up hope of the source.
func (s *simulation) awaitLacking(n int) {
	s.awaitEvents("copy unavailable", n)
	s.pass(100 * time.Millisecond)
}

func (s *simulation) awaitEvents(name string, n int) {
	s.await(waitLimit, func() string { return unless(s.reached["event: "+name] >= n, "too few replicas have seen: "+name) })
}

// outrunLog writes more than a group with a short log keeps for replicas that lag.
func (s *simulation) outrunLog(c *service) {
	for range 100 {
		s.outcomeOf(s.ask(c, testservice.Task{Keys: 100, Writes: 5, ValueBytes: 100}))
	}
	s.pass(2 * time.Second)
}

// A majority has verified its copies, and only one disk is lost.
func TestAMoveSurvivesOneLostDiskWhileOtherHoldersLag(t *testing.T) {
	t.Parallel()
	for _, replicas := range []int{3, 7} {
		for name, farBehind := range map[string]bool{"within the log": false, "behind the log": true} {
			t.Run(fmt.Sprint(replicas, " replicas, ", name), func(t *testing.T) {
				shape := calm(2, replicas)
				if farBehind {
					shape.tuning = shortLog
				}
				scenario(t, shape, func(s *simulation) {
					services, g := s.deployOn(0, 1), s.groups[1]
					mover, resident, leader := services[0], services[1], g.leader()
					followers := except(g.members, leader)
					lacking, laggards := followers[:replicas/2], followers[replicas/2:]
					_, allowFreeze := s.checkWithout(mover, lacking...)

					for _, m := range laggards {
						s.cutOff(m)
					}
					s.outrunLog(resident)
					allowFreeze()
					s.awaitLacking(len(lacking))
					s.expect(s.reached["event: catch-up begun"] == 0, "a replica gave up a state that its group may need")
					s.MendAll()
					s.wipe(leader)()
					s.outcomeOf(s.ask(resident, testservice.Task{Writes: 1}))
				})
			})
		}
	}
}

// The last holder lacks only the few entries of the freeze, and another replica's log has them. But if the one that is
// elected has just been given a new base for its log, it gives the holder one too.
func TestTheLastHolderKeepsItsStateWhoeverIsElected(t *testing.T) {
	t.Parallel()
	for first := range 4 {
		t.Run(fmt.Sprint("follower ", first, " returns"), func(t *testing.T) {
			scenario(t, calm(2, 5), func(s *simulation) {
				services, g := s.deployOn(0, 1), s.groups[1]
				mover, resident, leader := services[0], services[1], g.leader()
				followers := except(g.members, leader)
				returning, lacking, last, lost := followers[first], followers[(first+1)%4], followers[(first+2)%4], followers[(first+3)%4]
				mend := s.cutOff(returning)
				s.fill(resident, 100<<10)
				for range 3000 {
					s.outcomeOf(s.ask(resident, testservice.Task{}))
				}
				_, allowFreeze := s.checkWithout(mover, lacking)

				s.cutOff(last)
				allowFreeze()
				s.awaitLacking(1)
				mend()
				s.awaitEvents("catch-up begun", 1)
				s.expect(s.reached["event: catch-up done"] == 0, "the catch-ups were too quick to show anything")
				behind := leader.applied - last.applied
				s.expect(behind < 20, "the last holder is %d entries behind", behind)
				leader.cutPower()
				lost.cutPower()
				s.MendAll()
				s.outcomeOf(s.ask(resident, testservice.Task{Writes: 1}))
			})
		})
	}
}

// loseCopy has a holder fall far behind while it can't reach the source. That alone costs it nothing. If it is wiped too, it is
// given the state of the other follower, which lacks the copy.
func (s *simulation) loseCopy(m *member, resident *service, wiped bool) {
	leader := m.group.leader()
	s.cutFromSource(m)
	mend := s.cutOff(m)
	s.outrunLog(resident)
	if mend(); wiped {
		s.wipe(m)()
		s.expectEvent("catch-up done")
		s.await(waitLimit, func() string { return unless(m.admitted, "the wiped replica doesn't count yet") })
	}
	mend = s.cutOff(leader)
	s.pass(3 * time.Second)
	mend()
	s.expect(wiped || s.reached["event: catch-up begun"] == 0, "a holder of a bare majority gave up its state")
}

// No two replicas are ever cut off from their group at once. In the first case no process stops, and no disk is harmed.
func TestCutsAloneDoNotLeaveAGroupWithoutAState(t *testing.T) {
	t.Parallel()
	for _, wiped := range []bool{false, true} {
		t.Run(fmt.Sprint("wiped ", wiped), func(t *testing.T) {
			shape := calm(2, 3)
			shape.tuning = shortLog
			scenario(t, shape, func(s *simulation) {
				services, g := s.deployOn(0, 1), s.groups[1]
				mover, resident := services[0], services[1]
				first, lacking := g.leader(), s.follower(g)
				id, allowFreeze := s.checkWithout(mover, lacking)

				// The registry commits the move, and the group doesn't hear of it.
				s.watch.promptly = phasePrepared
				s.when(phasePrepared, func(*sighting) { s.cutLinks(grid.Registry, 1) })
				allowFreeze()
				s.awaitPhase(id, phaseCommitted)
				s.loseCopy(except(g.members, first, lacking)[0], resident, wiped)

				// Then the other holder falls far behind too.
				s.cutOff(first)
				s.outrunLog(resident)
				s.MendAll()
				s.pass(time.Second)
				s.outcomeOf(s.ask(resident, testservice.Task{Writes: 1}))
				s.expectEvent("copy fetched late")
			})
		})
	}
}

// After the commit the holders are wiped in turn, and given the state that lacks the copy. Only the source has it then.
func TestTheSourceKeepsACopyThatEveryHolderHasLost(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		leader, lacking := g.leader(), s.follower(g)
		id, allowFreeze := s.checkWithout(services[0], lacking)
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) { s.cutLinks(grid.Registry, 1) })
		allowFreeze()
		s.awaitPhase(id, phaseCommitted)
		s.cutFromSource(g.members...)
		for _, m := range []*member{except(g.members, leader, lacking)[0], leader} {
			s.wipe(m)()
			s.await(waitLimit, func() string { return unless(m.admitted && !m.spoiled, "the wiped replica doesn't count yet") })
		}
		s.pass(time.Minute)
		s.expect(!slices.ContainsFunc(g.members, func(m *member) bool { return m.disk.HasCopy(id) }), "a replica still has the copy")
		s.MendAll()
		s.expectDone(id)
	})
}

// As in TestCutsAloneDoNotLeaveAGroupWithoutAState, but the first holder loses its copy before the source freezes.
// Then no majority has one, and the move ends there.
func TestAMoveIsAbortedWhenCutsLeaveOneHolder(t *testing.T) {
	shape := calm(2, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		mover, resident := services[0], services[1]
		first, lacking := g.leader(), s.follower(g)
		id, allowFreeze := s.checkWithout(mover, lacking)
		s.loseCopy(except(g.members, first, lacking)[0], resident, true)

		allowFreeze()
		s.expectAborted(id)
		s.cutOff(first)
		s.outrunLog(resident)
		s.MendAll()
		s.pass(time.Second)
		s.outcomeOf(s.ask(resident, testservice.Task{Writes: 1}))
	})
}

// Exactly a majority has the copy, the source has freed its own, and all but one of that majority are then lost.
func TestOneHolderOfSevenIsEnoughAfterTheRelease(t *testing.T) {
	scenario(t, calm(2, 7), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		leader := g.leader()
		followers := except(g.members, leader)
		for _, m := range followers[:3] {
			s.cutOff(m)
		}
		s.move(mover, 1)
		s.outcomeOf(s.ask(mover, testservice.Task{Writes: 1}))
		s.awaitEvents("old copy freed", 7)
		for _, m := range []*member{leader, followers[3], followers[4]} {
			m.cutPower()
		}
		s.MendAll()
		s.pass(time.Second)
		s.outcomeOf(s.ask(mover, testservice.Task{Writes: 1}))
	})
}

// The replica that lacks the copy has the newest log, and must be told that the takeover is stable by a holder that has
// restarted, and knows that only from its disk.
func TestAReplicaThatMissedACopyLearnsThatItsStateIsNotNeeded(t *testing.T) {
	scenario(t, calm(2, 5).withOneOldDisk(), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		leader := g.leader()
		followers := except(g.members, leader)
		s.fill(mover, 100<<10)
		s.awaitCalls()
		for _, m := range followers[:2] {
			s.cutOff(m)
		}
		s.move(mover, 1)
		s.awaitEvents("old copy freed", 5)
		s.cutPower(g.members)
		s.MendAll()
		for _, m := range followers {
			m.start()
		}
		s.outcomeOf(s.ask(mover, testservice.Task{Writes: 1}))
	})
}

// A replica has its pages from a replica of the source that sends a wrong value. It finds out when it verifies them.
func TestACopyThatIsWrongCostsOnlyThatCopy(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover, source := s.deployOn(0)[0], s.groups[0]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		diverged, misled := s.follower(source), s.follower(s.groups[1])
		stopForging := s.forgePages(diverged)
		mend := s.sever(func(from, to grid.NodeID) bool {
			return from.Group == 1 && to.Group == 0 && (from == misled.id) != (to == diverged.id)
		})
		s.outcomeOf(s.ask(mover, testservice.Task{}))
		id := s.startMove(mover, 1)
		s.expectEvent("copy discarded")
		stopForging()
		mend()
		s.expectDone(id)
		s.await(waitLimit, s.laggingReplicas)
		s.expect(misled.replica.Health().LastRepair == "", "the replica was rebuilt: %s", misled.replica.Health().LastRepair)
	})
}

// The service writes more than a replica holds while it fetches, so a late copy has to be brought up to a later index.
func TestALateCopyCatchesUpWithABusyWriter(t *testing.T) {
	t.Parallel()
	for name, size := range map[string]int{"in rounds": 200 << 10, "in one round": 60 << 10} {
		t.Run(name, func(t *testing.T) {
			shape := calm(2, 3)
			shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(100 << 10) }
			scenario(t, shape, func(s *simulation) {
				mover, late := s.deployOn(0)[0], s.follower(s.groups[1])
				s.fill(mover, size)
				s.awaitCalls()
				s.when(phaseExpect, func(*sighting) { s.cutLinks(grid.Registry, 0) })
				allowCopy := s.cutFromSource(late)
				id := s.startMove(mover, 1)
				s.expectEvent("copy late")
				stop := s.keepCalling(mover, 20*time.Millisecond, testservice.Task{Keys: 50, Writes: 4, ValueBytes: 200})
				s.expectEvent("held writes dropped")
				allowCopy()
				s.expectEvent("copy fetched late")
				s.MendAll()
				s.expectDone(id)
				stop()
				s.await(waitLimit, s.laggingReplicas)
				s.expect(s.reached["event: catch-up begun"] == 0, "a replica was rebuilt")
			})
		})
	}
}
