package replica

import (
	"slices"
	"time"

	"meridian/internal/grid"
	"meridian/internal/grid/control"
	"meridian/internal/world"
)

// This file finds the two times that a leader puts in the log. machine/clock.go says what they are for.

// firstSteadyTime is where a new group's steady time starts, so that the zero Time is long ago.
const firstSteadyTime = grid.Time(24 * time.Hour)

// A steadyClock carries the group's steady time forward by this replica's monotonic clock. Every time that it is
// given was read in the past, so it can lag the group's, but can't run ahead of real time.
type steadyClock struct {
	world  world.World
	offset time.Duration // from Elapsed
	known  bool
}

// observe takes the time of an applied entry, or of a peer's steadyClock.
func (c *steadyClock) observe(t grid.Time) {
	if offset := time.Duration(max(t, firstSteadyTime)) - c.world.Elapsed(); !c.known || offset > c.offset {
		c.offset, c.known = offset, true
	}
}

// now returns 0 until the clock has observed a time.
func (c *steadyClock) now() grid.Time {
	if !c.known {
		return 0
	}
	return grid.Time(c.world.Elapsed() + c.offset)
}

// A wallMedian is a leader's estimate of the wall time: the median of the clocks of the replicas that it hears
// from, so that a minority of wrong ones has no effect.
type wallMedian struct {
	offsets [grid.MaxReplicas]time.Duration // of each replica's clock from Elapsed
	offset  time.Duration                   // their median
	known   bool                            // a majority has been heard from
	logged  time.Duration                   // the wall time less steady time, as this leader last logged them
}

// takeClocks takes the times in a replica's standing, which has just come.
func (f *facts) takeClocks(from int, s *control.Standing) {
	if s.SteadyTime != 0 {
		f.r.steady.observe(grid.Time(s.SteadyTime))
	}
	m, now := &f.wall, f.heardAt[from]
	m.offsets[from] = time.Duration(s.Clock) - now
	recent := make([]time.Duration, 0, grid.MaxReplicas)
	for i, s := range f.standings {
		if s != nil && !f.r.cfg.Limits.Clock.ReadingLife.Exceeded(now-f.heardAt[i]) {
			recent = append(recent, m.offsets[i])
		}
	}
	if len(recent) >= grid.Majority(len(f.standings)) {
		slices.Sort(recent)
		m.offset, m.known = recent[(len(recent)-1)/2], true // in a tie the earlier time, which does less harm
	}
}

// knowsTime reports whether the leader can stamp an entry.
func (l *leader) knowsTime() bool { return l.r.steady.known && l.facts.wall.known }

// wallOffset returns the wall time less steady time.
func (l *leader) wallOffset() time.Duration { return l.facts.wall.offset - l.r.steady.offset }

// wallChange returns how far the wall time in the log is from the leader's.
func (l *leader) wallChange() time.Duration { return (l.wallOffset() - l.facts.wall.logged).Abs() }

// stamp returns the steady time for an entry, and its facts with the wall time added if that has changed.
func (l *leader) stamp(facts *control.Facts) (grid.Time, *control.Facts) {
	now := l.r.steady.now()
	if l.r.cfg.Limits.Clock.WallPrecision.Exceeded(l.wallChange()) {
		if facts == nil {
			facts = new(control.Facts)
		}
		facts.Wall = new(int64(now.Add(l.wallOffset())))
	}
	return now, facts
}
