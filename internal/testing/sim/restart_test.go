package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/replica"
	"meridian/internal/testing/sim/testservice"
)

// The calls are short and the values small, so no bound on bytes makes a checkpoint due.
func TestCallsThatWouldBeSlowToReplayMakeCheckpointsDue(t *testing.T) {
	shape := calm(1, 5)
	shape.limits = func(l *limits.Set) {
		l.Replica.ReplayTime.Set(1000 * l.Replica.ColdRead.Get())
		l.Replica.PrefetchAfter.Set(100)
	}
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointAge = time.Hour
		return t
	}
	scenario(t, shape, func(s *simulation) {
		scattered, g := s.deployOn(0)[0], s.groups[0]
		write := func(calls int) {
			for range calls {
				s.outcomeOf(s.ask(scattered, testservice.Task{Keys: 4000, Writes: 100, ValueBytes: 8}))
			}
		}
		s.fill(scattered, 2<<20) // until a checkpoint has it, no key would be read from the disk
		s.awaitCalls()
		write(100)
		s.pass(time.Second)
		for _, m := range g.members {
			h := m.replica.Health()
			s.expect(h.Applied-h.Checkpoint < 40, "%v would replay %d entries", m.id, h.Applied-h.Checkpoint)
		}
		s.cutPower(g.members)()
		write(10)
		s.expectEvent("prefetch begun")
	})
}

func TestALeaderThatIsStillReplayingGivesWayToAFollowerThatHasFinished(t *testing.T) {
	shape := calm(1, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointAge = time.Hour
		return t
	}
	scenario(t, shape, func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		for range 200 {
			s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		}
		s.pass(time.Second)
		slow := g.members[0] // the first to campaign, if all start at once
		slow.hardware.Drag[world.Compute] = 500 * time.Millisecond
		s.cutPower(g.members)
		for _, m := range g.members {
			m.start()
		}
		s.ask(keeper, testservice.Task{Writes: 1})
		s.expectCallsWithin(time.Second)
		s.expectEvent("leadership handed over")
		slow.hardware.Drag[world.Compute] = 0
	})
}

func TestAReplayBeginsWhileTheLogIsBeingRead(t *testing.T) {
	shape := calm(1, 3)
	shape.tuning = func() replica.Tuning {
		t := smallTuning()
		t.CheckpointAge, t.SegmentBytes = time.Hour, 4<<10
		return t
	}
	scenario(t, shape, func(s *simulation) {
		keeper := s.deployOn(0)[0]
		for range 100 {
			s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		}
		s.cutPower(s.groups[0].members)()
		s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
		s.expectEvent("replayed while reading the log")
	})
}

// The last replica has the oldest log, so its own campaign fails.
func TestARestartedGroupElectsALeaderAsSoonAsItsLastReplicaIsUp(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		keeper, g := s.deployOn(0)[0], s.groups[0]
		for round := range 6 {
			late := g.members[2]
			late.kill()
			s.outcomeOf(s.ask(keeper, testservice.Task{Writes: 1}))
			for _, m := range g.members[:2] {
				m.kill()
				m.start()
			}
			s.pass(time.Second + time.Duration(round)*70*time.Millisecond)
			late.start()
			s.pass(100 * time.Millisecond)
			s.expect(g.members[0].replica.Health().WaitingFor != "an election", "round %d: nobody leads yet", round)
			s.await(waitLimit, s.unreadyReplicas)
		}
	})
}
