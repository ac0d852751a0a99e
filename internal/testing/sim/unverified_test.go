package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// withSmallReserve is a group of three that keeps a long log and few traces.
func withSmallReserve() setup {
	shape := calm(1, 3)
	shape.limits = func(l *limits.Set) {
		l.Replica.ReserveBytes.Set(1 << 20)
		l.Replica.KeptHashes.Set(16)
		l.Consensus.MaxMessageBytes.Set(8 << 10) // in proportion to the reserve
		l.Consensus.MaxInflightBytes.Set(16 << 10)
	}
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.KeepLogBytes = 64 << 20
		return t
	}
	return shape
}

// carrying is a task that takes much of the log, and little of the state.
func carrying(c *service, bytes int) testservice.Task {
	return testservice.Task{Path: []string{c.address, strings.Repeat("x", bytes)}}
}

// The laggard's log takes no more until it has written a checkpoint. Its peers have forgotten their traces of that time, so
// only the entries that it refuses can say that its state is verified. The group needs it, since another replica is dead.
func TestALaggardWithLittleSpaceCatchesUpWithPeersThatHaveForgottenItsTraces(t *testing.T) {
	t.Parallel()
	for _, left := range []int64{20, 32} {
		for _, bytes := range []int{8 << 10, 28 << 10} {
			t.Run(fmt.Sprintf("%d 32nds of the reserve, calls of %d bytes", left, bytes), func(t *testing.T) {
				scenario(t, withSmallReserve(), func(s *simulation) { s.needLaggard(left, bytes) })
			})
		}
	}
}

func (s *simulation) needLaggard(left int64, bytes int) {
	c, g := s.deployOn(0)[0], s.groups[0]
	followers := except(g.members, g.leader())
	laggard, mend := followers[0], s.cutOff(followers[0])
	for range max(60, 1<<20/bytes) {
		s.outcomeOf(s.ask(c, carrying(c, bytes)))
	}
	laggard.fill(0, left)
	restart := s.killOne(followers[1])
	s.pass(2 * time.Second)
	mend()
	s.outcomeOf(s.ask(c, testservice.Task{}))
	s.expect(s.reached["event: catch-up begun"] == 0, "the laggard was behind the log")
	restart()
	laggard.disk.SetFree(simdisk.Capacity)
}

// With this seed the catch-up ends with so many spare files of the log that they would leave the laggard too little space for a client's call.
func TestALogsSpareFilesKeepNoCallOut(t *testing.T) {
	scenarioWithSeed(t, 2, withSmallReserve(), func(s *simulation) { s.needLaggard(20, 28<<10) })
}

// The leader restarts from a checkpoint of its last entry, so it runs none of those that say what is verified. The others
// have run them, and take no entry until their logs can be cut.
func TestAGroupWithFullLogsGoesOnUnderALeaderThatHasReplayedNothing(t *testing.T) {
	scenario(t, withSmallReserve(), func(s *simulation) {
		c, g := s.deployOn(0)[0], s.groups[0]
		leader := g.leader()
		followers := except(g.members, leader)
		s.Forge = func(from, _ grid.NodeID, frame []byte) []byte { // so that no disk knows of a stable index
			if from.Group == g.id && grid.FrameKind(frame[0]) == grid.FrameStatus {
				return nil
			}
			return frame
		}
		for range 20 {
			s.outcomeOf(s.ask(c, carrying(c, 10<<10)))
		}
		s.exportDigest(g, 1)                 // for the checkpoint
		s.await(time.Second, func() string { // health is published at the next tick
			return unless(leader.replica.Health().Checkpoint == leader.applied, "the leader has something to replay")
		})
		for _, m := range followers {
			m.fill(0, 14)
		}
		s.cutPower(g.members)
		s.Forge = nil
		s.restart(g.members)
		s.expect(s.awaitLeader(g) == leader, "another replica leads")
		s.outcomeOf(s.ask(c, testservice.Task{}))
		for _, m := range followers {
			m.disk.SetFree(simdisk.Capacity)
		}
	})
}
