package backup

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	apiv1 "meridian/api/v1"
)

// A pace is how fast one group is read. Whatever a backup uses up, a disk, a link or a CPU, the effect is that the group's entries
// take longer. So the pace falls while its leader says that they do. See journal/the-pace-of-a-backup.md.
type pace struct {
	limiter *rate.Limiter
	ceiling rate.Limit
	bytes   atomic.Int64 // read since the last step
}

const (
	paceInterval = 100 * time.Millisecond
	// leastPace is in bytes a second. It lets a backup end though something else delays the callers.
	leastPace = 32 << 20
)

// startPace returns nil for a backup with no limit.
func (u *upload) startPace(ctx context.Context) (p *pace, stop func()) {
	ceiling := rate.Limit(u.options.BytesPerSecond)
	if ceiling <= 0 {
		return nil, func() {}
	}
	p = &pace{limiter: rate.NewLimiter(ceiling, 2*u.options.ChunkBytes), ceiling: ceiling}
	ctx, cancel := context.WithCancel(ctx)
	var asking sync.WaitGroup
	asking.Go(func() {
		for since := time.Now(); ctx.Err() == nil; _ = u.cut.grid.Sleep(ctx, paceInterval) {
			delayed := u.cut.delays(ctx, u.group, p.limiter.Limit() <= leastPace)
			p.step(delayed, time.Since(since))
			since = time.Now()
		}
	})
	return p, func() { cancel(); asking.Wait() }
}

// delays asks a group's leader. One that doesn't answer has no calls to delay.
func (c *cut) delays(ctx context.Context, g *cutGroup, slowest bool) bool {
	waits, _ := c.grid.Snapshot(ctx, &apiv1.SnapshotRequest{Group: uint32(g.id), Step: apiv1.SnapshotRequest_STEP_WAITS, Slowest: slowest})
	return waits.GetDelayed()
}

// step moves the pace by a quarter. It falls from what was used of it, so that a fall takes effect at once.
func (p *pace) step(delayed bool, passed time.Duration) {
	limit, used := p.limiter.Limit(), rate.Limit(float64(p.bytes.Swap(0))/max(passed, paceInterval).Seconds())
	if delayed {
		limit = min(limit, max(used, limit/2)) * 3 / 4
	} else {
		limit = limit * 5 / 4
	}
	p.limiter.SetLimit(min(max(limit, leastPace), p.ceiling))
}

// wait follows a read.
func (p *pace) wait(ctx context.Context, bytes int) error {
	if p == nil {
		return nil
	}
	p.bytes.Add(int64(bytes))
	return p.limiter.WaitN(ctx, min(bytes, p.limiter.Burst()))
}
