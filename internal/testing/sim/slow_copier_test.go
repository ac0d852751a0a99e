package sim

import (
	"testing"
	"time"

	apiv1 "meridian/api/v1"
	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/testing/knownbug"
	"meridian/internal/testing/slow"
)

// A move begins every second, and a follower needs far longer for each copy. So it goes from one takeover to the next, and waits at each.
func TestAFollowerWhoseCopiesTakeManySecondsBecomesReadyAmidMoves(t *testing.T) {
	slow.Only(t)
	if knownbug.Open(t, "S1280", `the follower was never ready`) {
		return
	}
	const services, step = 90, time.Second
	shape := calm(2, 5)
	shape.limits = func(l *limits.Set) { l.Move.SmallBytes.Set(1 << 10) }
	scenario(t, shape, func(s *simulation) {
		g, movers := s.groups[1], s.deployOn(make([]grid.GroupID, services)...)
		for _, c := range movers {
			s.fill(c, 48<<10)
			s.awaitCalls()
		}
		follower := s.follower(g)
		follower.tuning.PageBytes = tinyPageBytes
		s.reboot(follower)
		s.await(waitLimit, s.unreadyReplicas)
		follower.hardware.Latency = 200 * time.Millisecond
		for i, c := range movers {
			s.After(time.Duration(i)*step, func() {
				s.order(&apiv1.OrderRequest{Moves: []*apiv1.Placement{to(c, g.id)}}, func(*apiv1.OrderResponse) {})
			})
		}
		s.pass(20 * time.Second)
		unreadyAt := s.Now()
		for began := s.Now(); s.Now()-unreadyAt < 2*step; s.pass(10 * time.Millisecond) {
			s.expect(s.Now()-began < waitLimit, "in %v the follower was never ready for %v on end", waitLimit, 2*step)
			if s.unreadyReplicas() != "" {
				unreadyAt = s.Now()
			}
		}
		s.pass(services * step)
	})
}
