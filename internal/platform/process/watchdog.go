package process

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"syscall"
	"time"

	"meridian/internal/protocol/grid"
	"meridian/internal/tracing/timeline"
)

const (
	// The watchdog's timer runs at the shorter period while calls pass through the node.
	// It misses up to one period of each time that the process doesn't run.
	servingPeriod = 5 * time.Millisecond
	idlePeriod    = 100 * time.Millisecond
	// noticeable is the least delay that is recorded. Go's timers are up to a millisecond late in an idle process.
	noticeable = 2 * time.Millisecond
)

// NewTimeline returns a recorder whose clock starts at the wall clock's time, and never jumps.
func NewTimeline(clock *Clock) *timeline.Recorder {
	wall, born := clock.Now(), time.Now()
	return timeline.New(func() grid.Time { return wall.Add(time.Since(born)) })
}

// Watch records the times when the process doesn't run, and its garbage collections, until ctx ends.
func Watch(ctx context.Context, r *timeline.Recorder) {
	(&collections{ctx: ctx, recorder: r}).await()
	timer := time.NewTimer(idlePeriod)
	defer timer.Stop()
	for now, used := r.Now(), cpuTime(); ; {
		period := idlePeriod
		if r.Serving(now) && os.Getenv("X") != "nodog" {
			period = servingPeriod
		}
		timer.Reset(period)
		select {
		case <-timer.C:
		case <-ctx.Done():
			return
		}
		due, usedBefore := now.Add(period), used
		now, used = r.Now(), cpuTime()
		if late := now.Sub(due); late >= noticeable {
			kind := timeline.Starved
			if used-usedBefore < late/2 {
				kind = timeline.Stopped
			}
			r.Add(timeline.Span{Kind: kind, Start: due, End: now})
		}
	}
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// collections records what each garbage collection took from the program: its pauses, and the time for which
// goroutines were made to help with marking. The runtime gives only the sum of that help, so the span is
// placed at the end of the collection, and is no longer than the marking went on.
type collections struct {
	ctx                      context.Context
	recorder                 *timeline.Recorder
	stats                    debug.GCStats
	paused, assisted, marked time.Duration // in all, so far
}

func (c *collections) await() {
	runtime.AddCleanup(new(*byte), (*collections).collected, c) // garbage already, so this runs after the next collection
}

func (c *collections) collected() {
	if c.ctx.Err() != nil {
		return
	}
	defer c.await()
	samples := []metrics.Sample{{Name: "/cpu/classes/gc/mark/assist:cpu-seconds"}, {Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"}}
	metrics.Read(samples)
	debug.ReadGCStats(&c.stats)
	seconds := func(s metrics.Sample) time.Duration { return time.Duration(s.Value.Float64() * float64(time.Second)) }
	paused, assisted, marked := c.stats.PauseTotal, seconds(samples[0]), seconds(samples[1])
	// The collector's own workers take a quarter of the processors for as long as it marks.
	marking := (marked - c.marked) * 4 / time.Duration(runtime.GOMAXPROCS(0))
	lost := paused - c.paused + min(assisted-c.assisted, marking)
	c.paused, c.assisted, c.marked = paused, assisted, marked
	if end := c.recorder.Now().Add(-time.Since(c.stats.LastGC)); lost >= noticeable/2 {
		c.recorder.Add(timeline.Span{Kind: timeline.Collected, Start: end.Add(-lost), End: end})
	}
}
