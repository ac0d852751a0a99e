package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/testing/sim/simdisk"
	"meridian/internal/testing/sim/testservice"
)

// The seal waits for a majority of the source to have run the entry that freezes. No message marks the start of that wait,
// so no ambush of a seed is laid there.
func TestFaultsBetweenTheFreezeAndTheSeal(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		fault   func(s *simulation, id uint64)
		arrives bool // otherwise it may end either way
	}{
		"the leader dies": {func(s *simulation, _ uint64) { s.groups[0].leader().kill() }, true},
		"a whole minority dies": {func(s *simulation, _ uint64) {
			for _, m := range except(s.groups[0].members, s.groups[0].leader())[:2] {
				m.kill()
			}
		}, true},
		"the source restarts":      {func(s *simulation, _ uint64) { s.cutPower(s.groups[0].members)() }, false},
		"the destination restarts": {func(s *simulation, _ uint64) { s.cutPower(s.groups[1].members)() }, false},
		"the move is cancelled":    {(*simulation).cancelMove, false},
		"the destination's disks fill": {func(s *simulation, _ uint64) {
			for _, m := range s.groups[1].members {
				m.fill(0, 12)
				s.After(5*time.Second, func() { m.disk.SetFree(simdisk.Capacity) })
			}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, calm(3, 5), func(s *simulation) {
				services, source := s.deployOn(0, 2), s.groups[0]
				mover := services[0]
				s.fill(mover, 100<<10)
				s.awaitCalls()
				defer s.keepCalling(mover, 20*time.Millisecond, testservice.Task{Keys: 50, Writes: 2})()
				defer s.keepCalling(services[1], 20*time.Millisecond, relayAndWait(mover, 1))()
				for _, m := range except(source.members, source.leader()) {
					m.hardware.Drag[world.Compute] = 20 * time.Millisecond
				}
				id := s.startMove(mover, 1)
				for end := s.Now() + waitLimit; s.reached["event: source frozen"] == 0 && s.Now() < end; {
					s.pass(100 * time.Microsecond)
				}
				s.expect(s.reached["event: source frozen"] > 0 && s.reached["event: destination sealed"] == 0, "the service is not just frozen")
				if c.fault(s, id); c.arrives {
					s.expectDone(id)
				}
				s.endOf(id)
			})
		})
	}
}
