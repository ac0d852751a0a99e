package sim

import (
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// Each scenario here is a bug that a similar system has shipped.

// dfinity/ic 7787.
func TestAClientsCallIsNotReplayedAfterAMove(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		counter := s.deployOn(0)[0]
		call := s.ask(counter, testservice.Task{Writes: 1})
		s.outcomeOf(call)
		s.move(counter, 1)

		replies := s.reached["gateway said replied"]
		s.attempt(call) // a second, different outcome would fail here, and a second run in the audit
		s.await(waitLimit, func() string { return unless(s.reached["gateway said replied"] > replies, "the resend has no reply") })
	})
}

// dfinity/ic 6642.
func TestACallerThatMovesKeepsItsOrder(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 2)
		caller, callee := services[0], services[1]

		mend := s.cutLinks(0, 2)
		s.outcomeOf(s.ask(caller, relay(callee, 10))) // these wait in group 0
		s.move(caller, 1)
		s.outcomeOf(s.ask(caller, relay(callee, 10))) // and these overtake them
		s.expectEvent("early call")
		mend()
	})
}

// dfinity/ic 7549.
func TestOfTwoMovesThatRaceOneIsRefused(t *testing.T) {
	scenario(t, calm(3, 3), func(s *simulation) {
		prize := s.deployOn(0)[0]
		for _, destination := range []grid.GroupID{1, 2} {
			s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(prize, destination)}}, func(*apiv1.OrderResponse) {})
		}
		s.awaitMoves(waitLimit)
		s.expect(len(s.operator.accepted) == 1, "%d moves were accepted", len(s.operator.accepted))
	})
}

// dfinity/ic 7610.
func TestADeleteThatRacesAMoveWaitsItsTurn(t *testing.T) {
	t.Parallel()
	for _, phase := range []string{phaseBegin, phaseFrozen, phaseCommitted} {
		t.Run(phase, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				services := s.deployOn(0, 1)
				victim, caller := services[0], services[1]
				stop := s.keepCalling(caller, 2*time.Millisecond, relay(victim, 1))
				s.when(phase, func(*sighting) { s.delete(victim) })
				s.move(victim, 1)
				s.await(waitLimit, s.operator.pending)
				stop()

				o := s.outcomeOf(s.ask(victim, testservice.Task{}))
				s.expect(o.status == grid.Rejected, "the deleted service answered with status %d", o.status)
			})
		})
	}
}

// dfinity/ic 10611.
func TestAMoveToAFullGroupFailsOnceAndSaysWhy(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		for _, m := range s.groups[1].members {
			m.disk.SetFree(1 << 20)
		}
		s.pass(15 * time.Second)
		stop := s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Writes: 1})

		m := s.expectAborted(s.startMove(mover, 1))
		s.expect(strings.Contains(m.AbortReason, "disk"), "the reason is %q", m.AbortReason)
		s.pass(5 * time.Second)
		s.expect(s.reached["event: destination full"] <= 3, "the move was tried again")
		stop()
	})
}

// dfinity/ic 2725.
func TestCallsToSelfAreHeldAndForwardedLikeAnyOther(t *testing.T) {
	callSelfWhileMoving(t, copyingHeld(1, calm(2, 3)), "forwarded")
}

func TestCallsToSelfAreCopiedLikeAnyOther(t *testing.T) {
	callSelfWhileMoving(t, calm(2, 3), "copy delivered")
}

func callSelfWhileMoving(t *testing.T, shape setup, event string) {
	scenario(t, shape, func(s *simulation) {
		narcissus := s.deployOn(0)[0]
		me := narcissus.address
		stop := s.keepCalling(narcissus, 2*time.Millisecond, testservice.Task{
			Ending: testservice.AfterCalls, Path: []string{me, me, me}, Fan: 8, Work: 50 * time.Millisecond,
		})
		for _, destination := range []grid.GroupID{1, 0, 1, 0} {
			s.move(narcissus, destination)
		}
		stop()
		s.expectEvent(event)
	})
}

// dfinity/ic 10455.
func TestAStreamOutlivesAConnectionThatDiedInSilence(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		task := testservice.Task{Ending: testservice.AfterCalls, Path: []string{services[1].address}, Fan: 1}
		s.outcomeOf(s.ask(services[0], task))

		s.groups[1].leader().cutPower() // nobody is told, and it doesn't come back
		o := s.outcomeOf(s.ask(services[0], task))
		s.expect(o.waited < 2*time.Second, "the call waited %v", o.waited)
	})
}

// The Internet Computer, 2021.
func TestCatchUpEndsThoughItOutlastsManyCheckpoints(t *testing.T) {
	shape := calm(1, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointAge, t.CheckpointBytes, t.KeepLogBytes, t.PageBytes = 200*time.Millisecond, 8<<10, 32<<10, 4<<10
		return t
	}
	scenario(t, shape, func(s *simulation) {
		busy := s.deployOn(0)[0]
		s.fill(busy, 1<<20)
		s.awaitCalls()
		stop := s.keepCalling(busy, 5*time.Millisecond, testservice.Task{Keys: 100, Writes: 2, ValueBytes: 100})
		s.pass(2 * time.Second)

		laggard := s.follower(s.groups[0])
		laggard.hardware.Drag[world.Background] = 50 * time.Millisecond
		s.wipe(laggard)()
		before := s.groups[0].leader().replica.Health().Checkpoint
		s.await(waitLimit, s.unreadyReplicas)
		s.expect(s.groups[0].leader().replica.Health().Checkpoint > before+100, "the catch-up was too quick to show anything")
		stop()
	})
}

func (s *simulation) follower(g *group) *member {
	if g.leader() == g.members[0] {
		return g.members[1]
	}
	return g.members[0]
}

// restate 4566.
func TestANewLeaderSendsWhatTheOldOneLeftUnsent(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		stop := s.keepCalling(services[0], 3*time.Millisecond, relay(services[1], 2))
		s.Weather.Stray = 0.05 // so the old leader's slices also turn up after the new one's
		for range 5 {
			mend := s.cutLinks(0, 1)
			s.pass(100 * time.Millisecond)
			resume := s.pause(s.awaitLeader(s.groups[0]))
			mend()
			s.pass(1500 * time.Millisecond)
			resume()
		}
		stop()
	})
}

func (s *simulation) awaitLeader(g *group) *member {
	s.await(waitLimit, func() string { return unless(g.leader() != nil, "there is no leader") })
	return g.leader()
}

// vitess 9481 and 16563.
func TestNoWriteLandsAfterTheFreeze(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		stop := s.keepCalling(mover, 2*time.Millisecond, testservice.Task{Writes: 1, Timer: 100 * time.Millisecond})
		s.pass(200 * time.Millisecond)
		id, thaw := s.freeze(mover, 1)
		written := len(s.lines)

		s.cutLinks(grid.Registry, 0) // the source never hears the decision, and gets a leader that never saw the freeze begin
		s.groups[0].leader().kill()
		s.pass(1500 * time.Millisecond)
		s.expect(len(s.lines) == written, "the frozen service has run")

		thaw()
		s.expectDone(id)
		s.Leap(time.Minute) // however long it waits: a line written now would be a fork
		s.pass(10 * time.Second)
		stop()
	})
}

// vitess 17620.
func TestACancelWorksInEveryPhaseBeforeTheCommit(t *testing.T) {
	t.Parallel()
	for _, phase := range phases[:len(phases)-4] {
		t.Run(phase, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				mover := s.deployOn(0)[0]
				s.fill(mover, 200<<10)
				s.awaitCalls()
				stop := s.keepCalling(mover, 3*time.Millisecond, testservice.Task{Keys: 50, Writes: 2})

				// The destination can't tell the registry that it is prepared, so the cancel isn't too late.
				// An early cancel may come before Expect, and then the trap must not catch the second attempt.
				mend, aborted := func() {}, false
				s.when(phaseExpect, func(m *sighting) {
					if m.move == 1 && !aborted { // the destination may hear of a move after its abort
						mend = s.cutLinks(1, grid.Registry)
					}
				})
				s.when(phase, func(m *sighting) { s.cancelMove(m.move) })
				m := s.expectAborted(s.startMove(mover, 1))
				s.expect(strings.Contains(m.AbortReason, "cancel"), "the reason is %q", m.AbortReason)
				aborted = true
				mend()

				s.move(mover, 1) // nothing of the first attempt is in the way
				stop()
			})
		})
	}
}

// vitess 15707.
func TestHeldCallsRunAsSoonAsAFreezeIsAborted(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		mover := s.deployOn(0)[0]
		id, _ := s.freeze(mover, 1)
		held := s.ask(mover, testservice.Task{})
		s.expectEvent("held")

		s.cancelMove(id)
		o := s.outcomeOf(held) // no other call comes to wake the service
		s.expect(o.waited < 100*time.Millisecond, "the held call waited %v", o.waited)
	})
}

// akka 30957.
func TestNoCallIsDroppedToKeepOrder(t *testing.T) { passHeldCalls(t, copyingHeld(1, calm(3, 3)), 1) }

// The held calls are more than the default bound lets the source copy.
func TestNoCallIsDroppedToKeepOrderBehindCopies(t *testing.T) { passHeldCalls(t, calm(3, 3), 4) }

func passHeldCalls(t *testing.T, shape setup, thousands int) {
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 2)
		mover, caller := services[0], services[1]
		id, thaw := s.freeze(mover, 1)
		for range thousands {
			s.outcomeOf(s.ask(caller, relay(mover, 1000)))
		}
		s.expectEvent("held")

		mend := s.cutLinks(0, 1) // the held calls can't follow, so later ones pass them
		thaw()
		s.expectDone(id)
		s.outcomeOf(s.ask(caller, relay(mover, 1000)))
		s.expectEvent("early call")
		mend()
	})
}

// akka 29034.
func TestAMoveDoesNotWaitForACrashedReplica(t *testing.T) {
	t.Parallel()
	for _, phase := range []string{phaseCopying, phaseFrozen, phaseCommitted} {
		t.Run(phase, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				mover := s.deployOn(0)[0]
				s.fill(mover, 300<<10)
				s.awaitCalls()
				s.when(phase, func(*sighting) {
					for _, g := range s.allGroups() {
						g.leader().cutPower()
					}
				})
				s.move(mover, 1)
			})
		})
	}
}

// orleans 7637.
func TestAStaleCallIsNotForwardedInACircle(t *testing.T) {
	sendStaleCall(t, copyingHeld(1, calm(3, 3)), "forwarded")
}

func TestAStaleCallIsNotCopiedInACircle(t *testing.T) { sendStaleCall(t, calm(3, 3), "copy delivered") }

func sendStaleCall(t *testing.T, shape setup, event string) {
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 2)
		mover, caller := services[0], services[1]

		// The caller's group hears of the first move and not of the second, and nor does group 1 for a while.
		s.move(mover, 1)
		s.pass(100 * time.Millisecond)
		s.cutLinks(grid.Registry, 2)
		var mend func()
		s.watch.promptly = phasePrepared
		s.when(phasePrepared, func(*sighting) { mend = s.cutLinks(grid.Registry, 1) })
		s.move(mover, 0)
		call := s.ask(caller, testservice.Task{Ending: testservice.AfterCalls, Path: []string{mover.address}, Fan: 1})
		s.expectEvent("held")
		mend()

		s.outcomeOf(call)
		s.pass(time.Second)
		hops := s.reached["event: forwarded"] + s.reached["event: copy delivered"]
		s.expect(hops == 3 && s.reached["event: "+event] == 3, "one call was passed on %d times by 3 replicas", hops)
	})
}

// valkey 4545.
func TestAWriterFasterThanTheCopyIsSlowedUntilItMoves(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Move.WindowBytes.Set(4 << 10) }
	scenario(t, shape, func(s *simulation) {
		writer := s.deployOn(0)[0]
		s.Weather.Delay = 10 * time.Millisecond
		stop := s.keepCalling(writer, time.Millisecond, testservice.Task{Keys: 1 << 20, Writes: 100, ValueBytes: 500})
		s.pass(100 * time.Millisecond)

		s.move(writer, 1)
		stop()
		s.expectEvent("slowed")
		for _, o := range s.clients.outcomes {
			s.expect(o.status == grid.Replied, "%v was not answered: %s", o, o.body)
		}
	})
}
