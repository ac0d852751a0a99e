package sim

import (
	"slices"
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/sim/testservice"
	"meridian/internal/testing/slow"
)

// crowdOn deploys services of about this size on group 0, and returns an order that sends them to group 1.
func (s *simulation) crowdOn(n, bytes int) ([]*service, *apiv1.OrderRequest) {
	services, order := s.deployOn(make([]grid.GroupID, n)...), new(apiv1.OrderRequest)
	for _, c := range services {
		s.fill(c, bytes)
		s.awaitCalls()
		order.Moves = append(order.Moves, to(c, 1))
	}
	return services, order
}

func TestTheMovesOfALargeOrderShareTheEntriesOfTheirFreezes(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) { l.Move.StartBytes.Set(1) } // so that they become ready one by one
	scenario(t, shape, func(s *simulation) {
		services, order := s.crowdOn(100, 1<<10)
		defer s.keepCalling(services[0], 2*time.Millisecond, testservice.Task{Writes: 1})()
		entries := map[uint64]bool{}
		for _, m := range s.give(order).Moves {
			entries[s.expectDone(m.Id).Receipt.SourceIndex] = true
		}
		s.expect(len(entries) <= len(services)/4, "%d services were sealed in %d entries", len(services), len(entries))
	})
}

// Whatever befalls one copy of a wave, or a replica, the others arrive.
func TestAWaveOfCopiesOutlivesAFaultAtEachStep(t *testing.T) {
	t.Parallel()
	leader := func(role int, fault func(*simulation, *member) func()) func(*simulation, *service, uint64) {
		return func(s *simulation, _ *service, _ uint64) {
			if m := s.allGroups()[role].leader(); s.needs(m != nil) {
				s.repairAfter(2*time.Second, fault(s, m))
			}
		}
	}
	faults := map[string]func(s *simulation, c *service, move uint64){
		"one is cancelled":                   func(s *simulation, _ *service, move uint64) { s.cancelMove(move) },
		"one is deleted":                     func(s *simulation, c *service, _ uint64) { s.delete(c) },
		"one is upgraded":                    func(s *simulation, c *service, _ uint64) { s.upgrade(c) },
		"the source's leader dies":           leader(0, (*simulation).killOne),
		"the source's leader is wiped":       leader(0, (*simulation).wipe),
		"the destination's leader dies":      leader(1, (*simulation).killOne),
		"the destination's leader's damaged": leader(1, (*simulation).damage),
		"the registry's leader dies":         leader(2, (*simulation).killOne),
	}
	for name, fault := range faults {
		for _, step := range []string{phaseMirroring, phaseCopied, phaseChecked, phaseFrozen, phaseCommitted} {
			t.Run(name+", "+step, func(t *testing.T) {
				shape := calm(2, 3).inLockstep()
				shape.limits = func(l *limits.Set) { l.Move.SmallBytes.Set(1) }
				scenario(t, shape, func(s *simulation) {
					services, order := s.crowdOn(4, 16<<10)
					for i, c := range services {
						defer s.keepCalling(c, 20*time.Millisecond, testservice.Task{Keys: 50, Writes: 2})()
						defer s.keepCalling(c, 40*time.Millisecond, relay(services[(i+1)%len(services)], 1))()
					}
					var struck uint64
					s.when(step, func(m *sighting) {
						struck = m.move
						s.After(0, func() { fault(s, services[m.move-1], m.move) })
					})
					for _, m := range s.give(order).Moves {
						ended := s.endOf(m.Id)
						s.expect(ended.Phase == apiv1.Phase_PHASE_DONE || m.Id == struck && name == "one is cancelled", "move %d was aborted: %s", m.Id, ended.AbortReason)
					}
					s.expect(struck != 0 && s.reached["event: copy read back"] > 0, "the fault has struck move %d, or no copy was made", struck)
				})
			})
		}
	}
}

// Each flush of the source's log takes 30 ms, and so does each step of its work beside the log, such as a page or a checkpoint.
func TestASourceWithSlowDisksAbortsNoMoveAndNoStaging(t *testing.T) {
	t.Parallel()
	count := slow.Size(40, 500)
	for _, way := range []string{"through the log", "as copies", "staged"} {
		t.Run(way, func(t *testing.T) {
			shape := calm(2, 3)
			if way == "as copies" {
				shape.limits = func(l *limits.Set) { l.Move.SmallBytes.Set(1) }
			}
			scenario(t, shape, func(s *simulation) {
				services, order := s.crowdOn(count, 8<<10)
				for _, m := range s.groups[0].members {
					m.hardware.Floor[world.Sync], m.hardware.Floor[world.Background] = 30*time.Millisecond, 30*time.Millisecond
				}
				for _, c := range services {
					defer s.keepCalling(c, 2*time.Second, testservice.Task{Keys: 50, Writes: 1})()
				}
				if order.Stage = way == "staged"; order.Stage {
					staging := &apiv1.ListMovesRequest{Order: s.give(order).Order}
					for s.pass(time.Second); slices.ContainsFunc(s.listMoves(staging), func(m *apiv1.Move) bool { return !m.Ready }); s.pass(time.Second) {
						for _, m := range s.listMoves(staging) {
							s.expect(!m.Phase.Ended(), "staging %d was aborted: %s", m.Id, m.AbortReason)
						}
					}
					order = &apiv1.OrderRequest{Moves: order.Moves}
				}
				for _, m := range s.give(order).Moves {
					s.expectDone(m.Id)
				}
			})
		})
	}
}

// At 64 bytes a millisecond each start calls for a pause of over 250 ms, so most of these moves wait as long as any may.
func TestALargeOrderThatGivesWayToCallsOutlivesItsSourcesLeader(t *testing.T) {
	shape := calm(2, 3)
	shape.limits = func(l *limits.Set) {
		l.Move.BusyPermille.Set(1)
		l.Move.BusyBytesPerMs.Set(64)
		l.Move.PauseForOne.Set(time.Second)
	}
	scenario(t, shape, func(s *simulation) {
		services, order := s.crowdOn(40, 1<<10)
		defer s.keepCalling(services[39], 2*time.Millisecond, testservice.Task{Writes: 1, Work: 50 * time.Microsecond})()
		s.pass(time.Second)
		moves := s.give(order).Moves
		s.pass(300 * time.Millisecond)
		done := slices.DeleteFunc(s.listMoves(&apiv1.ListMovesRequest{Order: moves[0].Order}), func(m *apiv1.Move) bool { return m.Receipt == nil })
		s.expect(len(done) <= 3, "%d services have moved in the time of two pauses", len(done))
		s.repairAfter(2*time.Second, s.killOne(s.groups[0].leader()))
		for _, m := range moves {
			s.expectDone(m.Id)
		}
	})
}
