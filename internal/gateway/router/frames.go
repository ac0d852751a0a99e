package router

import "time"

// A leader takes calls once in each entry, and every further packet only costs it CPU time. So after a frame of calls, the next
// waits until the group has sent some answer, as it does once in each entry. A lone caller never waits. The pause has a limit, which
// grows with the number of gateways, since the leader gets the packets of them all. See journal/packets-of-a-leader.md.

func (t *tracker) sendFrames() {
	for _, g := range t.filled {
		if until := g.pausedUntil; t.cfg.Limits.Replica.MinPause.Reached(until - t.now) {
			g.paused = true
			t.after(until-t.now, func() {
				if g.pausedUntil == until {
					t.endPause(g)
				}
			})
			continue
		}
		t.links.sendFrame(g)
		pause := time.Duration(t.cfg.Gateways) * t.limits.FramePause.Use()
		g.filled, g.pausedUntil = false, t.now+t.limits.MaxFramePause.Clamp(pause)
	}
	t.filled = t.filled[:0]
}

func (t *tracker) endPause(g *group) {
	if g.pausedUntil = 0; g.paused {
		g.paused, t.filled = false, append(t.filled, g)
	}
}
