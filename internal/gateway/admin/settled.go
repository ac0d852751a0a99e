package admin

import (
	"sync"
	"time"

	"meridian/internal/protocol/grid"
)

// A settledClock carries the registry's settled wall time (machine.Env.SettledWall) through the registry's outages, by this process's
// monotonic clock. The registry can't tell those from forward jumps of the clocks, so its own lags by as much for up to a day.
type settledClock struct {
	mu   sync.Mutex
	time grid.Time // 0 until the registry has answered
	at   time.Time // when it showed that
}

// advance takes a settled time that the registry has had by now, or 0, and returns the best that is known. That is never
// later than this gateway's wall time, so it goes back with clocks that were ahead for long enough to settle.
func (c *settledClock) advance(heard, wall grid.Time, now time.Time) grid.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.time != 0 {
		heard = max(heard, c.time.Add(now.Sub(c.at)))
	}
	c.time, c.at = min(heard, wall), now
	return c.time
}

// SettledWall takes the registry's settled wall time from one of its answers, or 0. It returns a wall time that has surely come.
func (s *Server) SettledWall(heard int64) int64 {
	return int64(s.settled.advance(grid.Time(heard), grid.Time(s.cfg.Router.Now().UnixNano()), time.Now()))
}
