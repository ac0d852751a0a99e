package router

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

// BenchmarkCalmCall is the router's own work for a call that is answered soon, with 4,096 under way.
func BenchmarkCalmCall(b *testing.B) {
	for _, count := range []int{1, 30_000} {
		b.Run(fmt.Sprint("services=", count), func(b *testing.B) {
			s, services, addresses := newScript(b), make([]*service, count), make([][]byte, count)
			g, body := s.links.group(0), make([]byte, 128)
			for i := range services {
				to := &service{address: fmt.Sprint(i), id: grid.ServiceID(1000 + i), route: home, group: g, groupQueue: s.admitter.tenant("").queue(0)}
				services[i], addresses[i], s.resolver.byAddress[to.address], s.resolver.byID[to.id] = to, []byte(to.address), to, to
			}
			const underWay = 4096
			for n := 1; b.Loop(); n++ {
				s.tracker.accept(&Call{Address: addresses[n*7919%count], Body: body, Number: uint64(n), Timeout: 10 * time.Second}, func(Outcome) {})
				if old := n - underWay; old > 0 {
					s.tracker.takeAnswer(g, &grid.Answer{Service: grid.ServiceID(1000 + old*7919%count), Number: uint64(old), Route: home})
				}
				if g.frame = g.frame[:0]; n%underWay == 0 {
					s.Router.now += defaults.Router.TickEvery.Get()
					g.heard = s.Router.now
					s.tick()
					s.sent = nil
				}
			}
		})
	}
}
