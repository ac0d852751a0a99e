package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/sandbox"
	"meridian/internal/testing/sim/testservice"
)

// A dawdler's handlers seem to last longer than their fuel.
type dawdler struct {
	sandbox.Program
	s    *simulation
	each *time.Duration
}

func (p dawdler) Run(h sandbox.Host, m *sandbox.Message, fuel int64) (int64, error) {
	p.s.unclocked += *p.each
	return p.Program.Run(h, m, fuel)
}

// deployAndDawdle deploys services, and has one handler of the first take so long.
func (s *simulation) deployAndDawdle(took time.Duration, groups ...grid.GroupID) []*service {
	each := time.Duration(0)
	s.wrap = func(p sandbox.Program) sandbox.Program { return dawdler{p, s, &each} }
	services := s.deployOn(groups...)
	each = took
	s.outcomeOf(s.ask(services[0], testservice.Task{}))
	each = 0
	return services
}

// expectFewEntries lets time pass in which a group has nothing to do.
func (s *simulation) expectFewEntries(g *group, d time.Duration) {
	before := g.committed.index()
	s.pass(d)
	s.expect(g.committed.index()-before < 20, "group %v logged %d entries in %v", g.id, g.committed.index()-before, d)
}

// S690: the group looked for the end of a rest with one entry after another.
func TestAGroupDoesNotKeepLoggingWhileAServiceRests(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		const took, rest = 1050 * time.Millisecond, 10500 * time.Millisecond
		c := s.deployAndDawdle(took, 0)[0]
		next := s.ask(c, testservice.Task{})
		s.expectEvent("overtime")
		s.expectFewEntries(s.groups[0], rest-time.Second)
		s.expect(next.outcome == nil, "the service has not rested")
		waited := s.outcomeOf(next).waited
		s.expect(waited < rest+2*took, "a call waited %v for a rest of %v", waited, rest) // it also owes its overtime
	})
}

// Few seeds have a rest as long as this.
func TestALongRestHoldsUpOnlyItsService(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Host.HoldUp.Set(20 * time.Millisecond) }
	scenario(t, shape, func(s *simulation) {
		const took, rest = 900 * time.Millisecond, 40500 * time.Millisecond
		services := s.deployAndDawdle(took, 0, 0)
		resting, neighbour := services[0], services[1]
		next, calls := s.ask(resting, testservice.Task{}), len(s.clients.outcomes)
		stop := s.keepCalling(neighbour, 500*time.Millisecond, testservice.Task{})
		s.pass(rest / 2)
		s.move(neighbour, 1)
		s.move(neighbour, 0)
		s.expect(next.outcome == nil, "the service has not rested")
		waited := s.outcomeOf(next).waited
		stop()
		s.awaitCalls()
		s.expect(waited < rest+2*took, "a call waited %v for a rest of %v", waited, rest)
		s.expect(s.longestWait(neighbour, calls) < took, "the neighbour waited %v", s.longestWait(neighbour, calls))
	})
}

func TestACallToARestingServiceEndsWhateverHappensMeanwhile(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]func(*simulation, *service){
		"leader killed": func(s *simulation, _ *service) { s.After(time.Second, s.killOne(s.groups[0].leader())) },
		"power cut": func(s *simulation, _ *service) {
			s.outcomeOf(s.ask(s.deployOn(0)[0], testservice.Task{})) // the group's time stands still from its last entry, and not from the cut
			s.After(time.Second, s.cutPower(s.groups[0].members))
		},
		"move": func(s *simulation, c *service) { s.move(c, 1) },
	} {
		t.Run(name, func(t *testing.T) {
			shape := calm(2, 3)
			shape.limits = func(l *limits.Set) { l.Host.HoldUp.Set(20 * time.Millisecond) }
			scenario(t, shape, func(s *simulation) {
				const took, rest = 900 * time.Millisecond, 40500 * time.Millisecond
				c := s.deployAndDawdle(took, 0)[0]
				next := s.ask(c, testservice.Task{Writes: 1})
				s.pass(rest / 2)
				s.expect(next.outcome == nil, "the service has not rested")
				trouble(s, c)
				o := s.outcomeOf(next)
				s.expect(o.status == grid.Replied && o.waited < rest+2*took, "a call had status %d after %v, with a rest of %v", o.status, o.waited, rest)
			})
		})
	}
}

func TestAGroupDoesNotKeepLoggingWhileATimerWaitsForItsQuota(t *testing.T) {
	scenario(t, calm(1, 3), func(s *simulation) {
		const cpu, work, paidIn = 0.001, 20 * time.Millisecond, 20 * time.Second
		c := s.deployForAcme(&apiv1.Quotas{Cpu: new(cpu)}, 0)[0]
		s.pass(time.Second)
		call := s.ask(c, testservice.Task{Work: work, Timer: 2 * time.Second, Ending: testservice.AfterTimer})
		s.pass(3 * time.Second)
		s.expectFewEntries(s.groups[0], paidIn/2)
		s.expect(call.outcome == nil, "the timer has not waited")
		waited := s.outcomeOf(call).waited
		s.expect(waited < paidIn, "a call waited %v for work that was paid for in %v", waited, paidIn)
	})
}
