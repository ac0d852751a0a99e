package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

func TestAGroupDownForTenMinutesLeavesTheOthersBoundedAndUnharmed(t *testing.T) {
	const backlog = 64 << 10
	shape := calm(3, 3)
	shape.limits = func(l *limits.Set) { l.Host.BacklogBytes.Set(backlog) }
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointBytes, t.KeepLogBytes = 64<<10, 64<<10
		return t
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 0, 1, 2)
		stubborn, bystander, friend, absent := services[0], services[1], services[2], services[3]
		s.cutPower(s.groups[2].members)
		stopStubborn := s.keepCalling(stubborn, 500*time.Millisecond, relay(absent, 10))
		stopBystander := s.keepCalling(bystander, 500*time.Millisecond, testservice.Task{Ending: testservice.AfterCalls, Path: []string{friend.address}, Fan: 1})

		for range 10 {
			s.pass(time.Minute)
			for _, m := range s.groups[0].members {
				s.expect(m.disk.LogBytes() < 1<<20, "the log of %v has grown to %d bytes", m.id, m.disk.LogBytes())
			}
			health := s.groups[0].leader().ask(&control.Question{Kind: &control.Question_Health{Health: true}}).GetHealth()
			for _, stream := range health.Streams {
				s.expect(stream.Bytes < 2*backlog, "%d bytes wait for group %d", stream.Bytes, stream.Group)
			}
		}
		stopStubborn()
		stopBystander()
		s.expectEvent("no room for a call")
		s.expect(s.longestWait(bystander, 0) < 200*time.Millisecond, "a bystander waited %v", s.longestWait(bystander, 0))
	})
}

func TestCatchUpResumesWhereItWasInterrupted(t *testing.T) {
	const stateBytes = 8 << 20
	shape := calm(1, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointBytes, t.KeepLogBytes, t.PageBytes = 16<<10, 1<<10, 2<<10
		return t
	}
	scenario(t, shape, func(s *simulation) {
		big := s.deployOn(0)[0]
		s.fill(big, stateBytes)
		stop := s.keepCalling(big, 10*time.Millisecond, testservice.Task{})
		s.pass(5 * time.Second)

		newcomer, fetched := s.follower(s.groups[0]), 0
		s.Tap = func(_, to grid.NodeID, frame []byte) {
			if to == newcomer.id && grid.FrameKind(frame[0]) == grid.FramePage {
				fetched += len(frame)
			}
		}
		newcomer.hardware.Drag[world.Background] = 10 * time.Millisecond
		s.wipe(newcomer)()
		for _, share := range []int{1, 2, 3} {
			s.await(waitLimit, func() string { return unless(fetched > share*stateBytes/4, "the catch-up has stopped") })
			newcomer.cutPower()
			newcomer.start()
		}
		s.await(waitLimit, s.unreadyReplicas)
		stop()
		s.expect(fetched < stateBytes*3/2, "%d bytes were fetched for a state of %d", fetched, stateBytes)
	})
}

func TestLosingALeaderCostsItsCallersUnderASecond(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(*simulation, *member) func(){
		"killed": (*simulation).killOne, "power cut": (*simulation).cutPowerOfOne,
		"cut off": (*simulation).cutOff, "stopped": (*simulation).stopGently,
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(1, 7), func(s *simulation) {
				busy := s.deployOn(0)[0]
				stop := s.keepCalling(busy, 20*time.Millisecond, testservice.Task{Writes: 1})
				for range 5 {
					undo := lose(s, s.groups[0].leader())
					s.pass(2 * time.Second)
					undo()
					s.await(waitLimit, s.unreadyReplicas)
					s.pass(time.Second)
				}
				stop()
				s.expect(s.longestWait(busy, 0) < time.Second, "a call waited %v", s.longestWait(busy, 0))
			})
		})
	}
}

func TestALeaderThatCannotReachAnotherGroupGivesWay(t *testing.T) {
	t.Parallel()
	for name, side := range map[string]int{"the caller's": 0, "the callee's": 1} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(2, 3), func(s *simulation) {
				services := s.deployOn(0, 1)
				task := testservice.Task{Ending: testservice.AfterCalls, Path: []string{services[1].address}, Fan: 1}
				s.outcomeOf(s.ask(services[0], task))
				s.pass(3 * time.Second)

				stranded, other := s.groups[side].leader().id, s.groups[1-side].leader().id
				s.Cut(func(from, to grid.NodeID) bool {
					return from == stranded && to.Group == other.Group || to == stranded && from.Group == other.Group
				})
				o := s.outcomeOf(s.ask(services[0], task))
				s.expect(o.waited < 3*time.Second, "the call waited %v", o.waited)
				s.expect(s.groups[1-side].leader().id == other, "the leader whose links were sound gave way")
			})
		})
	}
}

// Plain Raft loses the call here: the wiped replica and those that missed it are a majority.
func TestAWipedReplicaDoesNotHelpToForgetACall(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*simulation, *member) func(){"wiped": (*simulation).wipe, "rewound": (*simulation).rewind} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				keeper, g := s.deployOn(0)[0], s.groups[0]
				s.takeBackups(g.members)
				leader, absent := g.leader(), s.follower(g)
				verified := g.members[3-leader.id.Index-absent.id.Index]

				mendAbsent := s.cutOff(absent)
				s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
				mendLeader := s.cutOff(leader)
				spoil(s, verified)()
				mendAbsent()

				late := s.ask(keeper, testservice.Task{Writes: 1})
				s.pass(20 * time.Second)
				s.expect(late.outcome == nil, "the group went on without the only replica that has the first call")
				mendLeader()
			})
		})
	}
}

func TestADivergedReplicaIsRebuiltAndSaysSo(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			scenario(t, calm(1, 3), func(s *simulation) {
				keeper, odd := s.deployOn(0)[0], s.groups[0].leader()
				if role == "follower" {
					odd = s.follower(s.groups[0])
				}
				s.diverge(odd)
				stop := s.keepCalling(keeper, 50*time.Millisecond, testservice.Task{Writes: 1})
				s.await(waitLimit, s.unreadyReplicas)
				stop()
				s.expect(odd.replica.Health().LastRepair != "", "the repair is not reported")
			})
		})
	}
}

func TestARottenBlockStopsAReplicaWhichThenHeals(t *testing.T) {
	scenario(t, calm(1, 3).inLockstep(), func(s *simulation) {
		keeper := s.deployOn(0)[0]
		s.fill(keeper, 1<<20)
		s.pass(30 * time.Second) // until it is all in a checkpoint

		rotten := s.follower(s.groups[0])
		rotten.excused = true
		s.spoil(rotten, rotten.disk.Rot)()
		s.await(waitLimit, s.unreadyReplicas)
		s.readDiaries() // which reads every block
		s.expectEvent("damaged state set aside")
	})
}

// A log that is whole doesn't make up for a copy that an old disk lacks. Were that replica to count, the group
// would seem able to lose the only one that has the service.
func TestAnOldDiskDoesNotCountWhileItLacksAServiceThatMovedIn(t *testing.T) {
	shape := calm(2, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.KeepLogBytes = 64 << 20 // so that the old disk replays the move
		return t
	}
	scenario(t, shape, func(s *simulation) {
		mover, g := s.deployOn(0)[0], s.groups[1]
		s.fill(mover, 1<<20)
		holder, rewound := g.leader(), s.follower(g)
		laggard := g.members[3-holder.id.Index-rewound.id.Index]
		rewound.backup = rewound.disk.Image()
		mendLaggard := s.cutOff(laggard)
		s.move(mover, 1)
		s.await(waitLimit, func() string {
			return unless(s.reached["event: old copy freed"] == 3, "the source still has its copy")
		})

		s.rewind(rewound)()
		mendLaggard()
		for began := s.Now(); !rewound.admitted; s.pass(time.Millisecond) {
			s.expect(s.Now()-began < waitLimit, "the replica with the old disk is not admitted")
		}
		holder.regain = s.pause(holder)
		s.outcomeOf(s.ask(mover, testservice.Task{}))
	})
}

// Two of five disks are emptied, and have begun to take the log again when the power fails. Were they then to pass
// for old disks, they and the two laggards would be enough to go on without the only replica that has the last call.
func TestAWipedReplicaStillKnowsThatAfterARestart(t *testing.T) {
	scenario(t, calm(1, 5).withOneOldDisk(), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		others := except(g.members, g.leader())
		laggards, wiped := others[:2], others[2:]
		mendFirst, mendSecond := s.cutOff(laggards[0]), s.cutOff(laggards[1])
		s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		for _, m := range wiped {
			m.kill()
			m.disk.Wipe()
			m.spoiled = true
			m.start()
		}
		s.await(waitLimit, func() string { return unless(s.reached["event: log rebased"] == 2, "a wiped replica has no log") })
		s.pass(100 * time.Millisecond) // for their flushes; without the laggards they can't be admitted

		for _, m := range g.members {
			m.cutPower()
		}
		mendFirst()
		mendSecond()
		elections := s.reached["event: elected"]
		s.restart(others)
		s.pass(20 * time.Second)
		s.expect(s.reached["event: elected"] == elections, "a leader was elected with the votes of two emptied disks")
	})
}
