package sim

import (
	"strings"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/simworld"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

func TestTheFlipAtScale(t *testing.T) {
	const groups, oldOwner, second, third = 48, 0, 1, 2
	scenario(t, calm(groups, 1), func(s *simulation) {
		services := s.deploy(groups)
		star, fans := services[0], services[1:]
		callStar := func(n int) {
			for _, fan := range fans {
				s.ask(fan, relay(star, n))
			}
			s.awaitCalls()
		}
		callStar(1)

		// While the service is frozen, each of the other 47 groups queues 2,000 calls toward its owner.
		first, thaw := s.freeze(star, second)
		release := s.sever(func(from, to grid.NodeID) bool { return from.Group < groups && to.Group == oldOwner })
		callStar(1000)
		callStar(1000)

		// It moves twice, and the groups that take no part hear of neither move.
		var hear []func()
		for g := grid.GroupID(third + 1); g < groups; g++ {
			hear = append(hear, s.cutLinks(grid.Registry, g))
		}
		thaw()
		s.expectDone(first)
		for i, mend := range hear {
			if i == len(hear)/3 {
				release()
			}
			if i == len(hear)/2 {
				s.move(star, third)
			}
			mend()
			callStar(1) // by the old route, the middle one or the new, all at once
			s.pass(200 * time.Millisecond)
		}

		s.readDiaries()
		for _, fan := range fans {
			calls := 0
			for _, line := range fan.diary {
				if line.Deed == testservice.Called {
					calls++
				}
			}
			s.expect(calls == 2001+len(hear), "%s could make only %d calls", fan.address, calls)
		}
		s.expect(s.reached["event: forwarded"] >= 47*2000, "only %d calls were forwarded", s.reached["event: forwarded"])
	})
}

func TestFiveHundredMovesAtOnceWithSwapsAndCycles(t *testing.T) {
	const groups = 5
	scenario(t, calm(groups, 3), func(s *simulation) {
		services := s.deploy(500) // service i is on group i%5
		for i, c := range services {
			s.fill(c, map[bool]int{true: 100 << 10, false: 1 << 10}[i%25 == 0])
		}
		s.awaitCalls()
		s.lively, s.setup.callGap, s.setup.keys = true, 2*time.Millisecond, 16
		s.chatter(s.setup.callGap, func() bool { return s.lively })

		order := new(apiv1.OrderRequest)
		for i := 0; i < 200; i += 2 {
			order.Swaps = append(order.Swaps, &apiv1.Swap{A: services[i].address, B: services[i+1].address})
		}
		for i := 200; i < 500; i++ {
			order.Moves = append(order.Moves, to(services[i], grid.GroupID((i+1)%groups)))
		}
		accepted := s.give(order).Moves
		s.expect(len(accepted) == 500, "%d moves were accepted", len(accepted))
		s.awaitMoves(20 * time.Second)
		for _, m := range accepted {
			s.expectDone(m.Id)
		}
	})
}

func TestAThousandMovesOfOneServiceCostNoMoreThanTheFirst(t *testing.T) {
	slow.Only(t)
	scenario(t, calm(3, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		nomad, friend := services[0], services[1]
		stop := s.keepCalling(friend, 200*time.Millisecond, relay(nomad, 1))

		var took [10]time.Duration // each hundred
		for i := range 1000 {
			began := s.Now()
			s.move(nomad, grid.GroupID((i+1)%3))
			took[i/100] += s.Now() - began
		}
		stop()
		s.expect(took[9] < 2*took[0], "the moves grew slower: %v", took)
	})
}

func TestAMoveToAGroupWithNoMajorityAbortsAndTheSourceServes(t *testing.T) {
	t.Parallel()
	for _, phase := range []string{phaseBegin, phaseCopying, phaseFollowing, phaseFrozen} {
		t.Run(phase, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				mover := s.deployOn(0)[0]
				s.fill(mover, 300<<10)
				s.awaitCalls()
				stop := s.keepCalling(mover, 100*time.Millisecond, testservice.Task{Writes: 1})
				s.watch.promptly = phase // a move that has been prepared meanwhile would rightly be committed
				s.when(phase, func(*sighting) { s.killMajority(s.groups[1].members[0]) })

				s.expectAborted(s.startMove(mover, 1))
				o := s.outcomeOf(s.ask(mover, testservice.Task{}))
				s.expect(o.route == grid.Route{Owner: 0, Epoch: 1}, "the service runs at %v", o.route)
				s.expect(s.longestWait(mover, 0) < 5*time.Second, "a call waited %v", s.longestWait(mover, 0))
				stop()
			})
		})
	}
}

func TestAnOverloadedGroupStillGivesAServiceAway(t *testing.T) {
	scenario(t, calm(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0)
		hog, mover := services[0], services[1]
		from := s.newSession(hog)
		for range 500 {
			s.perform(from, testservice.Task{Work: 50 * time.Millisecond})
		}
		s.move(mover, 1)
		s.expect(s.clients.open > 0, "the move waited for the backlog")
	})
}

// A job rewrites half of a service once a second. Between two runs the backlog of its move shrinks, and over
// several it doesn't.
func TestAMoveEndsWhateverTheRhythmOfItsServicesWrites(t *testing.T) {
	t.Parallel()
	for name, window := range map[string]int{"a fast link": 2 << 20, "a slow link": 4 << 10} {
		t.Run(name, func(t *testing.T) {
			shape := calm(2, 3)
			shape.limits = func(l *limits.Set) { l.Move.WindowBytes.Set(window) }
			shape.tuning = func() replica.Tuning {
				t := smallTuning()
				t.CacheBytes, t.CheckpointBytes, t.SegmentBytes, t.CopyBytesPerSecond = 64<<20, 64<<20, 1<<20, 4<<20
				return t
			}
			scenario(t, shape, func(s *simulation) {
				writer := s.deployOn(0)[0]
				s.Weather.Delay = 20 * time.Millisecond
				session, going := s.newSession(writer), true
				var job func()
				job = func() {
					for i := 0; going && i < 30 && len(session.pending) < 60; i++ {
						s.perform(session, testservice.Task{Keys: 60000, Writes: 1000, ValueBytes: 60})
					}
					if going {
						s.After(time.Second, job)
					}
				}
				job()
				s.pass(3 * time.Second)
				m := s.move(writer, 1)
				going = false
				s.expect(m.Slowed == (window < 1<<20), "the move says that it slowed the service: %v", m.Slowed)
			})
		})
	}
}

// Both ends lose power in the middle of the first round, and the service writes throughout.
func TestACopyInRoundsResumesAfterAPowerCutAtEitherEnd(t *testing.T) {
	const stateBytes = 8 << 20
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Move.RoundsAboveBytes.Set(64 << 10) }
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.PageBytes, t.CopyBytesPerSecond = 2<<10, 2<<20
		return t
	}
	scenario(t, shape, func(s *simulation) {
		mover, fetched := s.deployOn(0)[0], 0
		s.fill(mover, stateBytes)
		s.awaitCalls()
		stop := s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Keys: 500, Writes: 3})
		tap := s.Tap
		s.Tap = func(from, to grid.NodeID, frame []byte) {
			if tap(from, to, frame); grid.FrameKind(frame[0]) == grid.FramePage {
				fetched += len(frame) / 3
			}
		}
		id := s.startMove(mover, 1)
		for i, g := range s.groups {
			s.await(waitLimit, func() string { return unless(fetched > (i+1)*stateBytes/3, "the copy has stopped") })
			s.cutPower(g.members)()
		}
		s.expectDone(id)
		stop()
		s.expect(s.reached["event: copy begun again"] == 0, "a copy started from nothing")
		s.expect(fetched < stateBytes*3/2, "each replica fetched %d bytes for a state of %d", fetched, stateBytes)
	})
}

// Nothing else travels between the two groups, so an acknowledgement that waited for company would wait at both ends.
func TestAMoveWithAFullWindowDoesNotWaitForDelayedAcknowledgements(t *testing.T) {
	const window, backlog = 1 << 10, 500 << 10
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Move.WindowBytes.Set(window); l.Move.BatchBytes.Set(1) }
	scenario(t, shape, func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.fill(mover, 200<<10)
		s.awaitCalls()
		var mend func()
		s.when(phaseMirroring, func(*sighting) { mend = s.cutLinks(1, 0) })
		id := s.startMove(mover, 1)
		s.awaitPhase(id, phaseMirroring)
		for range backlog / window {
			s.outcomeOf(s.ask(mover, testservice.Task{Keys: 50, Writes: 1, ValueBytes: window}))
		}
		s.expect(s.reached["event: source following"] == 0, "the writes have not been held back")
		mend()
		s.expectEvent("source following")
		began := s.Now()
		s.expectEvent("source frozen")
		took := (s.Now() - began) / (backlog / window)
		s.expect(took < limits.Default().Replica.AckDelay.Get(), "each window took %v", took)
		s.expectDone(id)
	})
}

func TestAStuckMoveIsAbortedBeforeItsMirrorFillsTheDisk(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Move.MirrorBytes.Set(1 << 20) }
	scenario(t, shape, func(s *simulation) {
		mover := s.deployOn(0)[0]
		s.fill(mover, 200<<10)
		s.awaitCalls()
		stop := s.keepCalling(mover, 10*time.Millisecond, testservice.Task{Keys: 50, Writes: 10, ValueBytes: 500})
		var mend func()
		s.when(phaseMirroring, func(*sighting) { mend = s.cutLinks(1, 0) })
		m := s.expectAborted(s.startMove(mover, 1))
		s.expect(strings.Contains(m.AbortReason, "waiting to be sent"), "the reason is %q", m.AbortReason)
		s.expect(s.longestWait(mover, 0) < time.Second, "a call waited %v", s.longestWait(mover, 0))
		stop()
		mend()
	})
}

// The window carries less than the source's entries would write, if each of them got the service ready to freeze.
func TestAMoveDoesNotAddToItsOwnBacklog(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Move.WindowBytes.Set(1 << 10)
		l.Move.BatchBytes.Set(1 << 10)
		l.Move.WaveInterval.Set(time.Millisecond)
		l.Replica.AckDelay.Set(30 * time.Millisecond)
	}
	scenario(t, shape, func(s *simulation) { s.expectPromptMoveUnder(testservice.Task{Keys: 50, Writes: 3, ValueBytes: 200}) })
}

// expectPromptMoveUnder moves a service that is given a task every 5 ms until its copies have been checked.
func (s *simulation) expectPromptMoveUnder(task testservice.Task) {
	mover := s.deployOn(0)[0]
	s.fill(mover, 100<<10)
	s.awaitCalls()
	stop := s.keepCalling(mover, 5*time.Millisecond, task)
	s.when(phaseChecked, func(*sighting) { stop() })
	began := s.Now()
	s.move(mover, 1)
	s.expect(s.Now()-began < 10*time.Second, "the move took %v", s.Now()-began)
}

// The stream is full and frees room for one batch at a time, and getting ready to freeze fills a batch.
func TestAMoveFreezesThoughItsLastBatchFillsTheWindow(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Move.WindowBytes.Set(1 << 10)
		l.Move.BatchBytes.Set(1)
		l.Machine.SliceBytes.Set(1)
		l.Replica.FrameBytes.Set(1)
		l.Replica.FlightBytes.Set(1)
	}
	scenario(t, shape, func(s *simulation) { s.expectPromptMoveUnder(testservice.Task{}) })
}

func TestANeighbourThatFillsTheStreamDoesNotStarveAMove(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Move.WindowBytes.Set(4 << 10)
		l.Move.FollowTime.Set(10 * time.Second)
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 0, 1)
		mover, neighbour, callee := services[0], services[1], services[2]
		s.Weather.Delay = 20 * time.Millisecond
		stopNeighbour := s.keepCalling(neighbour, 5*time.Millisecond, relay(callee, 20))
		stop := s.keepCalling(mover, 20*time.Millisecond, testservice.Task{Keys: 50, Writes: 2, ValueBytes: 200})
		s.pass(time.Second)
		s.move(mover, 1)
		stop()
		stopNeighbour()
		s.awaitCalls()
		s.expect(s.longestWait(mover, 0) < 500*time.Millisecond, "a call waited %v", s.longestWait(mover, 0))
	})
}

func tinyPages() replica.Tuning {
	t := smallTuning()
	t.PageBytes = 128
	return t
}

// The pages are so small that each takes longer to read and write than the rate allows for it.
func TestAMoveReachesTheRateThatItNames(t *testing.T) {
	const bytes, bytesPerSecond = 512 << 10, 64 << 10
	shape := calm(2, 3)
	shape.tuning = tinyPages
	scenario(t, shape, func(s *simulation) {
		mover := s.deployOn(0)[0]
		for range 8 {
			s.ask(mover, testservice.Task{Keys: 1 << 30, Writes: bytes / 8 / 64, ValueBytes: 50})
		}
		s.awaitCalls()
		began := s.Now()
		id := s.give(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(mover, 1)}, BytesPerSecond: bytesPerSecond}).Moves[0].Id
		s.awaitPhase(id, phaseCopied)
		rate := float64(s.listMoves(&apiv1.ListMovesRequest{Ids: []uint64{id}})[0].Bytes) / (s.Now() - began).Seconds()
		s.expect(bytesPerSecond/2 < rate && rate < bytesPerSecond*5/4, "the copy went at %.0f bytes a second", rate)
	})
}

// A deaf replica keeps asking for votes, so its leader hears from it.
func TestAMoveDoesNotWaitForADeafReplica(t *testing.T) {
	shape := calm(2, 5)
	shape.limits = func(l *limits.Set) { l.Consensus.ElectionSpread.Set(l.Consensus.TickInterval.Get()) }
	scenario(t, shape, func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 100<<10)
		s.awaitCalls()
		for _, deaf := range except(g.members, g.leader())[:2] {
			s.sever(func(_, to grid.NodeID) bool { return to == deaf.id })
		}
		s.pass(3 * time.Second)
		began := s.Now()
		s.move(mover, 1)
		s.expect(s.Now()-began < 500*time.Millisecond, "the move took %v", s.Now()-began)
	})
}

// With one page in flight, a copy would go at a page for each round trip.
func TestCopiesFillALongLink(t *testing.T) {
	t.Parallel()
	const stateBytes, pageBytes, roundTrip = 16 << 20, 16 << 10, 80 * time.Millisecond
	for name, loss := range map[string]float64{"clear": 0, "lossy": 0.01} {
		t.Run(name, func(t *testing.T) {
			shape := calm(2, 3)
			shape.tuning = func() replica.Tuning {
				t := catchUpShape(2, 3, 160<<20).tuning()
				t.PageBytes = pageBytes / 16
				return t
			}
			scenario(t, shape, func(s *simulation) {
				mover := s.deployOn(0)[0]
				s.fill(mover, stateBytes)
				s.awaitCalls()
				s.Weather = simworld.Weather{Delay: roundTrip * 4 / 5, Loss: loss} // the mean is 5/8 of it, each way
				expectPagesInFlight := func(what string, since time.Duration) {
					pages := float64(stateBytes/pageBytes) / (float64(s.Now()-since) / float64(roundTrip))
					s.expect(pages > 4, "%s took %.1f pages in each round trip", what, pages)
					t.Logf("%s took %.1f pages in each round trip", what, pages)
				}
				began, id := s.Now(), s.startMove(mover, 1)
				s.awaitPhase(id, phaseCopied)
				expectPagesInFlight("the move", began)
				s.expectDone(id)
				newcomer := s.wipeFollower(s.groups[1])
				began = s.Now()
				fetched := s.fetchedInAll(newcomer)
				expectPagesInFlight("the catch-up", began)
				s.expect(fetched >= stateBytes*9/10, "only %d bytes were fetched", fetched)
			})
		})
	}
}

// Its session fills one reserve and its caller another, so together they are more than any one reserve.
func TestAServiceWithinItsReservesMovesToAGroupWithNoMemoryForRecords(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Host.RecordBytes.Set(1)
		l.Host.ReserveBytes.Set(512)
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 0)
		for range 4 {
			s.perform(s.newSession(services[0]), testservice.Task{})
		}
		s.outcomeOf(s.ask(services[1], relayAndWait(services[0], 1)))
		s.move(services[0], 1)
		for _, c := range s.clients.sessions {
			if c.service == services[0] {
				services[0].reader = c // there is no room for another session
			}
		}
	})
}
