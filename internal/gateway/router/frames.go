package router

import "time"

// A leader takes calls once in each entry, and every further packet only costs it CPU time. So after a frame of calls, the next
// waits until the group has sent some answer, as it does once in each entry. A lone caller never waits. The pause has a limit, which
// grows with the number of gateways, since the leader gets the packets of them all. See journal/packets-of-a-leader.md.
//
// That answer comes just after the next entry was made, so a call that has waited for it misses one. A group whose entries are both
// frequent and small has CPU time to spare for packets. It is *brisk*, and its frames don't wait. See journal/a-calls-targets.md.

func (t *tracker) sendFrames() {
	for _, g := range t.filled {
		if until := g.pausedUntil; t.now >= g.briskUntil && t.cfg.Limits.Replica.MinPause.Reached(until-t.now) {
			g.paused = true
			t.after(until-t.now, func() {
				if g.pausedUntil == until {
					t.endPause(g)
				}
			})
			continue
		}
		t.links.sendFrame(g)
		pause := time.Duration(len(t.cfg.Gateways())) * t.limits.FramePause.Use()
		g.filled, g.pausedUntil = false, t.now+t.limits.MaxFramePause.Clamp(pause)
	}
	t.filled = t.filled[:0]
}

// paceBy is given the number of answers that one of a group's entries had for this gateway. Each small entry earns LongGap, so
// briskUntil gets ahead of the clock only if they come more often than that.
func (t *tracker) paceBy(g *group, answers int) {
	if !t.limits.BriskAnswers.Exceeded(answers * len(t.cfg.Gateways())) {
		memory := t.limits.BriskMemory.Use()
		g.briskUntil = min(max(g.briskUntil, t.now-memory)+t.cfg.Limits.Replica.LongGap.Get(), t.now+memory)
	}
	t.endPause(g)
}

func (t *tracker) endPause(g *group) {
	if g.pausedUntil = 0; g.paused {
		g.paused, t.filled = false, append(t.filled, g)
	}
}
