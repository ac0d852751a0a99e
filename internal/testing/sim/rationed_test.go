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

// S1591: after each of those handlers the group logged dozens of entries in which nothing ran.
func TestABacklogDrainsThoughEntriesHaveAlmostNoTimeForHandlers(t *testing.T) {
	scenario(t, rationed(time.Microsecond), func(s *simulation) {
		const calls = 50
		services, g := s.deployOn(0, 0), s.groups[0]
		before := g.committed.index()
		s.outcomeOf(s.ask(services[0], testservice.Task{
			Path: []string{services[1].address}, Fan: calls, CalleeWork: 4 * time.Millisecond, Ending: testservice.AfterCalls,
		}))
		entries := g.committed.index() - before
		s.say("%d calls took %d entries", calls, entries)
		s.expect(entries < 5*calls, "%d calls took %d entries", calls, entries)
	})
}
