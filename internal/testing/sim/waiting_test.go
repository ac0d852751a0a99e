package sim

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/storage/diskspace"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

// expectToCheckpointAndRead holds a group with full disks to its promise, and then gives it space.
func (s *simulation) expectToCheckpointAndRead(doomed, read *service, g *group) {
	s.delete(doomed)
	s.pass(freedWithin)
	s.expect(s.reached["event: deleted"] > 0, "the group can't delete a service\n%s", s.describe())
	answered := false
	s.readPage(read, func(int, int) { answered = true })
	s.pass(10 * time.Second)
	s.expect(answered, "the group answers no read\n%s", s.describe())
	for _, m := range g.members {
		s.expect(!strings.Contains(m.replica.Health().WaitingFor, "can't keep up"), "a replica can't write a checkpoint\n%s", s.describe())
		m.disk.SetFree(simdisk.Capacity)
	}
}

// Twice the reserve waits for a group that is down, and then the disks fill. No checkpoint fits until that has been sent.
func TestCallsThatWaitedBeforeTheDisksFilledDoNotStopTheirGroupForGood(t *testing.T) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0, 0, 1)
		caller, doomed, read, callee := services[0], services[1], services[2], services[3]
		for _, m := range s.groups[1].members {
			m.kill()
		}
		s.outcomeOf(s.ask(caller, testservice.Task{Path: []string{callee.address, strings.Repeat("x", 10<<10)}, Fan: 200}))
		for _, m := range s.groups[0].members {
			m.fill(0, 32)
		}
		stop := s.keepCalling(read, 100*time.Millisecond, testservice.Task{})
		s.pass(10 * time.Second)
		stop()
		for _, m := range s.groups[1].members {
			m.start()
		}
		s.expectToCheckpointAndRead(doomed, read, s.groups[0])
	})
}

// queueBetween has so many calls of 10 KiB wait in each of two groups for the other, fills the disks of both, and mends the link.
func (s *simulation) queueBetween(calls int) {
	services, padding := s.deployOn(0, 1), strings.Repeat("x", 10<<10)
	mends := []func(){s.cutLinks(0, 1), s.cutLinks(1, 0)}
	for i, caller := range services {
		s.outcomeOf(s.ask(caller, testservice.Task{Path: []string{services[1-i].address, padding}, Fan: calls}))
	}
	for _, g := range s.groups {
		for _, m := range g.members {
			m.fill(0, 32)
		}
	}
	s.pass(10 * time.Second)
	for _, mend := range mends {
		mend()
	}
}

// fillBetween is queueBetween, after which both streams must drain.
func (s *simulation) fillBetween(calls int) {
	s.queueBetween(calls)
	s.pass(waitLimit)
	s.expect(s.undrainedStreams() == "", "the two groups wait for each other: %s", s.undrainedStreams())
	for _, g := range s.groups {
		for _, m := range g.members {
			m.disk.SetFree(simdisk.Capacity)
		}
	}
}

func fillBetween(t *testing.T, calls int) {
	scenario(t, cramped(2, 3), func(s *simulation) { s.fillBetween(calls) })
}

// S29. Each size has a seed of its own. These disks get the space of old tables back, as real ones do.
func TestTwoFullGroupsDrainWhateverEachHasForTheOther(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	for calls := 10; calls <= 400; calls += 2 {
		t.Run(fmt.Sprint(calls), func(t *testing.T) {
			scenarioWithSeed(t, uint64(calls), cramped(2, 3), func(s *simulation) {
				s.compactBelow(diskspace.Outcome)
				s.fillBetween(calls)
			})
		})
	}
}

func TestTwoFullGroupsTakeTheirLastOutcomesWithAnySeed(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	for seed := uint64(2); seed <= 25; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			scenarioWithSeed(t, seed, cramped(2, 3), func(s *simulation) {
				s.compactBelow(diskspace.Outcome)
				s.fillBetween(270)
			})
		})
	}
}

// What waits is under a third of the reserve.
func TestTwoFullGroupsTakeWhatEachHasForTheOther(t *testing.T) { fillBetween(t, 30) }

// What waits is twice the reserve. Neither can write a checkpoint until the other has taken most of it into its log.
func TestTwoFullGroupsWithMoreThanAReserveForEachOtherGoOn(t *testing.T) {
	fillBetween(t, 200)
}

// Over two thirds of the reserve are gone. The reply to one call then stays in its stream, ahead of all that the destination says of the move.
func TestAFullGroupGivesAServiceToAGroupThatOwesItAReply(t *testing.T) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0, 1)
		mover, caller, callee := services[0], services[1], services[2]
		mend := s.cutLinks(1, 0)
		s.outcomeOf(s.ask(caller, relay(callee, 1)))
		for _, m := range s.groups[0].members {
			m.fill(0, 9)
		}
		s.pass(3 * time.Second)
		mend()
		s.move(mover, 1)
		s.expect(s.reached["event: a move's step went ahead of its stream"] > 0, "no reply has stayed in its stream")
		for _, m := range s.groups[0].members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

// outliveBurst has one handler send twice the reserve to a group that stays down. Somewhere in that, fill takes every free byte, and
// returns the replicas that must go on. Calls then come until they have filled the log.
func outliveBurst(t *testing.T, gap time.Duration, fill func(s *simulation, send func()) (timely []*member)) {
	shape := cramped(2, 3)
	shape.noClaims = false
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 0, 0, 1)
		caller, doomed, read, callee := services[0], services[1], services[2], services[3]
		s.cutLinks(0, 1)
		timely := fill(s, func() {
			s.outcomeOf(s.ask(caller, testservice.Task{Path: []string{callee.address, strings.Repeat("x", 10<<10)}, Fan: 200}))
		})
		stop := s.keepCalling(read, gap, testservice.Task{Path: []string{strings.Repeat("x", 4<<10)}})
		s.pass(300 * gap)
		stop()
		s.expectToCheckpointAndRead(doomed, read, &group{members: timely})
		for _, m := range s.groups[0].members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

func (s *simulation) fillGroup() []*member {
	for _, m := range s.groups[0].members {
		m.fill(0, 32)
	}
	return s.groups[0].members
}

// The disks fill before any of it could be written.
func TestAFullGroupWithMoreThanAReserveForADeadGroupGoesOn(t *testing.T) {
	t.Parallel()
	t.Run("at the outcome", func(t *testing.T) {
		outliveBurst(t, 100*time.Millisecond, func(s *simulation, send func()) (timely []*member) {
			send()
			for _, m := range s.fillGroup() { // one that has yet to run the handler has no room for its calls, and is a full minority
				if m.disk.Ballast().Size() > crampedReserve {
					timely = append(timely, m)
				}
			}
			s.expect(len(timely) >= 2, "only %v have the space", timely)
			return timely
		})
	})
	soonAfter := func(s *simulation, send func()) []*member {
		send()
		s.pass(100 * time.Millisecond)
		return s.fillGroup()
	}
	t.Run("soon after", func(t *testing.T) { outliveBurst(t, 100*time.Millisecond, soonAfter) })
	t.Run("under many calls", func(t *testing.T) { outliveBurst(t, 2*time.Millisecond, soonAfter) })
	t.Run("with a power cut", func(t *testing.T) {
		outliveBurst(t, 100*time.Millisecond, func(s *simulation, send func()) []*member {
			members := soonAfter(s, send)
			s.cutPower(members)()
			return members
		})
	})
}

// The group has yet to hear that its disks are full when the handler runs.
func TestAGroupGoesOnThoughItsDisksFilledJustBeforeABurstForADeadGroup(t *testing.T) {
	if knownbug.Open(t, "S31", `the group can't delete a service`) {
		return
	}
	outliveBurst(t, 100*time.Millisecond, func(s *simulation, send func()) []*member {
		s.outcomeOf(s.ask(s.deployOn(0)[0], testservice.Task{})) // so that the next call finds its way at once
		defer send()
		return s.fillGroup()
	})
}

// backUp has so many steps of ten calls of 10 KiB wait for a callee.
func (s *simulation) backUp(caller, callee *service, steps int) {
	for range steps {
		o := s.outcomeOf(s.ask(caller, testservice.Task{Path: []string{callee.address, strings.Repeat("x", 10<<10)}, Fan: 10}))
		s.expect(o.status == grid.Replied, "%v has status %d", o, o.status)
		s.pass(50 * time.Millisecond)
	}
}

// Much waits for a group that stays down. The disks fill, and all replicas restart.
func fillBehind(t *testing.T, gather func(s *simulation, caller, callee *service)) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 0, 0, 1)
		caller, doomed, read, callee := services[0], services[1], services[2], services[3]
		mend := s.cutLinks(0, 1)
		gather(s, caller, callee)
		for _, m := range s.groups[0].members {
			m.fill(0, 32)
		}
		stop := s.keepCalling(read, 100*time.Millisecond, testservice.Task{Path: []string{strings.Repeat("x", 4<<10)}})
		s.pass(30 * time.Second)
		stop()
		s.cutPower(s.groups[0].members)()
		s.expectToCheckpointAndRead(doomed, read, s.groups[0])
		mend()
	})
}

// Four times the reserve waits, half of it in its sender's queue.
func TestABacklogForADeadGroupIsWrittenOnce(t *testing.T) {
	fillBehind(t, func(s *simulation, caller, callee *service) { s.backUp(caller, callee, 40) })
}

func TestABurstForADeadGroupIsSoonWritten(t *testing.T) {
	fillBehind(t, func(s *simulation, caller, callee *service) {
		s.outcomeOf(s.ask(caller, testservice.Task{Path: []string{callee.address, strings.Repeat("x", 10<<10)}, Fan: 200}))
		s.pass(3 * time.Second)
	})
}

// Each replica in turn loses its disk, so whichever sends the slices has them from a peer's checkpoint.
func TestAReplicaThatWasRestoredSendsAWrittenBacklog(t *testing.T) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		mend := s.cutLinks(0, 1)
		s.backUp(services[0], services[1], 30)
		for _, m := range s.groups[0].members {
			m.kill()
			m.disk.Wipe()
			m.spoiled = true
			m.start()
			s.await(waitLimit, s.unreadyReplicas)
			s.backUp(services[0], services[1], 1)
		}
		mend()
		s.await(waitLimit, s.undrainedStreams)
	})
}

// The destination's word is behind more than a stream has in flight, and both groups change leaders. Every reply still comes.
func TestAFullGroupGivesServicesToAGroupThatHasMuchWaitingForIt(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Replica.ReserveBytes.Set(1 << 20)
		l.Replica.FlightBytes.Set(16 << 10)
		l.Move.RoundsAboveBytes.Set(8 << 10)
	}
	scenario(t, shape, func(s *simulation) {
		services := s.deployOn(0, 0, 1)
		mover, caller, callee := services[0], services[1], services[2]
		s.hoard(mover, 2)
		mend := s.cutLinks(1, 0)
		s.outcomeOf(s.ask(caller, relay(callee, 5)))
		s.pass(time.Second)
		s.backUp(callee, mover, 3)
		s.pass(time.Minute)
		for _, m := range s.groups[0].members {
			m.fill(0, 9)
		}
		s.pass(3 * time.Second)
		mend()
		s.move(mover, 1)
		s.expect(s.reached["event: a move's step went ahead of its stream"] > 0, "no reply has stayed in its stream")
		for _, g := range s.groups {
			s.cutPower(g.members)()
		}
		s.move(caller, 1)
		for _, m := range s.groups[0].members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

// The calls are taken, but that leaves each group under half of its reserve. With 270 they are mixed with outcomes in their slices.
func TestTwoFullGroupsTakeTheLastOutcomesThatEachHasForTheOther(t *testing.T) {
	t.Parallel()
	for _, calls := range []int{45, 50, 270} {
		t.Run(fmt.Sprint(calls), func(t *testing.T) { fillBetween(t, calls) })
	}
}

// Some of the replies are large, and their slices, in which there are also rejects, are lost until the disks have filled.
func TestTwoFullGroupsTakeTheLargeOutcomesThatEachHasForTheOther(t *testing.T) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1)
		mends := []func(){s.cutLinks(0, 1), s.cutLinks(1, 0)}
		for i, caller := range services {
			s.outcomeOf(s.ask(caller, relay(services[1-i], 60)))
		}
		s.Forge = func(from, to grid.NodeID, frame []byte) []byte {
			if from.Group+to.Group == 1 && bytes.Contains(frame, []byte(testservice.AsAsked)) {
				return frame[:1]
			}
			return frame
		}
		for _, mend := range mends {
			mend()
		}
		s.pass(3 * time.Second)
		members := slices.Concat(s.groups[0].members, s.groups[1].members)
		for _, m := range members {
			m.fill(0, 15)
		}
		s.pass(3 * time.Second)
		s.Forge = nil
		s.pass(waitLimit)
		s.expect(s.undrainedStreams() == "", "the two groups wait for each other: %s", s.undrainedStreams())
		for _, m := range members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}

func TestSmallOutcomesLeaveAFullGroupSpaceForItsClients(t *testing.T) { keepSmallOutcomes(t, 14) }

func TestSmallOutcomesLeaveThatSpaceToAGroupWithMostOfItsReserve(t *testing.T) {
	t.Parallel()
	for left := int64(16); left < 32; left += 3 {
		t.Run(fmt.Sprint(left), func(t *testing.T) { keepSmallOutcomes(t, left) })
	}
}

// keepSmallOutcomes sends many rejects to a group that has so many 32nds of its reserve. Their handlers can't write, so each is kept in a record of several times its size.
func keepSmallOutcomes(t *testing.T, left int64) {
	scenario(t, cramped(2, 3), func(s *simulation) {
		services := s.deployOn(0, 1, 0)
		caller, callee, neighbour := services[0], services[1], services[2]
		s.delete(callee)
		s.pass(time.Second)
		mend := s.cutLinks(1, 0)
		for range 15 {
			s.outcomeOf(s.ask(caller, relay(callee, 100)))
		}
		s.pass(time.Minute)
		for _, m := range s.groups[0].members {
			m.fill(0, left)
		}
		s.pass(3 * time.Second)
		mend()
		s.pass(40 * time.Second)
		s.outcomeOf(s.ask(neighbour, testservice.Task{}))
		for _, m := range s.groups[0].members {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}
