package sim

import (
	"testing"
	"time"

	"meridian/internal/limits"
	"meridian/internal/replica"
	"meridian/internal/sim/witness"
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
		t.CheckpointAge, t.ScribeAbove = time.Hour, 0
		return t
	}
	story(t, shape, func(s *simulation) {
		scattered, g := s.deployOn(0)[0], s.groups[0]
		write := func(calls int) {
			for range calls {
				s.outcomeOf(s.ask(scattered, witness.Task{Keys: 4000, Writes: 100, ValueBytes: 8}))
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
