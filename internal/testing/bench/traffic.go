package bench

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"meridian/client"
	"meridian/internal/platform/process"
	"meridian/internal/testing/history"
	"meridian/internal/testing/workload"
)

const (
	// laneRate is the calls a second that one goroutine is given to send.
	laneRate = 250_000
	// shortestNap keeps a busy lane from waking for every burst. Calls are charged for the delay.
	shortestNap = 100 * time.Microsecond
	longestNap  = 20 * time.Millisecond
	// waitLimit is how long a drain goes on with no call getting its outcome.
	waitLimit = time.Minute
)

// A clock tells the time since the start of the traffic.
type clock struct{ start time.Time }

func (c clock) now() time.Duration { return time.Since(c.start) }

// pace returns at the given time, or very soon after it, and reports whether ctx is still live.
//
// It sleeps in the kernel. An idle Go program's timers are late by up to a millisecond, and all of that
// would be charged to the grid.
func (c clock) pace(ctx context.Context, until time.Duration) bool {
	for left := until - c.now(); left > 0 && ctx.Err() == nil; left = until - c.now() {
		nap := unix.NsecToTimeval(int64(min(max(left, shortestNap), longestNap)))
		_, _ = unix.Select(0, nil, nil, nil, &nap) // a signal only cuts the nap short
	}
	return ctx.Err() == nil
}

// sleep is pace for what needn't be exact.
func (c clock) sleep(ctx context.Context, until time.Duration) bool {
	return process.Sleep(ctx, until-c.now())
}

// traffic sends a share's calls when they fall due, whatever has become of earlier ones, and has each
// outcome checked and recorded.
type traffic struct {
	clock
	plan     *workload.Plan
	share    workload.Share
	client   *client.Client
	calls    *client.Session
	probes   *client.Session
	checker  *history.Checker
	recorder *recorder
	spare    sync.Pool // of *flight

	offered, probed atomic.Int64 // calls sent
	landed          atomic.Int64 // calls with an outcome, probes included

	mu       sync.Mutex
	lateness Histogram // of sending, by burst
}

type flight struct {
	history.Flight
	late time.Duration             // in being sent
	land func(client.Reply, error) // made once, so that sending allocates nothing
}

func (t *traffic) newFlight() *flight {
	f, ok := t.spare.Get().(*flight)
	if !ok {
		f = new(flight)
		f.land = func(reply client.Reply, err error) { t.land(f, reply, err) }
	}
	return f
}

// run returns when the last call has been sent.
func (t *traffic) run(ctx context.Context) {
	rate := 0.0
	for _, block := range t.plan.Traffic {
		rate += block.Rate * float64(block.Depth) / float64(t.share.Of)
	}
	var lanes sync.WaitGroup
	for _, source := range t.plan.Sources(t.share, min(1+int(rate/laneRate), runtime.GOMAXPROCS(0))) {
		lanes.Go(func() { t.runLane(ctx, source) })
	}
	lanes.Wait()
	t.sleep(ctx, t.plan.Duration.D())
}

func (t *traffic) runLane(ctx context.Context, source *workload.Source) {
	var lateness Histogram
	for f := t.newFlight(); source.Next(&f.Burst) && t.pace(ctx, f.Due); f = t.newFlight() {
		lateness.add(t.now()-f.Due, 1)
		f.Probe = false
		t.offered.Add(int64(len(f.Calls)))
		t.send(t.calls, f)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lateness.merge(lateness)
}

func (t *traffic) probe(service int, due time.Duration) {
	f := t.newFlight()
	t.plan.Probe(&f.Burst, service, due)
	f.Probe = true
	t.probed.Add(1)
	t.send(t.probes, f)
}

func (t *traffic) send(session *client.Session, f *flight) {
	var deadline time.Time
	if f.By = 0; f.Deadline > 0 {
		deadline = t.start.Add(f.Due + f.Deadline) // also for a drive call: if that is too late, so are its calls
		f.By = deadline.UnixNano()
	}
	method, body := t.checker.Send(&f.Flight)
	f.late = t.now() - f.Due
	if address := t.plan.Services[f.Door()].AddressOf(f.DoorInstance()); f.Query {
		t.client.GoQuery(address, method, body, f.land)
	} else {
		session.GoBy(deadline, address, method, body, f.land)
	}
}

func (t *traffic) land(f *flight, reply client.Reply, err error) {
	now := t.now()
	var tally history.Tally
	switch {
	case err == nil:
		tally = t.checker.Replied(&f.Flight, reply.Body)
	case errors.Is(err, client.ErrOutcomeUnknown):
		tally = t.checker.Lost(&f.Flight, err.Error())
	default:
		tally = t.checker.Rejected(&f.Flight, err.Error())
	}
	t.recorder.record(&f.Flight, now, f.late, tally)
	t.landed.Add(int64(len(f.Calls)))
	t.spare.Put(f)
}

// flying returns how many calls have no outcome yet.
func (t *traffic) flying() int64 {
	landed := t.landed.Load()
	return t.offered.Load() + t.probed.Load() - landed
}

// drain waits for the outcomes as long as they keep coming. Closing the client then ends the rest as unknown.
func (t *traffic) drain(ctx context.Context) {
	left, since := t.flying(), t.now()
	for left > 0 && t.now()-since < waitLimit && process.Sleep(ctx, 5*time.Millisecond) {
		if n := t.flying(); n < left {
			left, since = n, t.now()
		}
	}
	t.client.Close()
}
