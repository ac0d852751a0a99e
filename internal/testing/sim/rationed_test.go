package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/sandbox"
	"meridian/internal/testing/sim/testservice"
)

// rationed allows an entry so much time for handlers. As in seed 501, any two services are a crowd.
func rationed(work time.Duration) setup {
	shape := calm(1, 3)
	shape.limits = func(l *limits.Set) {
		l.Host.DefaultWork.Set(work)
		l.Replica.MaxWork.Set(work)
		l.Replica.MaxUnapplied.Set(1)
		l.Host.Crowd.Set(1)
	}
	return shape
}

// A metered program is stopped when its work outlasts its fuel, which the witness is not.
type metered struct{ sandbox.Program }

func (p metered) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	used, err := p.Program.Run(h, m, fuel)
	if used == fuel {
		err = sandbox.ErrOutOfFuel
	}
	return used, err
}

const longWork = 19 * time.Millisecond

func (s *simulation) askForLongWork(c *service, handlers int) {
	for range handlers {
		s.ask(c, testservice.Task{Work: longWork})
	}
}

// P145: it would take 19,000 entries to make up for such a handler, and the others would wait for those.
func TestCallsEndThoughEntriesHaveAlmostNoTimeForHandlers(t *testing.T) {
	scenario(t, rationed(time.Microsecond), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program { return metered{p} }
		crowd := s.deployOn(0, 0, 0)
		s.askForLongWork(crowd[0], 2)
		s.pass(100 * time.Millisecond) // the group is wary by now, so the others fail their trials
		for _, c := range crowd[1:] {
			s.askForLongWork(c, 1)
		}
		s.awaitCalls()
	})
}
