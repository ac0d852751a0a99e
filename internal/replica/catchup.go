package replica

import (
	"sync/atomic"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
)

// A replica that is far behind would use every core that it can get. If it shares its machine, those are the cores of replicas that
// calls are waiting for. So it runs its entries in spare time (world.InSpareTime), as long as
//
//   - its group goes on committing. A leader soon stops if a majority's hashes are missing, so the group doesn't need this replica; and
//   - it keeps to a schedule by which it gains on the group. So a machine that is always full doesn't keep it behind for ever.
//
// See journal/catching-up-in-spare-time.md.

// gainPart is the part of the time that passes by which the schedule gains on the group.
const gainPart = 8

// A catchUp decides that.
type catchUp struct {
	commit      atomic.Uint64
	committedAt atomic.Int64 // when that last rose, or 0

	// These belong to the machine lane, and are of when it fell behind.
	behind bool
	since  time.Duration
	from   grid.Time // the state's time
}

// noteCommit is called at each tick, on the control lane.
func (c *catchUp) noteCommit(now time.Duration, commit uint64) {
	if before := c.commit.Swap(commit); before != 0 && commit > before {
		c.committedAt.Store(int64(now))
	}
}

// givesWay reports whether a state with this index and time is to run its next entries in spare time.
func (c *catchUp) givesWay(l *limits.Set, now time.Duration, index uint64, reached grid.Time) bool {
	if c.commit.Load() <= index+l.Consensus.CaughtUpEntries.Get() {
		c.behind = false
		return false
	}
	if !c.behind {
		c.behind, c.since, c.from = true, now, reached
	}
	committedAt, passed := time.Duration(c.committedAt.Load()), now-c.since
	return committedAt != 0 && now-committedAt < l.Consensus.ElectionTimeout.Get() &&
		!l.Replica.GiveWayFor.Reached(passed+passed/gainPart-reached.Sub(c.from))
}
