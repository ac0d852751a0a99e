package sim

import (
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/testing/sim/testservice"
)

// An order of small services goes through the logs side by side. Whatever befalls one of them, or a replica, at any step, the others arrive.
func TestManySmallMovesOutliveAFaultAtEachStep(t *testing.T) {
	t.Parallel()
	leader := func(role int, fault func(*simulation, *member) func()) func(*simulation, *service, uint64) {
		return func(s *simulation, _ *service, _ uint64) {
			if m := s.groups[role].leader(); s.needs(m != nil) {
				s.repairAfter(2*time.Second, fault(s, m))
			}
		}
	}
	faults := map[string]func(s *simulation, c *service, move uint64){
		"one is cancelled":                   func(s *simulation, _ *service, move uint64) { s.cancelMove(move) },
		"one is deleted":                     func(s *simulation, c *service, _ uint64) { s.delete(c) },
		"one is upgraded":                    func(s *simulation, c *service, _ uint64) { s.upgrade(c) },
		"the source's leader dies":           leader(0, (*simulation).killOne),
		"the destination's leader dies":      leader(1, (*simulation).killOne),
		"the destination's leader is wiped":  leader(1, (*simulation).wipe),
		"the destination's leader's damaged": leader(1, (*simulation).damage),
		"the destination restarts":           func(s *simulation, _ *service, _ uint64) { s.cutPower(s.groups[1].members)() },
	}
	steps := []string{phaseExpect, phaseMirroring, phaseChecked, phaseFrozen, phaseCommitted, phaseSettled}
	for name, fault := range faults {
		for _, step := range steps {
			t.Run(name+", "+step, func(t *testing.T) {
				shape := calm(2, 3).inLockstep()
				shape.limits = func(l *limits.Set) { l.Move.StartBytes.Set(1) } // so that they are at different steps
				scenario(t, shape, func(s *simulation) {
					services, order := s.deployOn(0, 0, 0, 0, 0, 0), new(apiv1.OrderRequest)
					for _, c := range services {
						s.fill(c, 16<<10)
						order.Moves = append(order.Moves, to(c, 1))
					}
					s.awaitCalls()
					for i, c := range services {
						defer s.keepCalling(c, 10*time.Millisecond, testservice.Task{Keys: 50, Writes: 2})()
						defer s.keepCalling(c, 20*time.Millisecond, relay(services[(i+1)%len(services)], 1))()
					}
					var struck uint64
					s.when(step, func(m *sighting) {
						struck = m.move
						s.After(0, func() { fault(s, services[m.move-1], m.move) })
					})
					for _, m := range s.give(order).Moves {
						ended := s.endOf(m.Id)
						mayAbort := m.Id == struck || name == "the destination restarts"
						s.expect(ended.Phase == apiv1.Phase_PHASE_DONE || mayAbort, "move %d was aborted: %s", m.Id, ended.AbortReason)
					}
					fetched := slices.ContainsFunc([]string{"event: copy read back", "event: waited for a copy"}, func(e string) bool { return s.reached[e] > 0 })
					s.expect(struck != 0 && !fetched, "the fault has struck move %d, and a replica has handled a copy: %v", struck, fetched)
				})
			})
		}
	}
}
