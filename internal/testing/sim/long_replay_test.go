package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/testing/sim/testservice"
)

// S2750: a start hands all of its log to the machine lane at once. The word that a checkpoint is verified had to wait behind that, and
// until then nothing bounded what was unwritten.
func TestARestartedFollowerWithALongLogWritesCheckpointsAsItGoes(t *testing.T) {
	const calls, callBytes = 300, 100 << 10
	shape := calm(1, 3)
	shape.tuning = deltaShape(1, 3).tuning
	scenario(t, shape, func(s *simulation) {
		writer, g := s.deployOn(0)[0], s.groups[0]
		s.outcomeOf(s.ask(writer, testservice.Task{}))
		s.pass(time.Minute) // until all have a checkpoint
		m := s.follower(g)
		m.hardware.Hung = []string{"machine"}
		for range calls {
			s.outcomeOf(s.ask(writer, testservice.Task{Keys: 1 << 20, Writes: 50, ValueBytes: callBytes / 50}))
		}
		s.pass(time.Second)
		m.kill()
		m.hardware.Hung, m.hardware.Floor[world.Compute] = nil, 10*time.Millisecond
		m.start()
		var unwritten uint64
		s.await(waitLimit, func() string {
			h := m.replica.Health()
			unwritten = max(unwritten, h.Applied-min(h.Applied, h.Checkpoint))
			return m.trails()
		})
		s.expectEvent("replayed while reading the log")
		s.expect(unwritten*callBytes < 2*uint64(m.tuning.CacheBytes), "it has had the writes of %d entries in memory", unwritten)
		m.hardware.Floor[world.Compute] = 0
	})
}
