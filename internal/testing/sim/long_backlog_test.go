package sim

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/testing/knownbug"
)

// A plodder takes 50 ms for each call from a service.
type plodder struct {
	sandbox.Program
	s *simulation
}

func (p plodder) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	const work = 50 * time.Millisecond
	used, err := p.Program.Run(h, m, fuel)
	if m.Kind == sandbox.KindCall && m.Caller != "" {
		p.s.Spend(work)
		used = min(fuel, used+work.Microseconds()*sandbox.FuelPerMicrosecond)
	}
	return used, err
}

// Only 400 small calls are accepted for a group that is down. They hold more than 10 s of work for their callee.
func TestABacklogOfSlowCallsEndsWithinTenSeconds(t *testing.T) {
	if knownbug.Open(t, "P100", `the last outcome came .* after the outage`) {
		return
	}
	scenario(t, calm(2, 3), func(s *simulation) {
		s.wrap = func(p sandbox.Program) sandbox.Program { return plodder{p, s} }
		services := s.deployOn(0, 1)
		s.killGroup(s.groups[1])
		task := relayAndWait(services[1], 100)
		var calls []*call
		for range 4 {
			calls = append(calls, s.ask(services[0], task))
		}
		s.pass(5 * time.Second)
		s.restart(s.groups[1].members)
		healed := s.Now()
		for _, c := range calls {
			status := s.outcomeOf(c).status
			s.expect(status == grid.Replied, "a call has the status %d", status)
		}
		s.expect(s.Now()-healed <= 10*time.Second, "the last outcome came %v after the outage", s.Now()-healed)
	})
}
