package process

import (
	"context"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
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
	restingPeriod = 2 * time.Second
	// noticeable is the least delay that is recorded. Go's timers are up to a millisecond late in an idle process.
	noticeable = 2 * time.Millisecond
)

// NewTimeline returns a recorder whose clock starts at the wall clock's time, and never jumps.
func NewTimeline(clock *Clock) *timeline.Recorder {
	wall, born := clock.Now(), time.Now()
	return timeline.New(func() grid.Time { return wall.Add(time.Since(born)) })
}

// A Watchdog records the times when the process doesn't run, and its garbage collections. A timer that comes late shows such a time.
// To be woken is most of what an idle node costs, so while no calls pass it rests, if the lanes have regular timers for it to time.
type Watchdog struct {
	recorder *timeline.Recorder
	relieved atomic.Bool // by a lane's timer, since its own was last set
	resting  atomic.Bool
	wake     chan struct{}

	mu     sync.Mutex
	looked grid.Time
	used   time.Duration // of CPU time, until then
	// unseen lasts from a look until the span that the next one recorded. Timers that are overdue together run in any order, so one
	// that was due in it may still come.
	unseen timeline.Span
}

// NewWatchdog returns one that has yet to be Run.
func NewWatchdog(r *timeline.Recorder) *Watchdog {
	return &Watchdog{recorder: r, wake: make(chan struct{}, 1), looked: r.Now(), used: cpuTime()}
}

// Run returns when ctx ends.
func (d *Watchdog) Run(ctx context.Context) {
	(&collections{ctx: ctx, recorder: d.recorder}).await()
	timer := time.NewTimer(idlePeriod)
	defer timer.Stop()
	for {
		now, period := d.recorder.Now(), idlePeriod
		if d.recorder.Serving(now) {
			period = servingPeriod
		} else if d.relieved.Swap(false) {
			period = restingPeriod
		}
		d.resting.Store(period == restingPeriod)
		timer.Reset(period)
		select {
		case <-timer.C:
			d.look(now.Add(period))
		case <-d.wake:
		case <-ctx.Done():
			return
		}
	}
}

// timed returns what a lane's timer is to call in place of f. The Watchdog may be nil.
func (d *Watchdog) timed(delay time.Duration, f func()) func() {
	if d == nil || delay < idlePeriod/5 || delay > idlePeriod {
		return f
	}
	due := d.recorder.Now().Add(delay)
	return func() {
		serving := d.recorder.Serving(due)
		if !serving || d.resting.Load() {
			d.relieved.Store(true)
			d.look(due)
		}
		if serving && d.resting.Swap(false) {
			select {
			case d.wake <- struct{}{}:
			default:
			}
		}
		f()
	}
}

// look is called by a timer.
func (d *Watchdog) look(due grid.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if from := max(due, d.unseen.Start); d.unseen.End.Sub(from) >= noticeable {
		d.recorder.Add(timeline.Span{Kind: d.unseen.Kind, Start: from, End: d.unseen.End})
		d.unseen.End = from
	}
	lookedBefore, usedBefore := d.looked, d.used
	from := max(due, lookedBefore)
	d.looked, d.used = d.recorder.Now(), cpuTime()
	if late := d.looked.Sub(from); late >= noticeable {
		kind := timeline.Starved
		if d.used-usedBefore < late/2 {
			kind = timeline.Stopped
		}
		d.recorder.Add(timeline.Span{Kind: kind, Start: from, End: d.looked})
		if from > lookedBefore {
			d.unseen = timeline.Span{Kind: kind, Start: lookedBefore, End: from}
		}
	}
}

// CPUTime is for world.CPUTime.
func (w *World) CPUTime() time.Duration { return cpuTime() }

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
