package host

import (
	"testing"
	"time"
)

// lateTimers returns how late the timers have run that deferred replies waited for.
func (g *bench) lateTimers() (late []time.Duration) {
	for _, w := range g.host.shards {
		for _, d := range w.observed.late {
			late = append(late, d.time)
		}
	}
	return late
}

// N2.
func TestATimeoutIsLateOnlyByTimeThatHasPassed(t *testing.T) {
	for want, pass := range map[string]func(*bench){
		"[2s]": func(g *bench) { g.wait(7 * time.Second) },
		"[]":   func(g *bench) { g.setWall(time.Hour); g.wait(time.Millisecond) },
	} {
		g, p := newPoller(t, 5*time.Second)
		g.setWall(0)
		g.client(1, g.now, "poll")
		pass(g)
		g.expect(p.timeouts, "1")
		g.expect(g.lateTimers(), want)
	}
}
