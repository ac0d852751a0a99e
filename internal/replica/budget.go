package replica

import (
	"time"

	"meridian/internal/platform/limits"
)

// A budget is how much work, in fuel's worth, each entry may do. Too little leaves the machine lane idle
// between entries while calls wait; too much makes control messages wait behind them. Fuel is only a
// rough measure of time, and commits may be slow, so the right amount is found by watching that lane.
type budget struct {
	work       time.Duration
	spent      bool // by some entry, with calls left waiting
	entries    int
	busy       time.Duration
	lookedAt   time.Duration
	lookedBusy time.Duration
}

// busyShare returns for what share of the time since the last adjustment the machine lane has worked.
func (b *budget) busyShare(now time.Duration) float64 {
	return float64(b.busy-b.lookedBusy) / float64(now-b.lookedAt+1)
}

func (b *budget) adjust(now, commitTime time.Duration, l *limits.Set) {
	busy, usual := b.busy-b.lookedBusy, l.Host.DefaultWork.Get()
	// An entry that outlasts a commit leaves the lane no need to wait: if it is idle, the core is.
	long := busy/time.Duration(max(1, b.entries)) > 2*max(commitTime, usual)
	switch share := b.busyShare(now); {
	case !b.spent || long || share > 0.9:
		b.work = b.work * 7 / 8
	case share < 0.8:
		b.work = l.Replica.MaxWork.Clamp(max(b.work, usual) * 5 / 4)
	}
	b.spent, b.entries, b.lookedAt, b.lookedBusy = false, 0, now, b.busy
}
