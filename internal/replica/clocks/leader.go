package clocks

import (
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/platform/world"
	"meridian/internal/protocol/control"
	"meridian/internal/protocol/grid"
)

// A Leader gives the times of one term.
type Leader struct {
	steadyClock
	limits    *limits.Clock
	continues uint64 // the term of the last stamp in the log; 0 if that is unknown, or once this term has made one
	wall      wallEstimate
}

// NewLeader is given the size of the group, and the term of the last stamp in the log. It is also given that stamp, if it has yet
// to be applied. Each is 0 otherwise.
func NewLeader(w world.World, l *limits.Clock, replicas int, lastTerm uint64, unapplied grid.Time) Leader {
	c := Leader{steadyClock: steadyClock{world: w}, limits: l, continues: lastTerm, wall: wallEstimate{readings: make([]reading, replicas)}}
	if unapplied != 0 {
		c.observe(unapplied)
	}
	return c
}

// Take is given each status as it comes, the leader's own too. Review must follow.
func (c *Leader) Take(from int, s *control.ReplicaStatus, at time.Duration) {
	switch {
	case s.SteadyTime == 0:
	case c.continues != 0 && s.SteadyTerm == c.continues:
		c.observe(grid.Time(s.SteadyTime))
	default:
		c.observe(grid.Time(s.LastStamp))
	}
	c.takeWall(from, s, at)
}

// KnowsTime reports whether a leader that has led since then can stamp an entry.
func (c *Leader) KnowsTime(since time.Duration) bool {
	return c.known && c.wall.known && !c.awaitsClocks(since)
}

// Stamp returns the steady time for an entry, and its observations with the wall time added if that has changed.
func (c *Leader) Stamp(observations *control.Observations) (grid.Time, *control.Observations) {
	now := c.Now()
	c.continues = 0
	if c.limits.WallPrecision.Exceeded(c.WallChange()) {
		if observations == nil {
			observations = new(control.Observations)
		}
		observations.Wall = new(int64(now.Add(c.wallOffset())))
	}
	return now, observations
}
