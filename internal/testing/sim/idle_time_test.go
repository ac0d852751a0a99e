package sim

import (
	"testing"
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/testing/sim/testservice"
)

func TestALeaderSpendsIdleTimeOnEntriesUnlessAFollowerNeedsIt(t *testing.T) {
	scenario(t, calm(2, 5), func(s *simulation) {
		services, g := s.deployOn(0, 0), s.groups[0]
		for _, m := range except(g.members, g.leader()) {
			m.hardware.Floor[world.Sync] = 6 * time.Millisecond // so that a commit takes far longer than the leader's flush
		}
		call := func() (stop func()) {
			return s.keepCalling(services[0], time.Millisecond, testservice.Task{Keys: 10, Writes: 1})
		}
		entries := func() uint64 {
			defer call()()
			s.pass(2 * time.Second)
			before := g.leader().applied
			s.pass(time.Second)
			return g.leader().applied - before
		}
		whole := entries()
		g.leader().hardware.Idle = 0.5
		cut := entries()
		s.expect(cut > whole*5/4, "with idle time there are %d entries a second, and %d without", cut, whole)

		follower := g.members[(g.leader().id.Index+1)%5]
		follower.hardware.Hung = []string{"machine"}
		spared := entries()
		s.expect(spared < whole*9/8, "there are %d entries a second while a follower lags, and %d without idle time", spared, whole)
		follower.hardware.Hung = nil
		cut = entries()
		s.expect(cut > whole*5/4, "once it has caught up there are %d, and %d without idle time", cut, whole)

		_, mend := s.moveShortOfFreeze(services[1])
		moving := entries()
		s.expect(moving > whole*5/4, "there are %d entries a second during a move, and %d without idle time", moving, whole)
		g.leader().hardware.Idle = 0
		moving = entries()
		s.expect(moving < whole*9/8, "there are %d once calls have taken the idle time, and %d without any", moving, whole)
		mend()
	})
}
