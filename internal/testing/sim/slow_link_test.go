package sim

import (
	"fmt"
	"testing"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/replica"
)

// S832: a full page takes several seconds.
func TestACopyEndsOnASlowLink(t *testing.T) {
	t.Parallel()
	const bytes = 1 << 20
	for _, byteTime := range []time.Duration{20 * time.Microsecond, 45 * time.Microsecond} {
		for name, fetch := range map[string]func(s *simulation, c *service){
			"a catch-up": func(s *simulation, c *service) {
				s.wipe(s.follower(s.groups[0]))()
				s.await(3*bytes*byteTime, s.unreadyReplicas)
			},
			"a move": func(s *simulation, c *service) { s.move(c, 1) },
		} {
			t.Run(fmt.Sprint(name, ", ", byteTime, " for a byte"), func(t *testing.T) {
				shape := calm(2, 3)
				shape.tuning = func() replica.Tuning { t := shortLog(); t.PageBytes = 8 << 10; return t }
				scenario(t, shape, func(s *simulation) {
					c := s.deployOn(0)[0]
					s.fill(c, bytes)
					s.awaitCalls()
					s.outrunLog(c)
					sent := map[grid.NodeID]int{}
					s.Forge = func(_, to grid.NodeID, frame []byte) []byte {
						if grid.FrameKind(frame[0]) == grid.FramePage {
							sent[to] += len(frame)
						}
						return frame
					}
					s.Weather.BulkByte = byteTime
					fetch(s, c)
					s.Weather.BulkByte, s.Forge = 0, nil
					s.expect(len(sent) > 0, "no page was sent")
					for to, n := range sent {
						s.expect(n < 2*bytes, "%v was sent %d bytes for a state of %d", to, n, bytes)
					}
				})
			})
		}
	}
}
