package sim

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/wire"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// Each scenario here retells a seed that once failed. journal/bugs.md has the causes. Scenarios are kept and not
// seeds, because what a seed does changes with the code.

// moveShortOfFreeze takes a move to group 1 as far as its checked digests. The source won't freeze until mend is called,
// because it can't hear the registry.
func (s *simulation) moveShortOfFreeze(mover *service) (id uint64, mend func()) {
	s.when(phaseExpect, func(*sighting) { mend = s.cutLinks(grid.Registry, 0) })
	s.when(phaseCopying, func(*sighting) { s.After(time.Second, s.cutLinks(1, 0)) })
	s.fill(mover, 100<<10)
	s.awaitCalls()
	id = s.startMove(mover, 1)
	s.awaitPhase(id, phaseChecked)
	return id, mend
}

// forgeDigest changes one digest, which find returns from a message, on its way from group 0.
func (s *simulation) forgeDigest(find func(*control.Message) uint64) {
	var digest uint64
	s.forge(s.groups[0], func(_, _ grid.NodeID, frame []byte) []byte {
		if grid.FrameKind(frame[0]) != grid.FrameSlices {
			return frame
		}
		for _, slice := range slicesOf(frame) {
			for r := wire.Read(slice); r.More(); {
				if m, err := control.Decode(r.Bytes()); err == nil && digest == 0 {
					digest = find(m)
				}
			}
		}
		if digest == 0 {
			return frame
		}
		return bytes.ReplaceAll(frame, wire.Fixed(nil, digest), wire.Fixed(nil, ^digest))
	})
}

// spoilSeal starts a move whose seal will match no replica's copy: after the digests have been checked, the
// destination is told of a write that adds up to something else than it did at the source.
func (s *simulation) spoilSeal(mover *service) uint64 {
	id, mend := s.moveShortOfFreeze(mover)
	s.forgeDigest(func(m *control.Message) uint64 { return m.GetChanges().GetDigest() })
	s.outcomeOf(s.ask(mover, testservice.Task{}))
	s.await(waitLimit, s.unreadyReplicas)
	mend()
	s.expectEvent("wrong digest")
	return id
}

func TestASealThatMatchesNoCopyAbortsTheMove(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		s.expectAborted(s.spoilSeal(s.deployOn(0)[0]))
	})
}

// The destination is told of a digest that the source never had.
func TestAMoveWhoseCopiesFailVerificationAbortsAtOnce(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		for _, c := range services {
			s.fill(c, 100<<10)
		}
		s.awaitCalls()
		s.forgeDigest(func(m *control.Message) uint64 { return m.GetMirror().GetStart().GetDigest() })
		s.outcomeOf(s.ask(services[0], testservice.Task{}))
		id := s.startMove(services[0], 1)
		s.expectEvent("wrong digest")

		began := s.Now()
		s.expectAborted(id)
		s.move(services[1], 1)
		s.expect(s.Now()-began < 5*time.Second, "the destination took no other move for %v", s.Now()-began)
	})
}

func TestAGroupWhoseCopiesAreAllBadSurvivesAPowerCut(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		id := s.spoilSeal(s.deployOn(0)[0])
		s.pass(200 * time.Millisecond)
		s.cutPower(s.groups[1].members)()
		s.expectAborted(id)
	})
}

// A replica that misses a move's copy needs a whole new state, and while it fetches that it misses the next.
// Whether it misses one depends on the delays that a seed draws, so every seed must end, and some must have missed one.
func TestCatchUpEndsThoughItIsSlowerThanMovesArrive(t *testing.T) {
	t.Parallel()
	var missed atomic.Bool
	t.Cleanup(func() {
		if !missed.Load() {
			t.Error("the catch-up was too quick to miss a copy")
		}
	})
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { catchUpWhileMovesArrive(t, seed, &missed) })
	}
}

func catchUpWhileMovesArrive(t *testing.T, seed uint64, missed *atomic.Bool) {
	shape := calm(2, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.SegmentBytes, t.KeepLogBytes, t.PageBytes = 4<<10, 1<<10, 2<<10
		return t
	}
	scenarioWithSeed(t, seed, shape, func(s *simulation) {
		services := s.deployOn(0, 1)
		ballast, nomad := services[0], services[1]
		s.fill(ballast, 8<<20)
		s.fill(nomad, 100<<10)
		s.awaitCalls()
		stop := s.keepCalling(nomad, 500*time.Millisecond, testservice.Task{Keys: 100, Writes: 1})
		s.pass(30 * time.Second)

		laggard, began := s.follower(s.groups[0]), s.Now()
		laggard.hardware.Drag[world.Background] = 400 * time.Millisecond
		s.wipe(laggard)()
		for i := 0; !laggard.wasReady; i++ {
			s.expect(s.Now()-began < 15*time.Minute, "the replica is still catching up: %v", laggard)
			s.expectDone(s.awaitLongMove(nomad, grid.GroupID(i%2)))
			s.pass(2 * time.Second)
		}
		stop()
		missed.CompareAndSwap(false, s.reached["event: catch-up begun"] > 1)
	})
}

// awaitLongMove allows for a move that its destination holds back.
func (s *simulation) awaitLongMove(c *service, destination grid.GroupID) uint64 {
	id := s.startMove(c, destination)
	s.awaitMoves(5 * time.Minute)
	return id
}

// expectWaitForHolder has a call saved without the laggards, and then lost by all but the holder, which is paused.
func (s *simulation) expectWaitForHolder(keeper *service, holder *member, laggards, forgetful []*member) {
	s.takeBackups(forgetful)

	for _, m := range laggards {
		s.cutOff(m)
	}
	s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
	resume := s.pause(holder)
	s.rewind(forgetful[0])()
	s.rewind(forgetful[1])()
	s.wipe(forgetful[2])()
	s.MendAll()

	late := s.ask(keeper, testservice.Task{Writes: 1})
	s.pass(20 * time.Second)
	s.expect(late.outcome == nil, "the group went on without the only replica that has the first call")
	resume()
}

// Three laggards and two rewound replicas are five disks, which after a power cut would be enough.
func TestAMinorityOfOldDisksDoesNotOutvoteAPausedReplica(t *testing.T) {
	scenario(t, calm(1, 7).withOneOldDisk(), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		holder := g.leader()
		others := except(g.members, holder)
		laggards, forgetful := others[:3], others[3:]
		s.expectWaitForHolder(keeper, holder, laggards, forgetful)
	})
}

// The leader diverges while the group waits for the abort of a move whose seal matched no copy.
func TestALeaderThatDivergesDuringABadMoveIsRebuilt(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		var mend func()
		s.watch.promptly = phaseFrozen
		s.when(phaseFrozen, func(*sighting) { mend = s.cutLinks(1, grid.Registry) })
		id := s.spoilSeal(services[0])
		s.pass(100 * time.Millisecond)
		s.groups[1].leader().stray.armed = true
		stop := s.keepCalling(services[1], time.Millisecond, testservice.Task{})
		s.awaitEvents("diverged", 1)
		mend()
		s.expectAborted(id)
		stop()
	})
}

// The followers' states lack a copy that they can't fetch, and the leader needs one of those states to go on with the move.
func TestALeaderWithNoStateGivesWayToFollowersThatLackACopy(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		s.fill(services[0], 100<<10)
		s.awaitCalls()
		id, thaw := s.freeze(services[0], 1)
		leader := g.leader()
		mend := s.cutFromSource(g.members...)
		for _, m := range except(g.members, leader) {
			m.kill()
			m.disk.DamageCopy(id, simdisk.Footer)
			m.start()
			s.await(waitLimit, s.unreadyReplicas)
		}
		s.expect(g.leader() == leader && s.reached["event: copy late"]+s.reached["event: copy lost"] == 2, "the followers don't lack the copy")
		leader.stray.armed = true
		stop := s.keepCalling(services[1], time.Millisecond, testservice.Task{})
		s.expectEvent("catch-up done")
		s.expect(g.leader() != leader && s.reached["event: leadership handed over"] > 0, "the replica led on while it had no state")
		stop()
		mend()
		thaw()
		s.expectDone(id)
	})
}

func shortLog() replica.Tuning {
	t := smallTuning()
	t.SegmentBytes, t.CheckpointBytes, t.KeepLogBytes = 4<<10, 16<<10, 1<<10
	return t
}

// A replica that is only fetching a state has stayed up, and is no sign of a power cut.
func TestAReplicaThatIsBeingRebuiltDoesNotMakeAPowerCut(t *testing.T) {
	shape := calm(1, 7).withOneOldDisk()
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		holder := g.leader()
		others := except(g.members, holder)
		laggards, forgetful := others[:3], others[3:]

		mend := s.cutOff(laggards[0])
		stop := s.keepCalling(keeper, 10*time.Millisecond, testservice.Task{Writes: 1})
		s.pass(5 * time.Second)
		stop()
		s.awaitCalls()
		s.sever(func(_, to grid.NodeID) bool { return to == laggards[0].id && s.reached["event: catch-up begun"] > 0 })
		mend()
		s.expectEvent("catch-up begun")
		s.expectWaitForHolder(keeper, holder, laggards, forgetful)
	})
}

func TestADamagedStateIsKeptUntilAPeerServesAnother(t *testing.T) {
	shape := calm(1, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		stop := s.keepCalling(s.deployOn(0)[0], 10*time.Millisecond, testservice.Task{Writes: 1})
		s.pass(5 * time.Second) // until the log has been cut
		stop()

		rotten := s.follower(s.groups[0])
		kept := func() bool {
			_, err := rotten.disk.Mount().Stat(simdisk.Dir + "/state.damaged")
			return err == nil
		}
		mend := s.cutOff(rotten)
		s.spoil(rotten, func() {
			mark, err := rotten.disk.Mount().Create(simdisk.Dir+"/damage-found", "")
			s.expect(err == nil && mark.Close() == nil, "marking the damage: %v", err)
		})()
		s.expectEvent("catch-up begun")
		s.pass(time.Minute)
		s.expect(kept(), "the damaged state is gone, and there is no other yet")
		mend()
		s.await(waitLimit, s.unreadyReplicas)
		s.expect(!kept(), "the damaged state outlasts the repair")
	})
}

// strandWithDivergence leaves a group of three with one sound state, one that has diverged, and a replica
// that is cut off and will need one of them.
func (s *simulation) strandWithDivergence(leaderIsOdd bool) (sound, odd, laggard *member, mend func()) {
	keeper, g := s.deployOn(0)[0], s.groups[0]
	sound, laggard = g.leader(), s.follower(g)
	if odd = g.members[3-sound.id.Index-laggard.id.Index]; leaderIsOdd {
		sound, odd = odd, sound
	}
	mend = s.cutOff(laggard)
	s.diverge(odd)
	stop := s.keepCalling(keeper, 10*time.Millisecond, testservice.Task{Writes: 1})
	s.pass(5 * time.Second) // until the log has been cut
	stop()
	s.awaitCalls()
	return sound, odd, laggard, mend
}

// strandLaggard is strandWithDivergence up to the divergence.
func (s *simulation) strandLaggard(leaderIsOdd bool) (sound, odd, laggard *member, mend func()) {
	keeper, g := s.deployOn(0)[0], s.groups[0]
	sound, laggard = g.leader(), s.follower(g)
	if odd = g.members[3-sound.id.Index-laggard.id.Index]; leaderIsOdd {
		sound, odd = odd, sound
	}
	mend = s.cutOff(laggard)
	stop := s.keepCalling(keeper, 10*time.Millisecond, testservice.Task{Writes: 1})
	s.pass(5 * time.Second) // until the log has been cut
	stop()
	s.awaitCalls()
	return sound, odd, laggard, mend
}

// dispute is strandWithDivergence for a fault that repeats. So the last call can't be answered.
func (s *simulation) dispute(leaderIsOdd bool) (sound, odd, laggard *member, mend func()) {
	sound, odd, laggard, mend = s.strandLaggard(leaderIsOdd)
	odd.stray = stray{armed: true, stubborn: true}
	last := s.ask(s.services[0], testservice.Task{Writes: 1})
	s.pass(30 * time.Second)
	s.expect(last.outcome == nil, "a call was answered from a disputed state")
	s.expect(sound.disputed() && odd.disputed(), "the dispute is not reported:\n%s", s.describe())
	return sound, odd, laggard, mend
}

// expectSoundStateKept waits for a dispute to end with no operator.
func (s *simulation) expectSoundStateKept() {
	s.awaitCalls()
	s.await(waitLimit, s.unreadyReplicas)
	s.expect(!s.keepsStrayValue(s.services[0]), "the group goes on with the wrong state")
}

// A copy would be a second vote for whichever state it was taken from. The check of every trace would find it.
// The laggard is given the state from before the dispute, and breaks the tie by its own run.
func TestADisputedStateIsNotCopied(t *testing.T) {
	t.Parallel()
	shape := calm(1, 3)
	shape.tuning = shortLog
	for name, leaderIsOdd := range map[string]bool{"a follower has diverged": false, "the leader has": true} {
		for _, rivalSilent := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", its rival silent ", rivalSilent), func(t *testing.T) {
				scenario(t, shape, func(s *simulation) {
					sound, _, _, mend := s.dispute(leaderIsOdd)
					resume := func() {}
					if rivalSilent { // which doesn't make the other one right
						resume = s.pause(sound)
					}
					mend()
					s.expectEvent("catch-up begun")
					s.pass(time.Minute)
					resume()
					s.expectSoundStateKept()
				})
			})
		}
	}
}

func TestADisputeThatOnlyTheSoundSideFoundBindsBoth(t *testing.T) {
	shape := calm(1, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		sound, odd, laggard, mend := s.dispute(false)
		s.Forge = func(from, to grid.NodeID, frame []byte) []byte {
			if from == laggard.id && to == odd.id && grid.FrameKind(frame[0]) != grid.FrameConsensus { // either may lead
				return nil
			}
			return frame
		}
		mend()
		s.expectEvent("catch-up begun") // only the sound one can be asked for its state
		resume := s.pause(sound)
		s.Forge = nil
		s.pass(time.Minute)
		resume()
		s.expectSoundStateKept()
	})
}

// With nothing to compare it to, the one state that is left has to do.
func TestTheOnlyStateInTouchIsCopied(t *testing.T) {
	shape := calm(1, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		laggard := s.follower(g)
		lost := g.members[3-g.leader().id.Index-laggard.id.Index]
		mend := s.cutOff(laggard)
		stop := s.keepCalling(keeper, 10*time.Millisecond, testservice.Task{Writes: 1})
		s.pass(5 * time.Second)
		stop()
		s.awaitCalls()
		s.cutOff(lost)
		mend()
		s.expectEvent("catch-up done")
		s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
	})
}

// A copy that is fetched after the others have been verified is ahead of the changes, and still good.
func TestACopyThatIsFetchedLateNeedsNoRebuild(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover, late := s.deployOn(0)[0], s.follower(s.groups[1])
		s.fill(mover, 200<<10)
		s.awaitCalls()
		stop := s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Keys: 50, Writes: 2})

		var allowFreeze func()
		s.when(phaseExpect, func(*sighting) { allowFreeze = s.cutLinks(grid.Registry, 0) })
		allowCopy := s.sever(func(from, to grid.NodeID) bool { return from.Group == 0 && to == late.id })
		id := s.startMove(mover, 1)
		s.awaitPhase(id, phaseChecked)
		s.pass(time.Second)
		allowCopy()
		s.expectEvent("copy fetched late")
		allowFreeze()
		s.expectDone(id)
		stop()
		s.await(waitLimit, s.unreadyReplicas)
		s.await(waitLimit, s.laggingReplicas)
		s.expect(s.reached["event: catch-up begun"] == 0, "a replica was rebuilt")
	})
}

// If a majority needs such a copy, the move can go on only once later changes have caught up with it, and it has been
// verified. Otherwise it would wait until the registry lost patience.
func TestAMoveGoesOnThoughItsMajorityNeedsACopyThatWasFetchedLate(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		followers := except(g.members, g.leader())
		late, lost := followers[0], followers[1]
		s.fill(mover, 200<<10)
		s.awaitCalls()
		stop := s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Keys: 50, Writes: 2})

		allowCopy := s.sever(func(from, to grid.NodeID) bool { return from.Group == 0 && to == late.id })
		s.watch.promptly = phaseCopied
		s.when(phaseCopied, func(*sighting) { s.cutOff(lost) })
		id := s.startMove(mover, 1)
		s.awaitPhase(id, phaseFollowing)
		s.pass(time.Second)
		allowCopy()
		s.expectEvent("copy fetched late")
		began := s.Now()
		s.expectDone(id)
		s.expect(s.Now()-began < 3*time.Second, "the move took %v more", s.Now()-began)
		stop()
		s.MendAll()
	})
}

// Once a replica says that it is ready, an operator may go on to replace the next disk.
func TestAReplicaIsNotReadyUntilItsDiskSaysThatItHasHealed(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		for range 20 {
			s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
			healed := s.follower(g)
			next := g.members[3-g.leader().id.Index-healed.id.Index]
			healed.hardware.Drag[world.Sync] = 200 * time.Millisecond
			s.damage(healed)()
			for began := s.Now(); !healed.wasReady; s.pass(time.Millisecond) {
				s.expect(s.Now()-began < waitLimit, "the damaged replica has not healed")
			}
			healed.cutPower()
			healed.hardware.Drag[world.Sync] = 0
			next.kill()
			next.disk.Wipe()
			healed.start()
			next.start()
			s.await(waitLimit, s.unreadyReplicas)
		}
	})
}

// The commit index is saved lazily, so after a power cut one replica's checkpoint may be ahead of all that
// the others can apply. They must still find an index at which to compare their states.
func TestTwoStatesOneEntryApartCanVouchForEachOther(t *testing.T) {
	shape := calm(1, 5)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.SegmentBytes, t.KeepLogBytes = 8<<10, 1<<10
		return t
	}
	scenario(t, shape.inLockstep(), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		for range 100 { // so that the log is cut, and a lost state has to be fetched
			s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		}
		s.pass(time.Minute)
		ahead, others := g.members[0], g.members[1:]
		for _, m := range others {
			m.hardware.Drag[world.Background] = time.Hour // so that they write no checkpoint
		}
		s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		last := g.leader().applied
		s.await(waitLimit, func() string {
			return unless(ahead.replica.Health().Checkpoint >= last, "there is no checkpoint of the last entry")
		})
		for _, m := range g.members {
			m.cutPower()
			m.hardware.Drag[world.Background] = 0
		}
		for _, m := range others[1:] {
			m.spoiled = true
			m.disk.Rot()
		}
		for _, m := range g.members {
			m.start()
		}
		s.await(waitLimit, s.unreadyReplicas)
	})
}

// The calls of each session are spread over two gateways, so most of those that find room in the mailbox are early.
func TestEarlyCallsDoNotSlowTheGatewaysOfACrowdedService(t *testing.T) {
	shape := calm(1, 3)
	shape.wandering = 1
	shape.limits = func(l *limits.Set) { l.Host.WaitingBytes.Set(1); l.Host.ReserveBytes.Set(256) }
	scenario(t, shape, func(s *simulation) {
		crowded := s.deployOn(0)[0]
		for range 40 {
			from := s.newSession(crowded)
			for range 12 {
				s.perform(from, testservice.Task{})
			}
		}
		began := s.Now()
		s.awaitCalls()
		s.expect(s.Now()-began < 20*time.Second, "the calls took %v", s.Now()-began) // over 30 s, if early calls lengthen the pause
	})
}

func TestTimeInWhichItsSourceDidNotRunDoesNotAbortAMove(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		id, mend := s.moveShortOfFreeze(mover)
		s.pass(100 * time.Millisecond)
		s.Leap(time.Hour)
		s.pass(time.Second)
		mend()
		s.expectDone(id)
	})
}

// Nothing can be committed until a second replica has a state, and it takes a commit to end the move.
func TestTheOnlyStateIsCopiedThoughItLacksACopy(t *testing.T) {
	shape := calm(2, 3)
	shape.tuning = shortLog
	scenario(t, shape, func(s *simulation) {
		services, g := s.deployOn(0, 1), s.groups[1]
		mover, resident := services[0], services[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		lacking := s.follower(g)
		laggard, wiped := except(g.members, lacking, g.leader())[0], g.leader()
		s.cutFromSource(lacking)
		s.when(phaseExpect, func(*sighting) { s.cutLinks(grid.Registry, 0) }) // so the source won't freeze
		s.watch.promptly = phaseCopied
		s.when(phaseCopied, func(*sighting) { s.cutOff(laggard) }) // before it has verified its copy, or the log would be kept for it
		id := s.startMove(mover, 1)
		s.expectEvent("copy late")

		for range 100 {
			s.outcomeOf(s.ask(resident, testservice.Task{Keys: 100, Writes: 5, ValueBytes: 100}))
		}
		s.pass(time.Second)
		s.wipe(wiped)()
		s.MendAll()
		mendCopy := s.cutFromSource(g.members...)
		s.expectServed(resident, testservice.Task{}, 15*time.Second)
		s.expect(s.reached["event: catch-up begun"] > 1, "the laggard kept its state")
		s.expect(s.reached["event: copy fetched late"] == 0, "the state that was copied had the copy")
		mendCopy()
		s.endOf(id)
	})
}

// The stream carries a slice every 30 ms, and the source would send one every 5.
func TestEmptyBatchesDoNotPileUpAheadOfTheSeal(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Move.ReportInterval.Set(5 * time.Millisecond)
		l.Replica.AckDelay.Set(30 * time.Millisecond)
		l.Replica.FrameBytes.Set(1)
		l.Replica.FlightBytes.Set(1)
	}
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.PageBytes = 128 // so that the verification takes seconds
		return t
	}
	scenario(t, shape, func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.ask(mover, testservice.Task{Keys: 1 << 30, Writes: 2000, ValueBytes: 50})
		s.awaitCalls()
		freeze := s.move(mover, 1).Receipt.Freeze.AsDuration()
		s.expect(freeze < 500*time.Millisecond, "the freeze lasted %v", freeze)
	})
}

// A page of the copy may be 16 times the usual size. The verification's steps were always of the usual size.
func TestACopyOfManySmallPagesIsVerifiedInFewSteps(t *testing.T) {
	shape := calm(2, 3)
	shape.tuning = tinyPages
	scenario(t, shape, func(s *simulation) {
		mover := s.deployOn(0)[0]
		for range 5 {
			s.outcomeOf(s.ask(mover, testservice.Task{Keys: 1 << 30, Writes: 2000, ValueBytes: 120}))
		}
		id := s.startMove(mover, 1)
		s.awaitPhase(id, phaseFollowing)
		began := s.Now()
		s.awaitPhase(id, phaseFrozen)
		s.expect(s.Now()-began < 15*time.Second, "the verification took %v", s.Now()-began)
		s.expectDone(id)
	})
}

// None of them can run, and the service takes MaxGapWait to say so of each.
func TestTheCallsOfAForgottenSessionEndTogether(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		from := s.newSession(s.deployOn(0)[0])
		s.outcomeOf(s.perform(from, testservice.Task{}))
		for range 3 {
			s.Leap(s.shared.Client.OutcomeTTL.Get() + s.shared.Client.SessionTTL.Get())
			s.outcomeOf(s.ask(from.service, testservice.Task{}))
			s.pass(5 * time.Second)
		}
		for range 60 {
			s.perform(from, testservice.Task{})
		}
		s.awaitCalls()
		s.expect(from.over, "the session was not forgotten")
	})
}
