// Package clocks finds the times that a leader puts in the log: the steady time in steady.go, and the wall time in wall.go.
// machine/clock.go says what they are for. It is given what replicas and gateways have said of their clocks, and sends nothing.
package clocks

import (
	"time"

	"meridian/internal/platform/world"
	"meridian/internal/protocol/grid"
)

// firstSteadyTime is where a new group's steady time starts, so that the zero Time is long ago.
const firstSteadyTime = grid.Time(24 * time.Hour)

// A steadyClock carries the group's steady time forward by this replica's monotonic clock. Every time that it is
// given was read in the past, so it can lag the clock that it follows, but can't run ahead of that.
type steadyClock struct {
	world  world.World
	offset time.Duration // from Elapsed
	known  bool
}

func (c *steadyClock) observe(t grid.Time) {
	if offset := time.Duration(max(t, firstSteadyTime)) - c.world.Elapsed(); !c.known || offset > c.offset {
		c.offset, c.known = offset, true
	}
}

// Now returns 0 until the clock has observed a time.
func (c *steadyClock) Now() grid.Time {
	if !c.known {
		return 0
	}
	return grid.Time(c.world.Elapsed() + c.offset)
}

// No two entries may be further apart in steady time than in real time, or outcomes would expire early. Within a term
// that holds, because the leader doesn't set its clock once it has stamped an entry. Between terms the time may have
// stood still, so a clock that follows an earlier leader's may be far ahead. A new leader therefore goes on only from
// the clocks that follow the term of the last stamp in its log.

// A Follower follows the clock of the leader whose stamps the replica has last applied.
type Follower struct {
	steadyClock
	term  uint64
	stamp grid.Time // the last
}

// NewFollower returns a clock that knows no time yet.
func NewFollower(w world.World) Follower { return Follower{steadyClock: steadyClock{world: w}} }

// Last returns the last stamp that it has followed, and that stamp's term.
func (c *Follower) Last() (stamp grid.Time, term uint64) { return c.stamp, c.term }

// Follow takes the state machine's time, and the term of its last entry. An empty entry changes nothing.
func (c *Follower) Follow(stamp grid.Time, term uint64) {
	if c.known && stamp == c.stamp {
		return
	}
	c.known = c.known && term == c.term
	c.term, c.stamp = term, stamp
	c.observe(stamp)
}
