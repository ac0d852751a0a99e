package process

import (
	"sync/atomic"
	"time"

	"meridian/internal/protocol/grid"
)

// A Clock is a node's wall clock: the machine's, plus an offset that only fault tests set. Like a real step
// of the machine's clock, an offset leaves the measurement of durations alone. The zero Clock is the machine's.
type Clock struct {
	offset atomic.Int64
}

// Now returns the time that the clock shows.
func (c *Clock) Now() grid.Time { return grid.Time(time.Now().UnixNano() + c.offset.Load()) }

// SetOffset makes the clock run this far ahead of the machine's, or behind it if offset is negative.
func (c *Clock) SetOffset(offset time.Duration) { c.offset.Store(int64(offset)) }
